//go:build long

package accuracy

import (
	"runtime"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
)

// TestTrialsOnRealisticNetworks has fixed seeds. Any change to the solver deals the luck again, so its floors leave room for that.
func TestTrialsOnRealisticNetworks(t *testing.T) {
	const runs, floor, leastNamed = 24, 16, 14
	class, err := gen.ClassNamed("plain-one")
	if err != nil {
		t.Fatal(err)
	}
	var all score.Report
	falseRuns := 0
	_, err = bench.Run(t.Context(), bench.Config{
		Classes: []gen.Class{class}, Runs: runs, Families: gen.FamilyNames(), Seed: 1, Size: "tiny", Quirks: gen.Realistic, Loop: true, Jobs: runtime.GOMAXPROCS(0),
	}, func(r *bench.Result) {
		if all.Add(r.Report); r.Report.Summary().FalseBlame > 0 {
			falseRuns++
			t.Logf("%s\n%s", r.Replay, strings.Join(r.Problems(), "\n"))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	named := all.Summary().InTime
	if t.Logf("%d of %d faults named, with false blame in %d runs", named, runs, falseRuns); named < leastNamed || falseRuns > 0 {
		t.Errorf("want at least %d, and no false blame", leastNamed)
	}
	t.Run("the floor", func(t *testing.T) {
		knownbug.MayShow(t, `1[45] of 24 faults named`, underFloor(all.Summary(), (floor-0.5)/runs))
	})
}
