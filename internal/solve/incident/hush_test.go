package incident

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

// besideAPolicer has a fault until a second. A third of its witnesses also lose 70% from another second on, and had been well unless that is 0.
func besideAPolicer(seed uint64, rate, repair, fullFrom float64) *bench {
	b := newBench(seed, rate, 0, func(second float64, flow int) float64 {
		if flow%3 == 0 && second >= fullFrom {
			return 0.7
		}
		return during(repair, rate)(second, flow)
	})
	for _, f := range b.flows {
		f.Choked = f.Tuple.SrcPort%3 == 0 && fullFrom == 0
	}
	return b
}

func TestFlowsThatWereNeverWellHoldNoLightFaultOpen(t *testing.T) {
	for seed := range uint64(5) {
		b := besideAPolicer(seed, 0.03, 60, 0)
		if v := b.until(120); v.State != verdict.Cleared || b.Now < at(60) {
			t.Errorf("seed %d: at %v it is %s %s", seed, b.Now.Sub(start), v.State, v.ReasonCode)
		}
		if v := besideAPolicer(seed, 0.03, 60, 50).until(200); !v.Open() {
			t.Errorf("seed %d: it is %s, though flows that had been well have come to lose heavily", seed, v.State)
		}
	}
}

func TestALimitEndsAVerdictOnlyOnceItsOtherWitnessesAreWell(t *testing.T) {
	for seed := range uint64(5) {
		b := besideAPolicer(seed, 0.1, 150, 20)
		b.until(60)
		in := b.Incidents[0]
		for _, w := range in.Groups[0].Members {
			if w.Tuple.SrcPort%3 == 0 {
				in.Tested = append(in.Tested, w.key())
			}
		}
		in.DropTested(0.01)
		in.Tested = nil
		if v := b.until(210); v.Open() || b.Now < at(150) {
			t.Errorf("seed %d: at %v it is %s %s", seed, b.Now.Sub(start), v.State, v.ReasonCode)
		}
	}
}

func TestALimitThatStaysFullClearsNoLightFaultBehindIt(t *testing.T) {
	for left, kept := range map[float64]bool{0.3: true, 0.005: false} {
		in := newBench(1, 0.03, 0, during(1e6, 0.7)).Incidents[0]
		for w := range in.witnesses() {
			in.Tested = append(in.Tested, w.key())
		}
		in.DropTested(left)
		if has := slices.ContainsFunc(in.Groups, func(g *group) bool { return len(g.Members) > 0 }); has != kept {
			t.Errorf("with %.3f left under the hush, it has witnesses: %v", left, has)
		}
	}
}

// The loss at rest was a full policer's on some flows, and a host's that always loses 6%.
func TestALossyHostHoldsNoLossAtRestOpen(t *testing.T) {
	const host = 6 // flows
	for seed := range uint64(5) {
		b := newBench(seed, 0.06, 0, func(_ float64, flow int) float64 { return during(host, 0.06)(float64(flow), 0) })
		g := b.Incidents[0].Groups[0]
		g.Placed, g.AtRest, g.Share = false, true, 0.12
		for i, w := range g.Members {
			w.Suffered, w.Worst = i < 10, count{Sent: 100}
			if i < host {
				flow := *w.Flow
				flow.Tuple.Dst = g.Members[0].Tuple.Dst
				w.Flow, w.Tuple.Dst, b.flows[flow.Key()] = &flow, flow.Tuple.Dst, &flow
			}
		}
		if v := b.until(180); v.Open() {
			t.Errorf("seed %d: it is %s %s", seed, v.State, v.ReasonCode)
		}
	}
}
