package solve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// A limit lets so many probes through, so it loses more of a higher load. A fault loses as much of any.
// Much of the load is traces, which no count shows and no order stops. So a trial swings its own part
// up and down, and compares each stretch of time with the next. See journal/policers.md.

const (
	// All trials swing together, so that those which share a limit unawares add up.
	swingStep = 2 * time.Second
	// orderLag is how long agents take to obey.
	orderLag = 500 * time.Millisecond
	// A push is pushDose times a panel's rate. A lull leaves lullShare of the most that was sent.
	pushDose, lullShare = 2.5, 0.4
	// loadError is how far a load may be off.
	loadError = 0.1
	// No policer forwards fewer probes a second than leastPoliced, and no host answers fewer than leastAnswered.
	leastPoliced, leastAnswered = 15, 1
	// So many probes a second may load a place unseen. New agents' traces make it far more where it was never well.
	unseenLoad, unseenChronic, unseenAtHost = 300, 1200, 10
	// A burst of traces can spoil any one comparison, so none counts for more than mostContrast.
	mostContrast = 5
	// Loss above heavy is a limit's usual kind: one that is passed at all is seldom passed by less.
	heavy = 0.08
	// A place is settled once it has carried this share of its steady load without loss.
	settledShare = 0.7
)

// A swing is a trial's changes of its load.
type swing struct {
	Turns []clock.Time
	// Lull caps the trial's probes across the suspect. It is 0 during a push.
	Lull float64
	// Through is the most probes a second that got through a limit, once one is found.
	Through float64
	// Shown is set if the loss was seen to follow the load.
	Shown bool
	// Doubted are the limits that are put to the test, since flows lose heavily behind them.
	Doubted []place
}

// A dose is some time's probes on the flows that suffer, and the mean load a second that they met.
type dose struct {
	count
	load float64
	// at is its slot, if it is of just one.
	at int64
}

func pooled(doses []dose) (sum dose) {
	for _, d := range doses {
		sum.add(d.count, 1)
		sum.load += d.N * d.load
	}
	sum.load /= max(1, sum.N)
	return sum
}

// dosed reports whether the harm is known to be a fault. Until it is named, each look judges afresh. If it turns out to be a limit, the trial ends.
func (v *view) dosed() bool {
	switch {
	case v.Symptom == delay || v.Suspect.Kind == site || v.Live && v.vouches(v.Suspect, v.p):
		v.Dosed = true
	case !v.Live:
		v.Dosed = v.Dosed && (!v.testing() || v.heldLevel()) || v.p > 0.98 || !v.grewAtOnset() && !v.outgrewCalm() && !v.alwaysFull()
	case v.tested == nil && (v.testing() || !v.Dosed):
		v.testDose()
	}
	return v.Dosed
}

