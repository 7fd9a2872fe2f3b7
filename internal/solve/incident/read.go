package incident

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// blindAfter is how long a witness may go without counts. Recorded ones, which take no orders, get recordedSlack times as long.
	blindAfter, recordedSlack = 15 * time.Second, 3
	// A loss is reported only when its probe has timed out, so the last settling of any series looks calm.
	settling = 2 * time.Second
	// leastLoss is the least added loss that is told from a calm, unless the fault itself was lighter. leastLate is its like for delay.
	leastLoss, leastLate = 0.01, 0.2
	// Loss under light strikes one witness too seldom to single it out.
	light = 0.08
	// Loss under clumpedUnder may come in clumps that are too short to show as spells.
	clumpedUnder = 0.2
	// usualLoss is taken for the baseline where the flows' own past cannot be trusted.
	usualLoss = 0.004
	// A calm must have sure nats against that least harm. Probes may be scarce, so this sinks to fairlySure over proofTakes.
	sure, fairlySure, proofTakes = 5, 2, 25 * time.Second
	// tracedEnough witnesses, seen on their stretch since the harm stopped, show that it was not drained.
	tracedEnough = 3
	// mostHold is the longest hold-down, which lets a verdict clear within a minute.
	mostHold = 48 * time.Second
	// A dead end that lasted under briefHole gets it too.
	briefHole = 30 * time.Second
)

// holdDown is how long witnesses must be calm. It goes by the last spell of harm, the longest pause between spells,
// and the share of slots in which a spell struck. A short spell may be the first of many, and the next pause may be
// several times the last. The probes that one clump of loss takes are a single piece of evidence, however many they are.
func holdDown(spell, pause time.Duration, struck float64) time.Duration {
	const least, usual, short = 4 * time.Second, 25 * time.Second, 4500 * time.Millisecond
	if pause > 0 {
		return min(max(4*pause, usual), mostHold)
	}
	byChance := time.Duration(2 * changeCost / -math.Log1p(-min(struck, 0.99)) * float64(slotLength))
	byLength := time.Duration(float64(usual) * short.Seconds() / max(spell, short).Seconds())
	return min(max(byLength, byChance, least), usual)
}

// longestPause returns the longest of some pauses. Where they are far from even, the next may well be longer, so a quarter is added.
func longestPause(pauses []time.Duration) time.Duration {
	if len(pauses) == 0 {
		return 0
	}
	slices.Sort(pauses)
	longest := pauses[len(pauses)-1]
	if 3*pauses[len(pauses)/2] < 2*longest {
		return longest + longest/4
	}
	return longest
}

// A Reading is what the witnesses show.
type Reading struct {
	// LastHurt is the end of the last spell in their counts, and Calm the first count after it. Either may be 0.
	LastHurt, Calm clock.Time
	// Changed is when the harm took its present size. That Size is a share of all probes across the place, or a delay in ms.
	Changed clock.Time
	Size    float64
	// Pause is the longest calm between two spells.
	Pause    time.Duration
	Recorded bool

	sight  event
	reason verdict.ReasonCode
	// struck is the share of the last spell's slots that had a bad probe. clump is set if that spell was one of few, and over within a second.
	struck float64
	clump  bool
	// eased is set if more probes would show sooner whether the harm is over, and traced once a calm is shown to be on the stretch.
	eased, traced bool
	// waited is set if a calm lacks only proof, and waived if another group's has stood in for that.
	waited, waived bool
	// carried is set if the sight is only that of the reading before.
	carried, drained bool
}

// terms are what a reading needs to know beside the counts.
type terms struct {
	since, lastHurt, now clock.Time
	pause                time.Duration
	drained              bool
}

