//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/gen"
)

// TestTrialsOnRealisticNetworks has fixed seeds. Any change to the solver deals the luck again, so its floors leave room for that.
func TestTrialsOnRealisticNetworks(t *testing.T) {
	const runs, floor, leastNamed = 24, 16, 14
	class, err := gen.ClassNamed("plain-one")
	if err != nil {
		t.Fatal(err)
	}
	b := newBenchmark(t, bench.Config{Classes: []gen.Class{class}, Runs: runs, Size: "tiny", Quirks: gen.Realistic, Loop: true})
	t.Run("as many as were reached", func(t *testing.T) { check(t, underFloor(b.summary(t), (leastNamed-0.5)/runs)) })
	t.Run("the floor", func(t *testing.T) {
		knownbug.MayShow(t, `\d+ of 24 faults named`, underFloor(b.summary(t), (floor-0.5)/runs))
	})
	b.blameless(t)
}
