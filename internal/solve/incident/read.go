package incident

import (
	"cmp"
	"math"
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
	// usualLoss is taken for the baseline where the flows' own past cannot be trusted.
	usualLoss = 0.004
	// A calm must have sure nats against that least harm. Probes may be scarce, so this sinks to fairlySure over proofTakes.
	sure, fairlySure, proofTakes = 5, 2, 25 * time.Second
	// tracedEnough witnesses, seen on their stretch since the harm stopped, show that it was not drained.
	tracedEnough = 3
)

// holdDown is how long witnesses must be calm. It goes by the last spell of harm, the longest pause between spells,
// and the share of slots in which a spell struck. A short spell may be the first of many, and the next pause may be
// several times the last. The probes that one clump of loss takes are a single piece of evidence, however many they are.
func holdDown(spell, pause time.Duration, struck float64) time.Duration {
	const least, usual, most, short = 4 * time.Second, 25 * time.Second, 48 * time.Second, 4500 * time.Millisecond
	if pause > 0 {
		return min(max(4*pause, usual), most)
	}
	byChance := time.Duration(2 * changeCost / -math.Log1p(-min(struck, 0.99)) * float64(slotLength))
	byLength := time.Duration(float64(usual) * short.Seconds() / max(spell, short).Seconds())
	return min(max(byLength, byChance, least), usual)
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
	// struck is the share of the last spell's slots that had a bad probe.
	struck float64
	// eased is set if more probes would show sooner whether the harm is over, and doubted are the witnesses whose hops would.
	eased   bool
	doubted []*witness
}

// terms are what a reading needs to know beside the counts.
type terms struct {
	since, lastHurt, now clock.Time
	pause                time.Duration
}

