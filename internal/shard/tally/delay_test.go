package tally

import (
	"math"
	"math/rand/v2"
	"testing"
)

// lastSlow gives a flow one reply a second for an hour, and returns the last second in which one was slow, or 0.
func lastSlow(detour float32, added func(at Second) float32) (last Second) {
	var d Delay
	random := rand.New(rand.NewPCG(1, 2))
	for at := range Second(3600) {
		if d.observe(30+random.Float32()+added(at), at, detour) && d.Run >= SteadyRun {
			last = at
		}
	}
	return last
}

func step(ms float32) func(Second) float32 {
	return func(at Second) float32 { return ms * float32(min(at/100, 1)) }
}

func TestOnlyADetourBecomesNormal(t *testing.T) {
	const slight, rerouted, held, never, lasts = 20, math.MaxFloat32, 0, 0, 3599
	creep := func(every float32) func(Second) float32 {
		return func(at Second) float32 { return min(60, float32(at)/every) }
	}
	for _, c := range []struct {
		name   string
		detour float32
		added  func(Second) float32
		last   Second
	}{
		{"a slight step", slight, step(10), 200},
		{"a slight step that a verdict rests on", held, step(10), lasts},
		{"a large step", slight, step(60), lasts},
		{"a large step after routes changed", rerouted, step(60), 200},
		{"slight steps that add up", slight, func(at Second) float32 { return 9 * float32(min(at/300, 6)) }, lasts},
		{"1 ms every 2 s", slight, creep(2), lasts},
		{"1 ms every 30 s", slight, creep(30), lasts},
		{"a wander of 3 ms each way", slight, func(at Second) float32 { return 3 * float32(math.Sin(float64(at)/200)) }, never},
	} {
		if got := lastSlow(c.detour, c.added); got != c.last {
			t.Errorf("%s was last slow at second %d, want %d", c.name, got, c.last)
		}
	}
}
