//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/base/knownbug"
)

// diesUnder is a day on which a target dies for good while a link on the way to it is down.
func diesUnder(link string, repair float64, later uint64) ending {
	dies := object{"at_s": 80, "kind": "target_loss", "prefix": "10.1.13.0/24", "loss": 1}
	e := ending{links: plain, events: []object{lossy(40, repair, link, 1, 0), dies}, from: 200, to: 210, want: someOpen, later: later}
	if link == "m-n" {
		e.links, e.from, e.to = uplinks+"a-z z-e0 z-e2 z-e3 z-m m-n n-e1", 250, 260
	}
	return e
}

func TestATargetThatDiedUnderAnOutageIsShownAfterIt(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]ending{
		"its flows rang a wider alarm":      diesUnder("z-e1", 120, 13),
		"the outage's own trial ends at it": diesUnder("z-e1", 120, 6),
		"other flows rang the alarm":        diesUnder("m-n", 190, 7),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, e.run(t))
		})
	}
}

func TestATargetThatDiedUnderALongOutageIsFoundAsItsVerdictEnds(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `at 2(5\d|60) s the verdicts are not as wanted.* cleared loss`, diesUnder("m-n", 190, 15).run(t))
}