// read says how an incident's place is: hurt if any group is, else unseen if any is, and well only if all are.
// It changes nothing but the groups' notes of their own readings.
func (in *Incident) read(off Rules, now clock.Time) Reading {
	all, rank := Reading{sight: readWell}, [...]int{readHurt: 3, readUnseen: 2, readCalm: 1, readWell: 0}
	if len(in.Groups) == 0 {
		return Reading{sight: readUnseen, reason: verdict.Unprobed}
	}
	for _, g := range in.Groups {
		if !off.DelayStep {
			g.PastStep = g.routersPastStep(now)
		}
		if g.PastStep > 1 && g.Placed {
			in.Prove(now)
		}
		in.Stale = g.noteShift(now) || in.Stale
		drained := !off.Drain && in.drained(g, now)
		r := g.read(in, off, terms{in.Verdict.Since, in.LastHurt, now, in.Pause, drained})
		if now.Sub(g.Drained) < keptFor {
			r.Pause = 0 // The fault may have gone on all the while.
		}
		in.Stale = g.noteHarm(&r, drained) || in.Stale
		if g.note(&r, now); rank[r.sight] > rank[all.sight] {
			all.sight, all.reason = r.sight, r.reason
		}
		if r.sight == readHurt && r.Size > all.Size {
			all.Size, all.Changed = r.Size, r.Changed
		}
		if r.LastHurt > all.LastHurt || all.LastHurt == 0 && r.Calm > all.Calm {
			all.LastHurt, all.Calm = r.LastHurt, r.Calm
		}
		all.Pause, all.Recorded = max(all.Pause, r.Pause), all.Recorded || r.Recorded
	}
	return all
}

func (g *group) read(in *Incident, off Rules, t terms) Reading {
	crossing := keep(g.Members, (*witness).crosses)
	if g.AddedMs > 0 {
		crossing = g.timed(crossing, t.now)
	}
	crossing = in.unchoked(g, crossing)
	uncovered := keep(crossing, func(w *witness) bool { return w.Cover == 0 })
	telling, remnants := g.sift(uncovered, g.AtRest || g != in.Groups[0] && in.Groups[0].Sight == readWell, off, t.now)
	g.noteKilled(telling, remnants)
	r := g.judge(telling, remnants, (*witness).telling, t)
	if r.sight == readUnseen && len(uncovered) < len(crossing) {
		r = g.readCovered(crossing, t)
	}
	// A calm is given time to be shown wrong if it rests on a backlog that has just begun to come, or on counts that were read as harm.
	revised := g.Felt.Sub(r.Calm) > 2*lately && t.now.Sub(g.Felt) < blindAfter
	if r.sight == readWell && (t.now < g.Settled || revised || g.passedOn(telling, r.Calm, t.now) || g.worseUnproved(telling, r.Calm, t.now)) {
		r.sight = readCalm
	}
	if r.sight != readWell && len(crossing) == len(uncovered) && g.needsNoProof(in, &r, telling, t) {
		r = Reading{sight: readWell, waived: true}
	}
	if r.sight == readWell && (g.lacksSample(t.now) || g.PastStep > 0) {
		r.sight, r.reason = readUnseen, verdict.Unproven
	}
	if r.sight != readUnseen {
		return r
	}
	left := keep(g.Members, func(w *witness) bool { return !w.crosses() && g.reports(w, t.now) })
	if r.reason == verdict.Unprobed && len(left) > 0 {
		r.reason = verdict.Drained
	}
	// New pins take a moment, and so do the flows that replace those which have left.
	if t.now.Sub(g.Started) <= g.blindAfter() && r.reason == verdict.Unprobed || r.reason != verdict.Unprobed && t.now.Sub(g.Seen) <= lately {
		r.sight, r.reason, r.carried = g.Sight, "", true
	}
	return r
}

// passedOn reports whether loss that took only some flows may have been on others since a calm began. Their sum would hide it.
// A young calm must all but rule that out, as far as its probes can. Later it need only be less likely than not.
func (g *group) passedOn(ws []*witness, calm, now clock.Time) bool {
	weigh := func(c count) float64 {
		return math.Log(1 - g.Share + g.Share*math.Exp(c.versus(g.over(g.Rate), max(g.Baseline, usualLoss))))
	}
	var odds, flawless float64
	for _, w := range ws {
		c := w.telling().from(max(calm, now.Add(-proofTakes))).sum()
		odds, flawless = odds+weigh(c), flawless+weigh(count{Sent: c.Sent})
	}
	needed := 0.0
	if now.Sub(calm) < mostHold {
		needed = min(sure, -flawless/2)
	}
	return g.Placed && g.Share < 1 && g.AddedMs == 0 && odds > -needed
}