func (v *view) testDose() {
	v.tested = keep(v.panel, func(w *witness) bool {
		return (isEven(v.cell) || w.suffers[v.cell] > 0.7) && !v.otherwiseHurt(w)
	})
	rested := v.doubt()
	lanes := v.gauges.across(v.selector(v.Suspect))
	load, carried := steady(lanes)
	mapping := v.p > heavy && v.mapping(load, carried)
	part := shares[v.cell/len(rates)]
	spells := v.spells(lanes, load, part)
	all := pooled(slices.Concat(spells...))
	// Light loss is seldom a limit's, since one that is passed at all is seldom passed by so little.
	unseen, least, needed, fresh := float64(unseenLoad), float64(leastPoliced), v.Witness*max(1, min(3, 2*all.rate()/heavy)), false
	if v.Chronic = v.Chronic || !v.wasWell(); !isEven(v.cell) || v.Suspect.Kind == target {
		carried = v.answered()
	}
	switch {
	case v.Suspect.Kind == target:
		unseen, least, carried = unseenAtHost, v.leastAnswered(), min(carried, v.sustained())
	case v.Chronic && v.Swing.Doubted == nil:
		unseen, carried, needed = unseenChronic, 0, max(needed, v.Margin)
	case v.Swing.Doubted != nil || v.earlier().versus(2*heavy, v.base) > v.Hurt:
		// A place that has been full hides most of its flows behind holes, and a large fleet has many.
		unseen, carried = max(unseen, unseenChronic*v.plenty()*v.plenty()), 0
	default:
		if fresh = true; len(reachOf(v.panel).Prefixes) == 1 && len(v.panel) >= v.Controls {
			unseen = unseenAtHost // All that crosses the link goes to one target, whose cap holds for traces too.
		}
	}
	if fresh && !mapping && v.earlier().versus(v.base, heavy) > 10*v.Hurt && v.waited(2*v.Patience) {
		// It was long well, and no burst of traces lasts this long. A trial can start too soon after an onset to learn from it.
		needed = min(needed, 1.5*v.Witness)
	}
	fault, limit := v.contrastSpells(spells, unseen)
	passed, top := least, dose{}
	for _, s := range spells {
		d := pooled(s)
		if passed = max(passed, d.load*(d.N-d.K-math.Sqrt(d.K*(1-d.rate())))/max(1, d.N)/part); d.load > top.load {
			top = d
		}
	}
	// Losses on flows that seldom answer are reported late.
	settled := spells[:max(0, len(spells)-2*int(oneIf(v.p > 0.5)))]
	steadiness := v.steadiness(settled)
	// Heavy loss that wavers is no fault's. It shows a limit only if it was there at the highest load.
	wavers := min(-steadiness, 3*mostContrast) * oneIf(all.rate() > heavy)
	fault, limit = fault+max(0, steadiness), max(limit, wavers*oneIf(2*top.rate() > all.rate()))
	// An onset speaks for a fault only while no unseen load shows itself.
	if fresh && !mapping && !v.Suspect.isEnd() && wavers < v.Margin {
		fault += v.sinceOnset(v.beganUnloaded(lanes, all.rate(), passed), spells, len(settled))
	}
	// A limit lets through what it has carried before, so an outage is none, however it comes and goes.
	outage := blackout(slices.Concat(spells...), max(least, carried, passed*part), unseen)
	if !rested && outage < v.Bracket {
		v.end, v.Swing = atLimit, swing{}
		return
	}
	fault += outage
	if most := 1 - max(least, carried)/(2*all.load+unseen); all.rate() > max(most, 0.5) {
		fault += all.versus(all.rate(), max(most, 0.5)) * oneIf(all.rate() > 0.85)
	}
	if outage >= v.Hurt && v.Suspect.Kind != target {
		limit, wavers, settled = 0, 0, nil
	}
	// A host that answers only a trickle does so at any dose that a swing can set.
	trickle := v.Suspect.Kind == target && all.rate() > 0.7 && all.N-all.K >= 3 && passed < unseenAtHost
	v.Dosed, v.Unloaded = fault-max(limit, wavers, followsLoad(settled)) >= needed && !trickle, limit < fault+v.Bracket
	v.Dosed = v.Dosed && !v.shedSurge(spells, outage)
	v.faultOdds, v.limitOdds = fault, limit
	if v.isLimit(all, outage, fresh, mapping) || trickle && len(v.Swing.Turns) > 1 {
		v.end, v.Swing.Through, v.Swing.Shown = atLimit, max(passed, carried), limit >= fault+v.Margin
	}
}

// leastAnswered is the fewest replies a second that a limit would leave the suspect. A known limit counts only against a long silence.
func (v *view) leastAnswered() float64 {
	if v.shortOfReplies(v.Suspect.Far) {
		return leastAnswered
	}
	return max(leastAnswered, float64(v.Limits[v.Suspect.Far]))
}

// contrastSpells sums the evidence of each spell and the next, for a fault and for a limit.
func (v *view) contrastSpells(spells [][]dose, unseen float64) (fault, limit float64) {
	for i := 1; i < len(spells); i++ {
		e := v.contrastDoses(spells[i-1], spells[i], unseen)
		fault, limit = fault+max(0, e), limit-min(0, e)
	}
	return fault, limit
}

