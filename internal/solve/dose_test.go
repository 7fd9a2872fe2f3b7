package solve

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
)

// Loads are summed in this order, so it matters too.
func TestHiddenLanesAreListedOnceAndAsTheyAreMet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	addr := func() netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(random.IntN(6))}) }
	for range 500 {
		var gs laneMap
		for range 20 {
			if step := (seam.Step{Near: addr(), Far: addr(), Gap: uint8(random.IntN(4) / 3)}); gs.find(step) == 0 {
				gs.add(step)
			}
		}
		var suspects []*lane
		for l := range gs.all {
			if random.IntN(4) == 0 {
				suspects = append(suspects, l)
			}
		}
		want := slices.Clone(suspects)
		for _, l := range suspects {
			step := gs.stepOf(l)
			for _, o := range slices.Concat(slices.Collect(gs.from(step.Near).all), slices.Collect(gs.into(step.Far).all)) {
				if step.Gap > 0 || o.Step.Gap > 0 {
					want = including(want, o.lane)
				}
			}
		}
		if got := gs.withHidden(suspects); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