// needsNoProof reports whether a group has only too few probes to prove a calm that another side of the same harm has proved.
func (g *group) needsNoProof(in *Incident, r *Reading, ws []*witness, t terms) bool {
	// Stray losses can make light loss seem to last, so the flows that suffered are asked whether it did.
	endedWith := func(o *group) bool {
		after := sum(keep(ws, suffered), (*witness).telling, o.Calm)
		return g.Rate < light && o.isLike(g) && g.Strong > o.Strong && after.versus(g.Baseline, g.over(g.Rate/2)) >= fairlySure
	}
	proved := func(o *group) bool {
		// A link that went on hurting other flows after these had left it was not drained.
		return o != g && o.Sight == readWell && !o.Waived && (!t.drained && (o.speaksFor(g) || endedWith(o)) || o.Strong.Sub(g.Strong) > 2*lately && o.sharesLink(g))
	}
	i := slices.IndexFunc(in.Groups, proved)
	if i < 0 || !slices.ContainsFunc(g.Members, func(w *witness) bool { return g.reports(w, t.now) }) {
		return false
	}
	since := sum(ws, (*witness).telling, max(in.Groups[i].Calm, t.now.Add(-holdoutsOver)))
	return r.waited || since.exceeds(g.Baseline) < fairlySure && (since.versus(g.Baseline, g.over(g.Rate*g.Share)) > 0 || t.now.Sub(g.Felt) > holdoutsOver)
}

// readCovered reads witnesses that another fault may hurt. They can show a repair, end to end or at the hop past their stretch,
// but no harm unless that is far more than the other fault could do.
func (g *group) readCovered(ws []*witness, t terms) Reading {
	r := g.judge(ws, nil, (*witness).counts, t)
	if r.sight != readHurt || !slices.ContainsFunc(ws, func(w *witness) bool { return 3*w.Cover >= r.Size }) {
		return r
	}
	if g.Placed {
		if r = g.judge(ws, nil, hopCounts, t); r.sight != readCalm && r.sight != readWell {
			r = Reading{sight: readUnseen}
		}
		g.Asking, r.LastHurt, r.Pause = true, 0, 0
	} else {
		r = Reading{sight: readUnseen}
	}
	r.reason = verdict.Covered
	return r
}

