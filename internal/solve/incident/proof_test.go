package incident

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestFlowsThatSeemToStayClearNoDrainedLink(t *testing.T) {
	for seed := range uint64(10) {
		b := newBench(seed, 0.1, 0, during(200, 0.1))
		b.drained = func(second float64) bool { return second > 40 && second < 150 }
		b.unseenMove = func(flow int) bool { return flow%7 == 3 }
		if v := b.until(140); v.ReasonCode != verdict.Drained {
			t.Fatalf("seed %d: at %v it is %s %s", seed, b.Now.Sub(start), v.State, v.ReasonCode)
		}
		if v := b.until(230); v.State != verdict.Cleared || b.Now < at(200) {
			t.Errorf("seed %d: at %v it is %s %s", seed, b.Now.Sub(start), v.State, v.ReasonCode)
		}
	}
}

func TestADrainThatFewTracesShowIsNoRepair(t *testing.T) {
	for seed := range uint64(10) {
		b := newBench(seed, 0.1, 0, during(200, 0.1))
		b.drained = func(second float64) bool { return second > 40 }
		b.unseenMove = func(flow int) bool { return flow%3 != 0 }
		if v := b.until(100); v.ReasonCode != verdict.Drained {
			t.Errorf("seed %d: at %v it is %s %s", seed, b.Now.Sub(start), v.State, v.ReasonCode)
		}
	}
}

func TestADrainedWayBackIsNoRepair(t *testing.T) {
	b := newBench(1, 0.1, 0, during(40, 0.1))
	g := b.Incidents[0].Groups[0]
	g.Placed = false
	for _, w := range g.Members {
		w.Reverse.UsualMs = 20
	}
	b.bend = func(second float64, _ int, c *seam.Count) {
		if second >= 40 && second < 150 {
			c.RTT += 3 * time.Millisecond
		}
	}
	if v := b.until(149); v.ReasonCode != verdict.Drained {
		t.Fatalf("at %v it is %s %s", b.Now.Sub(start), v.State, v.ReasonCode)
	}
	if v := b.until(190); v.State != verdict.Cleared {
		t.Errorf("with the replies back on their way it is %s %s", v.State, v.ReasonCode)
	}
}

func TestLossElsewhereHoldsNoRepairedLinkOpen(t *testing.T) {
	for name, c := range map[string]struct {
		hops bool
		loss func(flow int) float64
	}{
		"on every way back": {true, func(int) float64 { return 0.05 }},
		"at a few hosts":    {false, func(flow int) float64 { return during(12, 0.07)(float64(flow), 0) }},
	} {
		for seed := range uint64(5) {
			b := newBench(seed, 0.9, 0, during(40, 0.9))
			b.hops = c.hops
			b.bend = func(_ float64, flow int, n *seam.Count) {
				n.Lost += b.lose(n.Sent-n.Lost, c.loss(flow))
			}
			if v := b.until(100); v.State != verdict.Cleared || b.Now < at(40) {
				t.Errorf("%s, seed %d: at %v it is %s", name, seed, b.Now.Sub(start), v.State)
			}
		}
	}
}

// passingLoss is as when a second member of a bundle fails before the first is repaired.
func passingLoss(seed uint64) *bench {
	b := newBench(seed, 0.05, 0, func(second float64, flow int) float64 {
		if flow < 24 && second < 40 || flow >= 24 && flow%7 == 0 && second >= 40 && second < 90 {
			return 0.05
		}
		return 0
	})
	b.hops, b.first().Share = true, 0.12
	for _, w := range b.first().Members[24:] {
		w.Suffered = false
	}
	return b
}

// On these seeds the other flows are lucky for a while, so that their loss seems a little less likely than a repair.
func TestLossThatMayHavePassedToOtherFlowsIsNoRepair(t *testing.T) {
	for _, seed := range []uint64{7, 30, 75, 80, 138, 148} {
		b := passingLoss(seed)
		if v := b.until(90); !v.Open() {
			t.Errorf("seed %d: cleared at %v", seed, b.Now.Sub(start))
		}
	}
}

// It still passes for a repair on about 1 seed in 40.
func TestLightLossThatPassesToOtherFlowsIsSeldomTakenForARepair(t *testing.T) {
	var wrong []error
	for seed := range uint64(10) {
		b := passingLoss(seed)
		if v := b.until(90); !v.Open() {
			wrong = append(wrong, fmt.Errorf("seed %d: cleared at %v", seed, b.Now.Sub(start)))
		}
		b.mustClearBy(t, 150)
	}
	if knownbug.MayShow(t, `seed \d: cleared at ([45]\d|1m)`, errors.Join(wrong...)); len(wrong) > 3 {
		t.Errorf("%d of 10 were cleared", len(wrong))
	}
}

func TestWitnessesThatStartInAPauseLearnIt(t *testing.T) {
	b := newBench(1, 1, 0, func(second float64, _ int) float64 { return during(3, 1)(float64(int(second+3)%15), 0) })
	b.Incidents[0].Date(at(-20), false)
	b.Incidents[0].LastHurt = at(-17)
	if v := b.until(60); !v.Open() {
		t.Errorf("cleared at %v", b.Now.Sub(start))
	}
}

func TestSpellsThatNoTrialSeesKeepNoName(t *testing.T) {
	b := newBench(1, 0.5, 0, func(second float64, _ int) float64 { return during(2, 0.5)(float64(int(second)%12), 0) })
	if v := b.until(56); !v.Open() || v.State == verdict.Named {
		t.Errorf("it is %s", v.State)
	}
}

func TestAClearedVerdictDoesNotAgeWhileItsSitesAreAway(t *testing.T) {
	b := newBench(1, 0.5, 0, during(40, 0.5))
	b.until(60)
	b.world.Silent = []string{"site"}
	for second := 60.0; second < 200; second++ {
		b.Advance(&seam.Cut{Now: at(second)}, &b.world)
	}
	if len(b.Incidents) != 1 {
		t.Error("it has gone, so a fault that is back would get another id")
	}
}

func TestADelayIsALongerWayOnlyOnFlowsThatMoved(t *testing.T) {
	for _, every := range []int{1, 3} {
		for _, moved := range []bool{false, true} {
			b := newBench(1, 1, 15*time.Millisecond, func(_ float64, flow int) float64 { return float64(1 - min(1, flow%every)) })
			for key, old := range b.flows {
				f := new(*old)
				b.flows[key] = f
				if f.Traced = at(1); moved {
					f.Since, f.Moved, f.Hops = at(1), true, append(f.Hops, seam.Hop{Addr: detour, Fresh: true})
				}
			}
			if b.until(120); b.Incidents[0].OnOldWays() == moved {
				t.Errorf("on 1 flow in %d, with moved %v, it is judged otherwise", every, moved)
			}
		}
	}
}

func TestRepliesSprayedOverUnequalWaysHoldNoVerdictOpen(t *testing.T) {
	b := newBench(1, 1, 10*time.Millisecond, during(40, 1))
	b.Incidents[0].Groups[0].Placed = false
	b.bend = func(_ float64, _ int, c *seam.Count) { c.RTT += time.Duration(b.random.IntN(2)) * 8 * time.Millisecond }
	if v := b.until(130); v.State != verdict.Cleared || b.Now < at(40) {
		t.Errorf("at %v it is %s", b.Now.Sub(start), v.State)
	}
}