// blackout is the evidence that for some doses nothing got through, where a limit that passes so much a second would have let some.
func blackout(doses []dose, passes, unseen float64) float64 {
	// A burst of traces can leave a few percent, and a dead link lets strays through as it goes down.
	const mostDue, strays = 0.05, 0.001
	// Outages that lie apart add up, but for what chance gives to any of many runs.
	const byChance = 2
	run, peak, most, sum := 0.0, 0.0, 0.0, 0.0
	for _, d := range doses {
		due := max(2*strays, min(mostDue, passes/(2*d.load+unseen)))
		run = max(0, run+d.K*math.Log((1-strays)/(1-due))+(d.N-d.K)*math.Log(strays/due))
		if most, peak = max(most, run), max(peak, run); run == 0 {
			sum, peak = sum+max(0, peak-byChance), 0
		}
	}
	return sum + max(0, peak-byChance) + min(most, byChance)
}

// mapping reports whether flows have lately come to a place or left it. Agents then trace, at many times its steady load.
func (v *view) mapping(load, carried float64) bool {
	return carried < settledShare*load || v.p < 0.98 && (3*load < carried || v.Remapped)
}

// isLimit reports whether the dose test is over, and has not shown a fault.
func (v *view) isLimit(all dose, outage float64, fresh, mapping bool) bool {
	swung, lean := len(v.Swing.Turns), v.faultOdds-v.limitOdds
	if swung > 1 && v.limitOdds >= 3*mostContrast+3*v.faultOdds {
		return true
	}
	// Heavy loss may be more than a swing can move. It is then taken for a limit, and tried again once the traces have died down.
	// Loss that struck a settled place before the trial did gets the whole test, and is shown by its end.
	// So does what looks like an outage. The calm after it would pass for the swing's doing, and the next one settles it.
	// An alarm at a busier place, which the trial has since left, shows only a part of the loss.
	struck := fresh && !mapping && (v.Alarmed > heavy || v.Tried[0] != v.Suspect) || outage >= v.Bracket
	giveUpAt := v.Bracket
	if fresh {
		giveUpAt = -v.Witness // The place was well, and a limit gets no verdict. One unlucky swing must not hide a fault.
	}
	hopeless := swung > 8 && lean < 2*v.Witness || swung > 3 && !struck && lean < giveUpAt || v.Chronic && v.Swing.Doubted == nil && v.neverWell(all)
	return hopeless && all.rate() > heavy && v.Suspect.Kind != target && !v.Dosed
}

// sinceOnset adds to the evidence of an onset. A sure one shows that no unseen traces were filling the place.
func (v *view) sinceOnset(onset float64, spells [][]dose, settled int) float64 {
	switch {
	case v.aside.rate() > heavy:
		return 0 // That loss may be a full limit's, and the rest were picked for losing less.
	case onset < mostContrast:
	case v.p > 0.5:
		return onset + float64(settled) // Too few probes may get through for a swing to show.
	case len(spells) > 2:
		// Nor do traces keep it full for long, where agents have too few probes for a swing.
		lasted := float64(settled-2) * oneIf(v.p > heavy)
		return onset + v.contrastDoses(spells[0], slices.Concat(spells[2:]...), unseenLoad) + lasted
	}
	return onset
}

// followsLoad is the evidence that the spells of most load lost several times more than the rest.
// A load that sinks slowly, as new agents' traces end, shows in no two spells that follow each other.
func followsLoad(spells [][]dose) (evidence float64) {
	const chosen = 4 // The best of several splits overstates.
	var doses []dose
	for _, s := range spells {
		doses = append(doses, pooled(s))
	}
	slices.SortStableFunc(doses, func(a, b dose) int { return cmp.Compare(a.load, b.load) })
	both := pooled(doses).rate()
	for i := 1; i < len(doses); i++ {
		if low, high := pooled(doses[:i]), pooled(doses[i:]); 2.5*low.rate() < high.rate() && (1+loadError)*low.load < high.load {
			evidence = max(evidence, low.versus(max(low.rate(), leastBase/2), both)+high.versus(min(high.rate(), 0.99), both)-chosen)
		}
	}
	return evidence
}

