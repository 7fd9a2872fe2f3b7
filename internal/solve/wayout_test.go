package solve

import (
	"testing"

	"hopscope/internal/model/evidence"
)

// A borrowed flow that is well shows nothing if its owner may be well too, as behind one bad way back of two.
func TestAFlowIsNotTakenToSufferWhileHalfMayAtTwiceTheRate(t *testing.T) {
	v := lossView(nil)
	for i := range 300 {
		v.addFlow("samyz", count{18, oneIf(i%4 == 0) + oneIf(i%16 == 0)}, true)
	}
	v.addFlow("samyz", count{28, 0}, true)
	v.fit()
	if chance := v.chanceHurt(v.panel[300]); chance > 0.8 {
		t.Errorf("with %.1f nats for all flows suffering, one with no loss suffers with a chance of %.2f", v.sum.evenness(), chance)
	}
}

func TestChanceLossesDoNotShowTheDirectionOfDeadFlows(t *testing.T) {
	v := lossView(nil)
	v.active = map[int64]bool{0: true}
	for i := range 60 {
		v.addFlow("samyz", count{1, 1}, true)
		w := v.panel[i]
		w.Flow.Tuple.Proto, w.Flow.Tuple.DstPort = evidence.TCP, 443
		w.arm(0).Slots = []slot{{Legs: legs{Out: uint16(oneIf(i < 2))}}}
	}
	v.fit()
	if out := v.split(v.panel).outward(); out > 0 {
		t.Errorf("two of 60 losses give %.1f nats for the way out", out)
	}
}