// read says how an incident's place is: hurt if any group is, else unseen if any is, and well only if all are.
// It changes nothing but the groups' notes of their own readings.
func read(groups []*group, since, lastHurt clock.Time, pause time.Duration, now clock.Time) Reading {
	all, rank := Reading{sight: readWell}, [...]int{readHurt: 3, readUnseen: 2, readCalm: 1, readWell: 0}
	if len(groups) == 0 {
		return Reading{sight: readUnseen, reason: verdict.Unprobed}
	}
	for _, g := range groups {
		r := g.read(terms{since, lastHurt, now, pause})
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

func (g *group) read(t terms) Reading {
	crossing := keep(g.Members, (*witness).crosses)
	if measured := keep(crossing, func(w *witness) bool { return !w.Estimated && g.reports(w, t.now) }); g.AddedMs > 0 && g.represented(measured) {
		crossing = measured
	}
	uncovered := keep(crossing, func(w *witness) bool { return w.Cover == 0 })
	excused, doubted := g.excuse(uncovered, t.now)
	r := g.judge(keep(uncovered, func(w *witness) bool { return !slices.Contains(excused, w) }), (*witness).counts, t)
	if r.doubted = doubted; r.sight == readUnseen && len(uncovered) < len(crossing) {
		r = g.readCovered(crossing, t)
	}
	// A calm that rests on excuses, or on a backlog that has just begun to come, is given time to be shown wrong.
	if r.sight == readWell && (t.now < g.Settled || len(excused) > 0 && t.now.Sub(g.Settled) < lately) {
		r.sight = readCalm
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
		r.sight, r.reason = g.Sight, ""
	}
	return r
}

// readCovered reads witnesses that another fault may hurt. They can show a repair, end to end or at the hop past their stretch,
// but no harm unless that is far more than the other fault could do.
func (g *group) readCovered(ws []*witness, t terms) Reading {
	r := g.judge(ws, (*witness).counts, t)
	if r.sight != readHurt || !slices.ContainsFunc(ws, func(w *witness) bool { return 3*w.Cover >= r.Size }) {
		return r
	}
	if g.Placed {
		if r = g.judge(ws, func(w *witness) series { return w.Hop }, t); r.sight != readCalm && r.sight != readWell {
			r = Reading{sight: readUnseen}
		}
		r.doubted, r.LastHurt, r.Pause = ws, 0, 0
	} else {
		r = Reading{sight: readUnseen}
	}
	r.reason = verdict.Covered
	return r
}

// judge reads some of a group's witnesses, and says whether their calm is proved.
func (g *group) judge(ws []*witness, counts func(*witness) series, t terms) Reading {
	heard := keep(ws, func(w *witness) bool { return t.now.Sub(counts(w).newest()) <= g.blindAfter() })
	if len(heard) == 0 {
		return Reading{sight: readUnseen, reason: verdict.Unprobed}
	}
	floor := g.floor(g.Rate)
	if len(keep(heard, func(w *witness) bool { return w.Suffered })) < tracedEnough {
		floor = g.floor(g.Rate * g.Share)
	}
	r, calm := g.followParts(ws, counts, floor, t)
	if r.sight == readHurt {
		if g.AddedMs > 0 && !slices.ContainsFunc(heard, func(w *witness) bool { return !w.Estimated }) {
			return Reading{sight: readUnseen, reason: verdict.Unproven}
		}
		if g.AddedMs > 0 {
			r.Size = lateness(heard)
		}
		return r
	}
	// The hold-down starts again after a time in which nothing was probed.
	calm = calm.unbroken(2 * g.blindAfter())
	watched := calm.watched(g.blindAfter() / 3)
	if !g.Placed && g.AddedMs == 0 && g.Rate < light {
		r.struck = min(cmp.Or(r.struck, 1), 1.0/3) // Light loss that got no name has often come in clumps.
	}
	hold := holdDown(cmp.Or(r.LastHurt, t.lastHurt).Sub(t.since), max(t.pause, r.Pause), cmp.Or(r.struck, 1))
	heard = keep(heard, func(w *witness) bool { return counts(w).newest() >= r.Calm && !w.Unsure })
	needed := max(fairlySure, sure*(1-watched.Seconds()/proofTakes.Seconds()))
	if r.Recorded {
		needed /= 2
	}
	switch {
	case !g.represented(heard):
		if r.reason = verdict.Unproven; watched > hold {
			r.sight = readUnseen
		}
	case watched >= hold && calm.sum().versus(g.Baseline, g.over(floor)) >= needed && retraced(heard, r.Calm):
		r.sight = readWell
	case watched > min(hold+proofTakes, time.Minute):
		r.sight, r.reason = readUnseen, verdict.Unproven
	}
	return r
}

// followParts follows the witnesses together, and then apart those whose harm the rest would dilute: the ones that suffered,
// the ones that one agent's counts would drown, and the ones on which the fault has been shown to remain.
func (g *group) followParts(ws []*witness, counts func(*witness) series, floor float64, t terms) (Reading, series) {
	sufferers := keep(ws, func(w *witness) bool { return w.Suffered })
	r, calm := g.follow(ws, counts, floor, g.Share)
	if g.Share < 1 && len(sufferers) > 0 && len(sufferers) < len(ws) {
		own, ownCalm := g.follow(sufferers, counts, g.floor(g.Rate), 1)
		if own.Size *= g.Share; own.LastHurt > r.LastHurt || own.sight == readHurt && r.sight != readHurt && t.now.Sub(own.LastHurt) <= g.blindAfter() {
			r, calm = own, calm.from(own.Calm)
			if own.sight == readHurt {
				calm = ownCalm
			}
		}
	}
	for _, few := range [][]*witness{outshouted(ws, counts), keep(ws, func(w *witness) bool { return w.Remnant })} {
		if own, _ := g.follow(few, counts, floor, g.Share); r.sight != readHurt && own.sight == readHurt && t.now.Sub(own.LastHurt) <= g.blindAfter() {
			r = own
			r.Size = 0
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
	for i, spell := range c.spells {
		r.LastHurt, calm = s[spell[1]].At.Add(slotLength), s[spell[1]+1:]
		r.struck = s[spell[0] : spell[1]+1].struck()
		// The newest counts may yet prove to be chance.
		if i > 0 && s.newest().Sub(s[spell[0]].At) > settling {
			if pause := s[c.spells[i-1][1] : spell[0]+1].watched(gap); pause > 2*slotLength {
				r.Pause = max(r.Pause, pause)
			}
		}
	}
	if len(calm) > 0 {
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
	floor := max(min(leastLoss, rate/2), g.Baseline, min(2*g.Baseline, 1.5*leastLoss), leastLoss/3)
	if g.clumps {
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
func retraced(ws []*witness, since clock.Time) bool {
	ws = keep(ws, (*witness).traceable)
	return len(keep(ws, func(w *witness) bool { return w.Flow.Traced >= max(since, w.Flow.Since) })) >= min(tracedEnough, len(ws))
}

// lateness returns the median delay, in ms, of the witnesses that are late.
func lateness(ws []*witness) float64 {
	var lates []float64
	for _, w := range ws {
		if s := w.counts(); !w.Estimated && s[len(s)-1].Count.Bad > 0 {
			lates = append(lates, w.LateMs)
		}
	}
	if slices.Sort(lates); lates == nil {
		return 0
	}
	return lates[len(lates)/2]
}

func keep(ws []*witness, wanted func(*witness) bool) (kept []*witness) {
	for _, w := range ws {
		if wanted(w) {
			kept = append(kept, w)
		}
	}
	return kept
}

func agentOf(w *witness) string { return w.Agent }

// distinct counts the values that the witnesses have.
func distinct[T comparable](ws []*witness, of func(*witness) T) int {
	values := map[T]bool{}
	for _, w := range ws {
		values[of(w)] = true
	}
	return len(values)
}