// neverWell reports whether flows to several targets have had heavy loss from their start, and still get some probes through.
func (v *view) neverWell(all dose) bool {
	return v.widely() && all.N-all.K >= 10 && all.versus(all.rate(), heavy) > v.Witness && v.earlier().versus(heavy, v.base) > -v.Bracket && len(reachOf(v.tested).Prefixes) > 2
}

// earlier sums the tested flows' probes from well before the onset.
func (v *view) earlier() (c count) {
	for _, w := range v.tested {
		c.add(w.Before, 1)
	}
	return c
}

// widely reports whether half of a suspect link's flows suffer, or more. Any less, and the harm is likelier at another place.
func (v *view) widely() bool { return !v.Suspect.isEnd() && shares[v.cell/len(rates)] >= 0.5 }

// steadiness is the evidence that the same share gets through in each spell, against one that follows a wavering load.
func (v *view) steadiness(spells [][]dose) (evidence float64) {
	const waver = 0.1
	var before count
	for _, s := range spells {
		d := pooled(s)
		both := count{before.N + d.N, before.K + d.K}
		// A spell with no loss to speak of says nothing.
		if p := both.rate(); min(before.N, d.N)*min(p, 1-p) >= 2 && p > 2*v.base {
			chance, off := p*(1-p)*(1/before.N+1/d.N), d.rate()-before.rate()
			loose := chance + waver*waver*(1-p)*(1-p)
			evidence += max(-mostContrast, (math.Log(loose/chance)-off*off*(1/chance-1/loose))/2)
		}
		before = both
	}
	return evidence
}

// withHidden adds the lanes whose flows may cross the same links behind a hole. Thousands may meet at one router, so it reads each one's list once.
func (gs *gauges) withHidden(lanes []*lane) []*lane {
	type list struct {
		first      *lane
		into, hole bool
	}
	all, has, read := slices.Clone(lanes), map[*lane]bool{}, map[list]bool{}
	for _, l := range lanes {
		has[l] = true
	}
	for _, l := range lanes {
		for end, others := range [...][]*lane{gs.from[l.Step.Near], gs.into[l.Step.Far]} {
			if len(others) == 0 {
				continue
			}
			key := list{others[0], end == 1, l.Step.Gap > 0}
			if read[key] {
				continue
			}
			read[key] = true
			for _, o := range others {
				if (key.hole || o.Step.Gap > 0) && !has[o] {
					all, has[o] = append(all, o), true
				}
			}
		}
	}
	return all
}

// beganUnloaded is the evidence that the tested flows began to suffer under a load which the suspect has been seen to pass, before or since.
func (v *view) beganUnloaded(lanes []*lane, rate, passed float64) float64 {
	if c := v.earlier(); rate > heavy && (c.N < 30 || c.rate() > rate/8) {
		return 0 // It is new, or has been full before.
	}
	load, carried := steady(lanes)
	near, extras := v.gauges.withHidden(lanes), map[int64]float64{}
	most := func(from, to int64) (most float64) {
		for at := from; at < to; at++ {
			if _, summed := extras[at]; !summed {
				extras[at] = extra(near, at)
			}
			most = max(most, load+extras[at])
		}
		return most
	}
	past := pastOf(v.tested)
	first, best, since := len(past), 0.0, 0.0
	for i, b := range slices.Backward(past) {
		if since += b.Count.versus(v.over(rate/2), v.base); since > best {
			first, best = i, since
		}
	}
	// A limit that was only just passed shows itself once the trial's probes have come on top.
	if first == len(past) || slotOf(past[first].At) < slotOf(v.now)-loadSlots+8 || v.Heard.Sub(past[first].At) < swingStep+orderLag {
		return 0
	}
	began := slotOf(past[first].At)
	bound := max(1.4*carried, passed, (1+loadError)*most(began-8, began-2)*carried/max(carried, load, 1))
	if opened := slotOf(v.Opened); v.Sudden && 2*v.Alarmed > rate && opened-began <= 4 && most(began-2, opened) <= bound {
		return mostContrast // On a busy link the alarm is all that comes before the trial's own probes.
	}
	// A load a little over the bound will do, since a limit would lose only that little.
	var early count
	excess := 0.0
	for i := first; i+1 < len(past); i++ {
		over := 1 - bound/max(bound, most(began-2, slotOf(past[i+1].At)))
		if over > min(rate, 0.5)/3 {
			break
		}
		early.add(past[i].Count, 1)
		excess = over
	}
	// The alarm picked this time for its losses.
	return max(0, min(mostContrast, early.versus(max(min(rate, 0.9)*0.8, v.base), v.eased(rate)+excess)/2))
}

