//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// A successor starts afresh at a second, from its verdicts as a release without records would have stored them.
type successor struct {
	*solve.Solver
	at     float64
	listed bool
	left   []verdict.Verdict
}

func (s *successor) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if cut.Now.Sub(lab.VirtualStart).Seconds() == s.at {
		s.Solver, cut.Afresh, cut.Inherited, cut.Suffix = solve.New(solve.Defaults()), true, slices.Clone(s.left), ".1"
		for i := range cut.Inherited {
			if cut.Inherited[i].Record = nil; !s.listed {
				cut.Inherited[i].Evidence = nil
			}
		}
	}
	verdicts, orders := s.Solver.Step(cut)
	s.left = verdicts
	return verdicts, orders
}

// inheritDeadFlows plays a day on which a link drops all of some flows, and returns when its inherited verdict was cleared, or 0.
// Agents restart as it is inherited.
func inheritDeadFlows(t *testing.T, later uint64, repair float64, listed bool) float64 {
	t.Helper()
	s := &successor{Solver: solve.New(solve.Defaults()), at: 80, listed: listed}
	run := lab.Virtual{Solver: func() engine.Solver { return s }, Restart: restartAt(s.at)}
	d := ending{links: plain, small: true, events: []object{lossy(55, repair, "m1-n1", 1, 0.3)}, to: repair + 50, later: later}.keep(t, run)
	id := d.find(79, naming("100.64.10.1"))
	if id == "" {
		t.Fatalf("the link was not named in time:%s", d.story)
	}
	return float64(max(0, slices.IndexFunc(d.seconds, func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
			if v.ID == id && v.Closed != nil {
				t.Errorf("it was closed as %s, and not cleared", v.ReasonCode)
			}
			return v.ID == id && !v.Open()
		})
	})))
}

func TestAnInheritedVerdictOnSomeDeadFlowsOutlastsARestartOfTheAgents(t *testing.T) {
	t.Parallel()
	const repair = 150
	if at := inheritDeadFlows(t, 0, repair, true); at < repair {
		t.Errorf(pooled.FalseAllClear+": cleared at %.0f s, and repaired at %d s", at, repair)
	}
}

// Flows that are not listed cannot be asked for, so new ones are tried.
func TestAnInheritedVerdictThatListsNoDeadFlowClearsOnlyWithItsRepair(t *testing.T) {
	t.Parallel()
	const repair = 120
	if at := inheritDeadFlows(t, 0, repair, false); at < repair {
		t.Errorf(pooled.FalseAllClear+": cleared at %.0f s, and repaired at %d s", at, repair)
	}
}

func TestALinkThatDropsSomeFlowsIsNotClearedAfterAgentsRestart(t *testing.T) {
	t.Parallel()
	d := ending{links: plain, small: true, events: []object{lossy(55, 0, "m1-n1", 1, 0.3)}, to: 120}.keep(t, lab.Virtual{Restart: restartAt(80)})
	check(t, d.wrongIf(d.ever(80, isCleared), "loss that lasts is cleared"))
}

// Agents that come back under other names are not asked for the dead flows, like those of a release that cannot pin them.
func TestALinkThatDropsSomeFlowsClearsOnlyWithItsRepairOnceThoseFlowsAreGone(t *testing.T) {
	t.Parallel()
	const repair = 140
	renamed := func(second float64, _ int, c *agent.Config) bool { c.Name += "-new"; return second == 80 }
	d := ending{links: plain, small: true, events: []object{lossy(55, repair, "m1-n1", 1, 0.3)}, to: repair + 60}.keep(t, lab.Virtual{Restart: renamed})
	check(t, d.wrongIf(slices.ContainsFunc(d.seconds[79:repair], noneOpen), "loss that lasts has no open verdict"))
	check(t, d.wrongIf(someOpen(d.seconds[repair+60]), "a verdict outlasts the repair"))
}