// judge reads some of a group's witnesses, and says whether their calm is proved.
func (g *group) judge(ws, remnants []*witness, counts func(*witness) series, t terms) Reading {
	heard := keep(ws, func(w *witness) bool { return t.now.Sub(counts(w).newest()) <= g.blindAfter() })
	if len(heard) == 0 {
		return Reading{sight: readUnseen, reason: verdict.Unprobed}
	}
	floor := g.floor(g.Rate)
	if len(keep(heard, suffered)) < tracedEnough {
		floor = g.floor(g.Rate * g.Share)
	}
	r, calm := g.followParts(ws, remnants, counts, floor, t)
	if r.sight == readHurt {
		if g.AddedMs > 0 && g.PastStep < 2 && !slices.ContainsFunc(heard, func(w *witness) bool { return !w.Estimated }) {
			return Reading{sight: readUnseen, reason: verdict.Unproven}
		}
		if g.AddedMs > 0 {
			r.Size = lateness(heard)
		}
		return r
	}
	r.drained = t.drained && len(keep(heard, func(w *witness) bool { return g.surelyCrosses(w, r.Calm.Add(settling)) })) < tracedEnough
	// The hold-down starts again after a drain, and after a time in which nothing was probed.
	if !g.Recorded {
		calm = calm.from(g.Started)
	}
	calm = calm.from(g.Drained).unbroken(2 * g.blindAfter())
	watched := calm.watched(g.blindAfter() / 3)
	// Light loss that got no name has often come in clumps. On some flows, it may be on others by now, which takes as long to show.
	if g.slowToShow() {
		r.struck = min(cmp.Or(r.struck, 1), 1.0/3)
	}
	hold := holdDown(cmp.Or(r.LastHurt, t.lastHurt).Sub(t.since), max(t.pause, r.Pause), cmp.Or(r.struck, 1))
	if r.clump {
		hold = mostHold // Clumps come at random, so one pause says little of the next.
	}
	if cmp.Or(r.LastHurt, t.lastHurt).Sub(t.since) < briefHole && leftHole(ws) {
		hold = mostHold // A route that has just led into a hole may well flap.
	}
	heard = keep(heard, func(w *witness) bool { return counts(w).newest() >= r.Calm && !w.Unsure })
	needed := max(fairlySure, sure*(1-watched.Seconds()/proofTakes.Seconds()))
	if watched > max(hold, proofTakes+2*lately) {
		floor = max(floor, g.Rate*g.Share/2) // Probes are too scarce to rule out less.
	}
	if r.Recorded {
		needed /= 2
	}
	proof := calm
	if !mostlyByHop(ws) {
		proof = calm.from(g.Sifted)
	}
	r.traced = !r.drained && len(heard) > 0 && g.retraced(heard, r.Calm.Add(settling))
	switch {
	case r.drained:
		r.sight, r.reason = readUnseen, verdict.Drained
	case !g.represented(heard):
		if r.reason = verdict.Unproven; watched > hold {
			r.sight = readUnseen
		}
	case watched < proofTakes && g.mayHaveEased(heard, counts, r.Calm, needed), g.lingers(heard, r.Calm):
	case watched >= hold && proof.sum().versus(g.Baseline, g.over(floor)) >= needed && r.traced:
		r.sight = readWell
	case watched > min(hold+proofTakes, time.Minute):
		r.sight, r.reason = readUnseen, verdict.Unproven
	}
	r.waited = r.sight != readWell && watched >= max(hold, proofTakes)+lately
	return r
}

// slowToShow reports whether loss that goes on may pass for a calm for some seconds.
// Heavy loss on a few flows of no known place counts, since few witnesses may cross there to show a lighter loss after it.
func (g *group) slowToShow() bool {
	const few = 0.2
	return g.AddedMs == 0 && ((!g.Placed || g.Share < 1) && g.Rate < light || !g.Placed && g.Share < few && g.Rate < deadRate)
}

// mayHaveEased reports whether the flows that suffered have yet to rule out a lesser loss by themselves. Those that were spared would dilute it.
func (g *group) mayHaveEased(ws []*witness, counts func(*witness) series, since clock.Time, needed float64) bool {
	lesser := min(g.Rate/2, 3*leastLoss)
	return g.Share < 1 && g.AddedMs == 0 && sum(keep(ws, suffered), counts, since).versus(g.Baseline, g.over(lesser)) < needed
}

// lingers reports whether loss that spared some flows has stayed on one, or passed to one that was well under it. One is too few to show in any sum.
func (g *group) lingers(ws []*witness, since clock.Time) bool {
	return g.Share < 1 && g.AddedMs == 0 && slices.ContainsFunc(ws, func(w *witness) bool {
		if w.Excuse != noExcuse || w.Cover > 0 || !g.standsOut(w, since) {
			return false
		}
		return w.Suffered || w.Worst.versus(g.Baseline, w.counts().from(since).sum().rate()) >= fairlySure
	})
}

// leftHole reports whether most flows that ended at a router are back on their old paths. A new link would show that the hole itself was repaired.
func leftHole(ws []*witness) bool {
	ended := keep(ws, func(w *witness) bool { return w.Suffered && w.Flow != nil && w.atDeadEnd() })
	return 2*len(keep(ended, func(w *witness) bool { return slices.EqualFunc(w.Path, pathOf(w.Flow), mayBeOne) })) > len(ended)
}