// eased is what a limit may lose of a load that it can carry, to bursts of traces.
func (v *view) eased(rate float64) float64 { return v.over(min(rate, heavy) / 5) }

// extra is the probes a second that trials sent across some steps in one slot.
func extra(lanes []*lane, at int64) (sum float64) {
	for _, l := range lanes {
		sum += l.Load.perSecond(at)
	}
	return sum
}

// answered is the probes a second that the tested flows had answered before the onset.
func (v *view) answered() (sum float64) {
	for _, w := range v.tested {
		if w.Before.N > 0 {
			sum += float64(w.Flow.Rate) * (1 - w.Before.rate())
		}
	}
	return sum
}

// sustained is the replies a second that a target is seen to have kept up before the onset.
// A limited one answers all of its first probes too, from its burst and while they are still few.
func (v *view) sustained() float64 {
	before, past := v.earlier(), pastOf(v.tested)
	if before.N-before.K <= replyBurst {
		return 0
	}
	return (before.N - before.K - replyBurst) / v.Onset.Sub(past[0].At).Seconds()
}

// wasWell reports whether the suspect had carried much of its steady load without loss.
// A silent flow's first losses are reported late and pass for calm, so new flows show nothing.
func (v *view) wasWell() bool {
	now, carried := steady(v.gauges.across(v.selector(v.Suspect)))
	return carried >= now/3 && (v.longWell() || slices.ContainsFunc(v.panel, func(w *witness) bool { return w.Flow.Moved || w.Flow.Since < v.Onset.Add(-2*v.Patience) }))
}

// spells returns the doses of each whole slot, parted where the trial changed its load. Of the load that
// is not on the tested flows, part goes their way. Slots are never sorted by load, since its errors would pass for a swing.
func (v *view) spells(lanes []*lane, steady, part float64) [][]dose {
	first := max(v.course[v.start()].at, slotOf(v.now)-loadSlots+1)
	doses := make([]dose, max(0, slotOf(v.Heard.Add(-slotLength/2))-first))
	for _, w := range v.tested {
		for _, a := range w.Arms {
			for _, s := range a.Slots {
				if i := int(s.At - first); i >= 0 && i < len(doses) && (a.TTL == 0 || int(a.TTL) >= w.at.to) {
					if doses[i].load += (s.Both.N + s.OneWay.N) / slotLength.Seconds(); a.TTL == 0 {
						doses[i].add(s.Both, 1)
						doses[i].add(s.OneWay, 1)
					}
				}
			}
		}
	}
	turns := append([]clock.Time{v.Opened, v.Opened.Add(v.starting())}, v.Swing.Turns...)
	spells := make([][]dose, 1)
	for i, d := range doses {
		d.at = first + int64(i)
		d.load += part * (steady + max(0, extra(lanes, d.at)-d.load))
		for len(turns) > 0 && d.at >= slotOf(turns[0].Add(orderLag+slotLength/2)) {
			turns, spells = turns[1:], append(spells, nil)
		}
		if d.N > 0 {
			spells[len(spells)-1] = append(spells[len(spells)-1], d)
		}
	}
	// Spells whose probes are forgotten must not pass for time that the loss has lasted.
	for len(spells) > 3 && len(spells[0])+len(spells[1])+len(spells[2]) == 0 {
		spells = spells[1:]
	}
	return spells
}

