package solve

import "testing"

func TestARecordedFaultStaysOneWhileItsLossHoldsLevel(t *testing.T) {
	for _, c := range []struct {
		alarmed, now float64
		stays        bool
	}{{0.18, 0.2, true}, {0.1, 0.3, false}, {0.03, 0.03, false}} {
		// An earlier look took the loss for a fault. This one, with no calm to go by, would not.
		v, _ := viewOf(nil)
		v.odds, v.Symptom, v.Suspect = newOdds(0.001), loss, place{Kind: span, Near: hopAddr('a'), Far: hopAddr('b')}
		v.Dosed, v.Alarmed, v.p = true, c.alarmed, c.now
		if got := v.dosed(); got != c.stays {
			t.Errorf("loss that went from %v to %v is a fault: %v, want %v", c.alarmed, c.now, got, c.stays)
		}
	}
}