// followParts follows the witnesses together, and then apart those whose harm the rest would dilute: the ones that suffered,
// the ones that one agent's counts would drown, the ones on which the fault has been shown to remain, and the ones that it hurt far worse.
func (g *group) followParts(ws, remnants []*witness, counts func(*witness) series, floor float64, t terms) (Reading, series) {
	r, calm := g.follow(ws, counts, floor, g.Share)
	for _, part := range [][]*witness{keep(ws, suffered), outshouted(ws, counts), remnants, keep(ws, worse)} {
		// A part may have too few probes to show a change, so that each stray loss would prolong its last spell.
		if r.sight == readHurt || len(part) == len(ws) || sum(part, counts, max(r.Calm, t.now.Add(-holdoutsOver))).exceeds(g.Baseline) < sure {
			continue
		}
		own, _ := g.follow(part, counts, g.floor(g.Rate), 1)
		if own.Size *= float64(len(part)) / float64(len(ws)); own.LastHurt > r.LastHurt && (own.Calm != 0 || t.now.Sub(own.LastHurt) <= g.blindAfter()) {
			r, calm = own, calm.from(own.Calm)
		}
	}
	return r, calm
}

// outshouted returns the witnesses of the other agents, if one agent has reported most of all probes.
// A single other agent may be sick, so it is read apart only if it is all but drowned.
func outshouted(ws []*witness, counts func(*witness) series) []*witness {
	sent, all := map[string]float64{}, 0.0
	for _, w := range ws {
		n := counts(w).sum().Sent
		sent[w.Agent] += n
		all += n
	}
	most := 0.75
	if len(sent) == 2 {
		most = 0.95
	}
	others := keep(ws, func(w *witness) bool { return sent[w.Agent] <= most*all })
	if len(others) == len(ws) || len(others) == 0 {
		return nil
	}
	return others
}

// follow finds the spells in the witnesses' pooled counts, of which a share suffered. It returns the counts since the last one too.
func (g *group) follow(ws []*witness, counts func(*witness) series, floor, share float64) (Reading, series) {
	all := make([]series, len(ws))
	for i, w := range ws {
		all[i] = counts(w)
	}
	s := pool(all)
	if len(s) == 0 {
		return Reading{sight: readCalm}, nil
	}
	rise := g.Rate * share
	if g.Lost {
		rise = 0
	}
	c, gap := segment(s, g.Baseline, floor, rise), g.blindAfter()/3
	r, calm := Reading{sight: readCalm, Recorded: g.Recorded, Changed: s[c.changed].At}, s
	var pauses []time.Duration
	for i, spell := range c.spells {
		r.LastHurt, calm = s[spell[1]].At.Add(slotLength), s[spell[1]+1:]
		r.struck, r.clump = s[spell[0]:spell[1]+1].struck(), (i > 0 || c.beganCalm) && i < tracedEnough && r.LastHurt.Sub(s[spell[0]].At) <= time.Second
		var before series
		if i > 0 {
			before = s[c.spells[i-1][1] : spell[0]+1]
		} else if c.beganCalm && !g.Lost && s[0].At <= g.Started.Add(lately) && g.Started.Sub(g.Onset) < mostHold {
			before = s[:spell[0]+1].from(g.Started) // They were picked for a spell that had just ended.
		}
		// The newest counts may yet prove to be chance.
		certain := s.newest().Sub(s[spell[0]].At) > settling && !slight(s[spell[0]:spell[1]+1], g.Baseline, g.Rate*share)
		if pause := before.watched(gap); certain && pause > 2*slotLength {
			pauses = append(pauses, pause-slotLength)
		}
	}
	// Agents that stop leave their last losses unreported.
	if after := calm.unbroken(g.blindAfter()); calm[:len(calm)-len(after)].watched(gap) < lately {
		calm = after
	}
	if r.Pause = longestPause(pauses); len(calm) > 0 {
		r.Calm = calm[0].At
	}
	if r.eased = c.calm || s.newest().Sub(r.LastHurt) > 2*settling; !c.calm || s.newest().Sub(r.LastHurt) < settling {
		r.sight = readHurt
	}
	if g.Lost && s.from(s.newest().Add(-g.blindAfter())).sum().exceeds(g.Baseline) < changeCost {
		r.sight = readCalm
	}
	if present := s[c.changed:].from(s.newest().Add(-proofTakes)).sum(); !c.calm && present.Bad >= 10 {
		r.Size = max(0, present.rate()-g.Baseline) / (1 - g.Baseline)
	}
	// What is left may be another fault's echo, which only more probes on each witness can show.
	if c.changed > 0 && s[c.changed:].sum().rate() < g.over(g.Rate*share/2) && s.newest().Sub(r.Changed) < 2*proofTakes {
		r.eased = true
	}
	return r, calm
}

