//go:build long

package planning

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
)

func TestAColdFleetKeepsBelowARoutersLimit(t *testing.T) {
	t.Parallel()
	sc := funnel(12, 48, 600)
	sc.DurationS = 5
	wire := newWire(sc, targetTTL)
	if _, err := (lab.Virtual{Scenario: sc, Cores: 1, Sent: wire.count}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	var most int32
	for second := range int(sc.DurationS) {
		most = max(most, wire.byTTL[second][limitedTTL].Load())
	}
	var wrong error
	if most > routerLimit {
		wrong = fmt.Errorf("a router that answers %d probes a second was offered %d", routerLimit, most)
	}
	knownbug.Shows(t, `a router that answers 100 probes a second was offered`, wrong)
}
