//go:build long

package accuracy

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// An amnesiac is a solver that loses all its memory at some cuts, and is given only its last verdicts as the log holds them.
type amnesiac struct {
	*solve.Solver
	t    *testing.T
	due  func(second float64) bool
	last []verdict.Verdict
	lost int
}

func (a *amnesiac) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if a.due(cut.Now.Sub(lab.VirtualStart).Seconds()) {
		text, err := json.Marshal(a.last)
		check(a.t, err)
		check(a.t, json.Unmarshal(text, &cut.Inherited))
		a.Solver, a.lost, cut.Afresh = solve.New(solve.Defaults()), a.lost+1, true
	}
	cut.Suffix = fmt.Sprint(".", a.lost)
	verdicts, orders := a.Solver.Step(cut)
	for _, was := range a.last {
		same := func(v verdict.Verdict) bool { return v.ID == was.ID && v.Open() && v.Since == was.Since }
		if cut.Afresh && was.Open() && !slices.ContainsFunc(verdicts, same) {
			a.t.Errorf(pooled.Broken+": %s did not outlast the cut at %v", was.ID, cut.Now.Sub(lab.VirtualStart))
		}
	}
	a.last = verdicts
	return verdicts, orders
}

// The solver forgets all else at random cuts, from the fault's first verdict until after its repair. One id must last, and end with the fault.
func TestARecordIsAllThatAVerdictNeeds(t *testing.T) {
	t.Parallel()
	const repair = 130
	for name, events := range map[string][]object{
		"light loss":          {lossy(40, repair, "m1-n1", 0.03, 0)},
		"a dead link":         {lossy(40, repair, "m1-n1", 1, 0)},
		"some dead flows":     {lossy(40, repair, "m1-n1", 1, 0.3)},
		"loss with no place":  {lossy(40, repair, "z-e1", 0.1, 0)},
		"delay":               {delayed("m1-n1", 30)},
		"delay with no place": {delayed("z-e1", 30)},
		"flaps":               flaps(repair),
		"a drain":             {lossy(40, repair, "m1-n1", 0.1, 0), costed(70, 110, "m1-n1", 9, 9)},
	} {
		for day := range *days / 2 {
			t.Run(fmt.Sprint(name, " ", day), func(t *testing.T) {
				t.Parallel()
				events := slices.Clone(events)
				if events[0] = maps.Clone(events[0]); events[0]["until_s"] == nil {
					events[0]["until_s"] = repair
				}
				random := rand.New(rand.NewPCG(*firstDay+day, uint64(len(name))))
				a := &amnesiac{Solver: solve.New(solve.Defaults()), t: t}
				a.due = func(second float64) bool { return len(a.last) > 0 && second < repair+5 && random.IntN(80) == 0 }
				d := ending{links: plain, small: true, events: events, to: repair + 60, later: day}.keep(t, lab.Virtual{Solver: func() engine.Solver { return a }})
				first := slices.IndexFunc(d.seconds, func(vs []verdict.Verdict) bool { return len(vs) > 0 })
				if first < 0 || a.lost == 0 {
					t.Fatalf("no verdict, or no loss of memory:%s", d.story)
				}
				id := d.seconds[first][0].ID
				for second := first; second <= repair-2; second++ {
					other := func(v verdict.Verdict) bool { return v.ID != id && v.Symptom == d.seconds[first][0].Symptom }
					check(t, d.wrongIf(d.find(second, stillOpen(id)) == "" || d.find(second, other) != "", fmt.Sprintf("at %d s it is not the one open verdict", second)))
				}
				check(t, d.wrongIf(someOpen(d.seconds[repair+60]), "a verdict outlasts the repair"))
			})
		}
	}
}