// floor is the least added rate that counts as harm, after a fault that added the given one.
// Clumps make a light loss seem to hurt more flows than it does, so they lower it.
// Light loss elsewhere takes the replies of a few witnesses, too seldom to single them out. It raises the floor of a far heavier fault.
func (g *group) floor(rate float64) float64 {
	const echoed = 0.6
	if g.AddedMs > 0 {
		return min(leastLate, rate)
	}
	floor := max(min(leastLoss, rate/2), rate*g.Share/50, g.Baseline, min(2*g.Baseline, 1.5*leastLoss), leastLoss/3)
	if g.Clumps {
		floor = max(floor/2, g.Baseline)
	}
	for _, e := range g.echoes {
		if e.rate < light && g.Placed && g.Share == 1 {
			floor = max(floor, min(echoed*e.rate, rate/4, 3*leastLoss))
		}
	}
	return floor
}

// over returns the rate of bad probes where a fault adds p.
func (g *group) over(p float64) float64 { return g.Baseline + p*(1-g.Baseline) }

// represented reports whether enough of the witnesses would suffer if the fault went on.
// No single agent clears a place that several have watched.
func (g *group) represented(ws []*witness) bool {
	var weight, sufferers float64
	for _, w := range ws {
		if weight += g.Share; w.Suffered {
			weight += 1 - g.Share
		}
	}
	for _, w := range g.Members {
		if w.Suffered {
			sufferers++
		}
	}
	most := 2.0
	if g.Share < 1 {
		most = 5
	}
	return weight >= max(1, min(most, math.Ceil(sufferers/4))) && (distinct(ws, agentOf) > 1 || distinct(g.Members, agentOf) < 3)
}

// retraced reports whether the witnesses have been traced on their stretch since a time. A reroute ends harm too, and repairs nothing.
// Once one has been found to have left, a few that stayed are no proof.
func (g *group) retraced(ws []*witness, since clock.Time) bool {
	ws = keep(ws, (*witness).traceable)
	needed := tracedEnough
	if g.someLeft() {
		needed = max(needed, len(ws)/2)
	}
	return len(keep(ws, func(w *witness) bool { return w.Flow.Traced >= max(since, w.Flow.Since) })) >= min(needed, len(ws))
}

// lateness returns the median delay, in ms, of the witnesses that are late.
func lateness(ws []*witness) float64 {
	var lates []float64
	for _, w := range ws {
		if !w.Estimated && w.Runs.Late {
			lates = append(lates, w.LateMs)
		}
	}
	return median(lates)
}

func keep(ws []*witness, wanted func(*witness) bool) (kept []*witness) {
	for _, w := range ws {
		if wanted(w) {
			kept = append(kept, w)
		}
	}
	return kept
}

func without(ws, some []*witness) []*witness {
	return keep(ws, func(w *witness) bool { return !slices.Contains(some, w) })
}

func suffered(w *witness) bool       { return w.Suffered }
func sourceOf(w *witness) netip.Addr { return w.Tuple.Src }
func targetOf(w *witness) netip.Addr { return w.Tuple.Dst }
func agentOf(w *witness) string      { return w.Agent }

// distinct counts the values that the witnesses have.
func distinct[T comparable](ws []*witness, of func(*witness) T) int {
	values := map[T]bool{}
	for _, w := range ws {
		values[of(w)] = true
	}
	return len(values)
}
