package day

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"hopscope/internal/agent"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// Kind is what befalls Hopscope.
type Kind string

// The kinds of upset.
const (
	ClusterDown Kind = "cluster-down"
	AgentsAway  Kind = "agents-away"
	// FleetRestarts restarts all agents at once, and Rollout one after another.
	FleetRestarts Kind = "fleet-restarts"
	Rollout       Kind = "rollout"
	// FleetWiped restarts them all without their files.
	FleetWiped    Kind = "fleet-wiped"
	SolverCrashes Kind = "solver-crashes"
)

// Kinds lists them all.
var Kinds = []Kind{ClusterDown, AgentsAway, FleetRestarts, Rollout, FleetWiped, SolverCrashes}

// Upset is one of them, between two whole seconds.
type Upset struct {
	Kind       Kind
	FromS, ToS float64
}

func (u Upset) String() string { return fmt.Sprintf("%s %g-%g s", u.Kind, u.FromS, u.ToS) }

// drawUpsets draws none, one or two, in turn. They may come before the fault has a verdict, or span its repair.
func drawUpsets(random *rand.Rand, onsetS, repairS float64) (upsets []Upset) {
	between := func(low, high float64) float64 { return math.Round(low + (high-low)*random.Float64()) }
	earliestS := onsetS + 5
	for range []int{0, 1, 1, 1, 2}[random.IntN(5)] {
		u := Upset{Kind: Kinds[random.IntN(len(Kinds))], FromS: between(earliestS, max(earliestS, repairS))}
		switch u.ToS = u.FromS + 1; u.Kind {
		case ClusterDown, AgentsAway:
			u.ToS = u.FromS + between(10, 120)
		case Rollout:
			u.ToS = u.FromS + between(10, 40)
		case SolverCrashes:
			// So long a run of crashes makes the engine give up the solver's memory.
			u.ToS = u.FromS + 3
		}
		upsets, earliestS = append(upsets, u), u.ToS+30
	}
	return upsets
}

// upset makes a run suffer the upsets, and returns the times in which it can see nothing.
func upset(run *lab.Virtual, upsets []Upset, tune func(*solve.Solver)) (outages []score.Outage) {
	during := func(kind Kind) func(float64) bool {
		return func(s float64) bool {
			return slices.ContainsFunc(upsets, func(u Upset) bool { return u.Kind == kind && u.FromS <= s && s <= u.ToS })
		}
	}
	run.Down, run.Paused = during(ClusterDown), during(AgentsAway)
	agents := len(run.Scenario.Agents())
	run.Restart = func(s float64, i int, _ *agent.Config) bool {
		return slices.ContainsFunc(upsets, func(u Upset) bool {
			turn := math.Floor((u.ToS - u.FromS) * float64(i) / float64(agents))
			return (u.Kind == FleetRestarts || u.Kind == FleetWiped || u.Kind == Rollout) && s == u.FromS+turn
		})
	}
	run.KeepsFlows = func(s float64, _ int) bool { return !during(FleetWiped)(s) }
	run.Solver = func() engine.Solver {
		s := solve.New(solve.Defaults())
		if tune != nil {
			tune(s)
		}
		return fragile{s, during(SolverCrashes)}
	}
	run.Survives = func(crash error) bool { return strings.Contains(crash.Error(), planned) }
	for _, u := range upsets {
		if u.Kind == ClusterDown || u.Kind == AgentsAway || u.Kind == SolverCrashes {
			outages = append(outages, score.Outage{FromS: u.FromS, ToS: u.ToS})
		}
	}
	return outages
}

const planned = "the day makes the solver crash"

// fragile is a solver that panics at certain seconds.
type fragile struct {
	*solve.Solver
	crashes func(second float64) bool
}

func (f fragile) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if f.crashes(second(cut.Now)) {
		panic(planned)
	}
	return f.Solver.Step(cut)
}
