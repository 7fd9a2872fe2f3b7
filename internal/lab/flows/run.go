package flows

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const (
	cutEvery = 250 * time.Millisecond
	// An agent reports every batchEvery, on the probes that are at least reportAfter old.
	batchEvery, reportAfter = 500 * time.Millisecond, 500 * time.Millisecond
	// obeyAfter is the least time from an order to its first count.
	obeyAfter = time.Second
)

// Run is one run in a world.
type Run struct {
	Solver seam.Solver
	// Events come on top of the scenario's. They cannot change routes.
	Events []scenario.Event
	// Seconds is how long to run, or 0 for the scenario's duration.
	Seconds float64
	// Noiseless feeds the solver expected counts, in whole probes.
	Noiseless bool
	// Seed varies the noise and the draws.
	Seed uint64
	// Watch, if set, sees each step of the solver. False ends the run.
	Watch func(cut *seam.Cut, verdicts []verdict.Verdict, orders *seam.Orders) bool
	// Changed, if set, gets each line of the history. False ends the run.
	Changed func(verdict.Line) bool
}

// Result is what a run saw and cost.
type Result struct {
	History verdict.History
	Seconds float64
	Flows   int
	// Probes counts all but those of traces. Extra are those that trials added.
	Probes, Extra uint64
	MostTrials    int
	// InSolver and InModel are wall-clock times.
	InSolver, InModel time.Duration
}

func (r *Result) String() string {
	return fmt.Sprintf("%d flows, %.0f probes/s of which %.0f for trials, at most %d trials at once; %g s took %.2f s in the solver and %.2f s in the model",
		r.Flows, float64(r.Probes)/r.Seconds, float64(r.Extra)/r.Seconds, r.MostTrials, r.Seconds, r.InSolver.Seconds(), r.InModel.Seconds())
}

type run struct {
	*World
	Run
	limits
	weather weather
	shards  []*shard
	agents  []budget
	globals *seam.Globals
	// learnt is set while the globals lack a limit.
	learnt    bool
	ranking   []seam.TrialID
	policed   string
	unpoliced map[*flow]float32

	// The cut at now counts the probes sent up to sentAt, by the agents of its phase.
	now, sentAt clock.Time
	phase       int32
	// routedAt is the time of the routes in use.
	routedAt     clock.Time
	rehashed     []int32
	turnedToward [][]int32
	extraProbes  float64
}

// budget is how an agent's rate is spent.
type budget struct {
	// slowed is the share of its steady probes that it has room for.
	slowed, first, extra float32
	// traces is the questions that it may still ask in this batch.
	traces float32
}

// Run plays the scenario from second 0.
func (w *World) Run(ctx context.Context, config Run) (*Result, error) {
	if i := slices.IndexFunc(config.Events, func(e scenario.Event) bool { return reroutes(&e) }); i >= 0 {
		return nil, fmt.Errorf("a %s event must be in the world's scenario", config.Events[i].Kind)
	}
	began, result := time.Now(), &Result{}
	r := w.newRun(config)
	var answer verdict.Answer
	end := Start.Add(scenario.Seconds(cmp.Or(config.Seconds, w.Scenario.DurationS)))
	for goOn := true; goOn && r.now < end; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		cut := r.cut()
		asked := time.Now()
		verdicts, orders := r.Solver.Step(cut)
		result.InSolver += time.Since(asked)
		r.obey(&orders)

		result.Seconds, result.MostTrials, result.Probes = r.now.Sub(Start).Seconds(), max(result.MostTrials, len(orders.Trials)), 0
		for _, s := range r.shards {
			result.Probes += s.probes
		}
		answer = verdict.Answer{Watermark: r.now, ResultsCounted: result.Probes, Verdicts: verdicts}
		goOn = r.Watch == nil || r.Watch(cut, verdicts, &orders)
		if h := &result.History; h.Observe(answer, result.Seconds) && r.Changed != nil {
			goOn = r.Changed(h.Lines[len(h.Lines)-1]) && goOn
		}
	}
	for s := range w.shards {
		result.Flows += len(w.shards[s].flows)
	}
	result.History.End(answer, result.Seconds, &result.Probes)
	result.Extra, result.InModel = uint64(r.extraProbes), time.Since(began)-result.InSolver
	return result, nil
}

func (w *World) newRun(config Run) *run {
	r := &run{World: w, Run: config, agents: make([]budget, len(w.agents)), unpoliced: map[*flow]float32{}, now: Start, sentAt: Start, routedAt: Start}
	r.newWeather(slices.Concat(w.Scenario.Events, config.Events))
	r.newLimits()
	for number := range w.shards {
		t := w.newTracer(uint64(number))
		t.weather = &r.weather
		t.random = rand.New(rand.NewPCG(w.Scenario.Seed^config.Seed<<20, uint64(1000+number)))
		r.shards = append(r.shards, &shard{tracer: t, run: r, number: number, layout: &w.shards[number]})
	}
	r.each((*shard).begin)
	r.loadPolicers()
	r.newGlobals()
	return r
}

func (r *run) each(do func(*shard)) {
	parallel.Each(r.options.Cores, len(r.shards), func(_, i int) { do(r.shards[i]) })
}

// cut moves on to the next cut, and gathers the shards' reports.
func (r *run) cut() *seam.Cut {
	r.now, r.phase = r.now.Add(cutEvery), 1-r.phase
	r.sentAt = max(Start, r.now.Add(-reportAfter))
	if changed, rerouted := r.turn(); changed {
		if rerouted {
			r.findTurns(r.routedAt)
		}
		r.each(func(s *shard) { s.weather(rerouted) })
		if rerouted {
			r.loadPolicers()
		}
	}
	if r.phase == 1 {
		r.grant()
	}
	if r.learnt && r.now.Sub(Start)%(2*time.Second) == 0 {
		r.newGlobals()
	}
	cut := &seam.Cut{Now: r.now, Reports: make([]seam.Report, len(r.shards)), Globals: r.globals}
	r.each(func(s *shard) { cut.Reports[s.number] = s.report() })
	return cut
}

func (r *run) obey(orders *seam.Orders) {
	if len(orders.Trials)+len(r.ranking) > 0 {
		r.ranking = r.ranking[:0]
		for i := range orders.Trials {
			r.ranking = append(r.ranking, orders.Trials[i].Trial)
		}
		r.each(func(s *shard) { s.obey(orders.Trials) })
	}
	r.police(orders.Policed)
}