// contrastDoses is the evidence of two spells for a fault, against a limit that bears an unseen load too.
func (v *view) contrastDoses(a, b []dose, unseen float64) float64 {
	if pooled(a).load > pooled(b).load {
		a, b = b, a
	}
	low, high := pooled(a), pooled(withoutBursts(b))
	if max(low.rate(), high.rate()) < heavy {
		unseen = min(unseen, unseenLoad) / 2 // A small change of any load would show.
	}
	unseen += low.load
	ratio := ((1+loadError)*low.load + unseen) / (high.load + unseen)
	if low.N == 0 || ratio >= 1 {
		return 0
	}
	fit := func(c count, p float64) float64 { return c.versus(max(p, v.base), 0.5) }
	both := pooled([]dose{low, high}).count
	// passed is the likeliest share of the low dose to pass a full limit: a root of the likelihood's slope.
	through := both.N - both.K
	half := (through*(1+ratio) + low.K + ratio*high.K) / (2 * ratio * both.N)
	passed := half - math.Sqrt(max(0, half*half-through/(ratio*both.N)))
	eased := v.eased(both.rate())
	limit := max(fit(low.count, max(eased, 1-passed))+fit(high.count, 1-ratio*passed), fit(low.count, eased)+fit(high.count, min(high.rate(), 1-ratio)))
	most := float64(mostContrast)
	if fit(low.count, low.rate())+fit(high.count, high.rate())-fit(both, both.rate()) > v.Witness && (low.rate() > high.rate() || high.rate() < heavy) {
		most /= 2 // Both a fault and a limit explain that only by a burst.
	}
	return max(-most, min(most, fit(both, both.rate())-limit))
}

// withoutBursts leaves out the slots that lost far more than another under as much load. That is not the load's doing.
func withoutBursts(doses []dose) []dose {
	return slices.DeleteFunc(slices.Clone(doses), func(d dose) bool {
		return d.K >= 8 && slices.ContainsFunc(doses[1:], func(o dose) bool { return o.load >= (1-loadError)*d.load && 2*o.N > d.N && 8*o.rate() < d.rate() })
	})
}

// swing pushes the load on the tested flows up, or holds all of the trial's down, while the dose test is open.
func (v *view) swing(p prescription) {
	v.heedRation()
	if v.testing() && !v.Dosed && v.gain >= v.Hurt && v.widely() && v.lasting() {
		v.dosed() // A full limit makes holes, and may never be placed.
	}
	s, n := &v.Swing, len(v.Swing.Turns)
	if v.Dosed || v.tested == nil || n == 0 && v.now.Sub(v.Opened) < v.starting()+2*orderLag {
		return
	}
	// It begins with a push, which settles light loss at once and speeds the other tests.
	if lull := int64(v.now)/int64(swingStep)%2 == 1; n == 0 || lull != (s.Lull > 0) && v.now.Sub(s.Turns[n-1]) >= swingStep*3/4 {
		s.Turns, s.Lull = append(s.Turns[max(0, n-loadSlots/2):n:n], v.now), 0
		for _, m := range v.course[max(0, len(v.course)-8):] {
			s.Lull = max(s.Lull, oneIf(lull && n > 0)*lullShare*m.load/slotLength.Seconds())
		}
	}
	if s.Lull == 0 {
		p.share(v.tested, v.Panel, min(pushDose*v.PanelRate, flowRate*float64(len(v.tested))))
		return
	}
	var keys []armKey
	sum := 0.0
	for _, w := range v.panel {
		keys, sum = p.past(keys, sum, w.member, w.at)
	}
	for _, key := range keys {
		p[key] *= s.Lull / sum / 2
	}
	p.share(v.tested, v.Panel, s.Lull*0.7)
}
