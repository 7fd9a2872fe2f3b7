package incident

import (
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

func TestASlightShiftOfAllRoundTrips(t *testing.T) {
	const calm, back = 40, 100
	during := func(from, to, ms float64) func(float64) float64 {
		return func(s float64) float64 { return during(to, ms)(s, 0) - during(from, ms)(s, 0) }
	}
	for name, c := range map[string]struct {
		addedMs func(second float64) float64
		drain   bool
	}{
		"a longer parallel link":  {during(calm, back, 0.16), true},
		"a shorter parallel link": {during(calm, back, -0.2), true},
		"slow drift":              {func(s float64) float64 { return s / 300 }, false},
		"a queue that empties":    {during(10, calm, 0.3), false},
	} {
		for seed := range uint64(5) {
			b := newBench(seed, 0.1, 0, func(s float64, _ int) float64 { return during(0, calm, 0.1)(s) })
			b.first().Placed = false
			b.bend = func(s float64, _ int, n *seam.Count) {
				n.RTT += time.Duration((c.addedMs(s) + 0.2*b.random.Float64()) * float64(time.Millisecond))
			}
			if v := b.until(back - 1); v.Open() != c.drain {
				t.Errorf("%s, seed %d: it is %s %s", name, seed, v.State, v.ReasonCode)
			}
			b.mustClearBy(t, back+30)
		}
	}
}
