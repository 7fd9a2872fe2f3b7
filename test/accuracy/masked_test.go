//go:build long

package accuracy

import "testing"

func TestATargetThatDiedUnderAnOutageIsShownAfterIt(t *testing.T) {
	t.Parallel()
	dies := object{"at_s": 80, "kind": "target_loss", "prefix": "10.1.13.0/24", "loss": 1}
	for name, later := range map[string]uint64{"its flows rang a wider alarm": 13, "the outage's own trial ends at it": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, ending{links: plain, events: []object{lossy(40, 120, "z-e1", 1, 0), dies}, from: 200, to: 210, want: someOpen, later: later}.run(t))
		})
	}
}
