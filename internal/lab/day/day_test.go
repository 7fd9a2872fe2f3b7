package day

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/solve"
)

func TestDaysAreValidAndRepeatable(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		d, err := New(seed, "tiny", gen.Realistic)
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := New(seed, "tiny", gen.Realistic); !reflect.DeepEqual(d, again) {
			t.Errorf("day %d is first %v, and then %v", seed, d, again)
		}
		if d.Scenario.DurationS <= d.RepairS+60 || slices.ContainsFunc(d.Upsets, func(u Upset) bool { return u.FromS < d.OnsetS || u.ToS+60 >= d.Scenario.DurationS }) {
			t.Errorf("%v leaves no time to see a stuck verdict in %g s", d, d.Scenario.DurationS)
		}
	}
}

func TestACrashCostsTheSolverItsMemory(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("../ceiling/testdata/network.yaml")
	if err != nil {
		t.Fatal(err)
	}
	sc.DurationS, sc.Events = 40, nil
	solvers := 0
	d := Day{Scenario: sc, Upsets: []Upset{{SolverCrashes, 5, 8}}}
	if r, err := d.Run(t.Context(), func(*solve.Solver) { solvers++ }); err != nil || r.Crash != "" || solvers != 2 {
		t.Errorf("%d solvers were made, with error %v and %+v", solvers, err, r)
	}
	r, _ := d.Run(t.Context(), func(*solve.Solver) { panic("unplanned") })
	if failures := r.Failures(); len(failures) != 1 || !strings.HasPrefix(failures[0], "CRASH unplanned") {
		t.Errorf("a panic of its own gives %q", failures)
	}
}
