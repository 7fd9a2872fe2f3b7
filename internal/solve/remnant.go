package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// A link's loss may narrow to a few of its flows, as when all but one member of a bundle recover.
// The panel's sum would drown them, so a repair is also checked flow by flow.

const (
	// sweptFlows is how many flows must have had the chance to show such loss. It misses a tenth of them about once in 500 times.
	sweptFlows = 60
	// A flow that goes on suffering is taken to lose what the link did, up to mostRemnant.
	mostRemnant = 0.25
)

// remnant is lessened if flows to several targets have gone on losing much since a time, and eased while that is still open.
// Doubt falls from 1 to 0 as the calm lasts, since probes may be scarce.
func (v *view) remnant(since clock.Time, doubt float64) recovery {
	if v.Worst == 0 {
		return repaired
	}
	since = since.Add(time.Second) // The first second may hold the end of the fault.
	rate := min(v.Worst, mostRemnant)
	var targets []netip.Addr
	var swept, open, live float64
	need := make(map[*witness]float64, len(v.panel))
	ailing := v.ailing(since, rate)
	for _, w := range v.panel {
		if w.Flow.Agent == ailing {
			continue
		}
		all := w.since(since)
		c := v.lessEcho(w, since)
		missed, hurt := math.Pow(1-v.Worst, c.N), c.versus(v.over(rate), v.over(rate/8))
		swept, live, need[w] = swept+1-missed, live+oneIf(c.N > 0), missed
		switch {
		case hurt >= v.Margin:
			targets = including(targets, w.Flow.Tuple.Dst)
		case hurt > 0:
			open, need[w] = open+hurt, 1+hurt
		case all.K > c.K && !v.besideHeavyLoss():
			need[w] = max(missed, all.rate()) // Only more of its probes tell a light echo on a few flows from light loss on all.
		}
	}
	switch {
	case len(targets) > 1:
		return lessened
	case v.Worst < heavy:
		return repaired // So little loss on so few flows is background.
	}
	// Probes go to the head of the panel: first the flows that have lost some, then those that have had fewest.
	// One target that goes on losing may be the first of several, so the sweep then takes in twice as many.
	slices.SortStableFunc(v.panel, func(a, b *witness) int { return cmp.Compare(need[b], need[a]) })
	if doubt > 0 && (open >= v.Bracket || swept < min(sweptFlows*float64(1+len(targets)), live*2/3)*min(1, 2*doubt)) {
		return eased
	}
	return repaired
}

// ailing returns the agent, if any, most of whose flows have lost some since a time. It may be sick, so the others must show what the link does.
func (v *view) ailing(since clock.Time, rate float64) (agent string) {
	probed := keep(v.panel, func(w *witness) bool { return w.since(since).N > 0 })
	all, hurt := map[string]int{}, map[string]int{}
	for _, w := range probed {
		all[w.Flow.Agent]++
		hurt[w.Flow.Agent] += int(oneIf(w.since(since).versus(v.over(rate), v.over(rate/8)) > 0))
	}
	most := 1
	for _, w := range probed {
		if a := w.Flow.Agent; hurt[a] > most && 2*hurt[a] > all[a] && 3*all[a] <= len(probed) {
			agent, most = a, hurt[a]
		}
	}
	return agent
}

// lessEcho returns a flow's count since a time without its loss, if that may be its replies' at another fault inside the network. A sick host has no echo.
func (v *view) lessEcho(w *witness, since clock.Time) count {
	c := w.since(since)
	if c.K > 0 && v.passesForEcho(w, c) && !v.lostOnWayOut(w, since) {
		c.K = 0
	}
	return c
}

func (v *view) passesForEcho(w *witness, c count) bool {
	return !w.oneWay && slices.ContainsFunc(v.faults, func(t *trial) bool { return v.mayHaveEcho(t) && v.mayEcho(w, c, &t.Finding) })
}

// mayHaveEcho reports whether another trial has found loss that this one's replies could cross.
func (v *view) mayHaveEcho(t *trial) bool {
	return !t.is(v.trial) && t.Symptom == loss && t.Finding.Kind == inNetwork
}

// mayEcho reports whether a flow loses about as much as it would if its replies crossed a fault.
// They do not if far more of them have come back, lately or ever since that was found, unless it comes in bursts.
func (v *view) mayEcho(w *witness, lately count, f *finding) bool {
	least := v.over(1 - math.Sqrt(1-min(f.Rate, 0.99)))
	spared := func(c count) bool { return c.rate() < least && c.versus(v.over(c.rate()), least) >= v.Witness }
	return within(loss, lately.rate(), 0, f.Rate, 0) && (f.Bursts || !spared(lately) && !spared(w.since(f.At)))
}

// leastResidue is the least loss over all of a place's flows that is told from their calm.
const leastResidue = 0.006

// residue weighs light loss on a part of the flows, which the others outvote in a test flow by flow. The sum of the probes must rule it out.
// After a named fault on all flows it is not asked, since such loss is then likelier on a way back.
func (v *view) residue(rate float64, since clock.Time, doubt float64) recovery {
	if v.Symptom != loss || !v.Live || !v.patchy {
		return repaired
	}
	odds := newOdds(calmOf(pastCalm(v.Members), v.base, rate))
	var all count
	var sum gains
	for _, w := range v.panel {
		c := v.lessEcho(w, since.Add(time.Second))
		if v.limited.any(w.Flow, func(l *limit) bool { return l.Shown > 0 }) {
			c.K = 0
		}
		all.add(c, 1)
		sum.add(&odds.flow(c, false).gain)
	}
	some, more := math.Inf(-1), all.versus(odds.over(leastResidue), odds.base)
	for cell := len(rates); cell < cells; cell++ {
		if rates[cell%len(rates)]*shares[cell/len(rates)] >= leastResidue {
			some = max(some, sum[cell])
		}
	}
	switch {
	case min(some, more) >= v.Margin:
		return lessened
	case min(some, more) >= v.Bracket, doubt > 0 && more > -v.Witness*doubt:
		return eased
	}
	return repaired
}
