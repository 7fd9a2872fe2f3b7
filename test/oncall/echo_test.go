//go:build long

package oncall_test

import (
	"fmt"
	"testing"
)

// On these seeds a trial of the echo moves on to an uplink, and reckons it at over a third of the faults' traffic.
func TestAnEchoThatIsReckonedHighDoesNotPage(t *testing.T) {
	t.Parallel()
	for seed, atS := range map[uint64]float64{47: 70.7, 241: 70.1} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := threeTransits(130, linkLoss(atS, "atl0", "a-lon", 0.2), linkLoss(atS, "c-fra~c-x2", "c-fra", 0.2))
			if sc.Seed = seed; len(watch(t, sc).pages) != 2 {
				t.Error("want two pages")
			}
		})
	}
}
