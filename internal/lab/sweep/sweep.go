// Package sweep tries every fault of a network in turn, and lists the wrong claims and the misses.
package sweep

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/ceiling"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// Config says what to try.
type Config struct {
	// Network makes each of Networks. Their faults are dropped, and their other events stay.
	Network  func(n int) (*scenario.Scenario, error)
	Networks int
	// Where lists any of links, routers and ends. Kind is a key of kinds.
	Where []string
	Kind  string
	Pairs bool
	// Sample, if set, is the most cases to draw for each network. Only names the one case to run.
	Sample int
	Only   string
	// WarmS is the calm before the fault. A case ends AfterS after the last change in its verdicts once one is named.
	WarmS, AfterS float64

	// Solver is as in engine.Config.
	Solver func() engine.Solver
	// Changed, if set, gets each line of each history.
	Changed func(verdict.Line) bool
	Jobs    int
}

// Result is what came of one case.
type Result struct {
	// It was the Index of its Network's cases.
	Network, Index int
	Case           string
	// Scenario holds the case's faults, and ends when its run did.
	Scenario *scenario.Scenario
	Report   score.Report
	// Crash is set if the solver panicked.
	Crash string
}

// Problems has a line for each wrong claim, and for each miss that the ceiling does not excuse.
func (r *Result) Problems() []string {
	if r.Crash != "" {
		return []string{"CRASH " + r.Crash}
	}
	report := r.Report
	report.Faults = slices.DeleteFunc(slices.Clone(report.Faults), func(f score.Fault) bool { return !f.Ceiling.Nameable })
	return report.Problems()
}

// network is what the cases of one network share.
type network struct {
	fleet   *ceiling.Fleet
	ceiling *ceiling.Ceiling
	mu      sync.Mutex
	judge   *score.Judge
}

func (cfg *Config) prepare(sc *scenario.Scenario) *network {
	calm := *sc
	calm.Events = slices.DeleteFunc(slices.Clone(sc.Events), func(e scenario.Event) bool { return survey.IsFault(&e) })
	fleet := ceiling.NewFleet(&calm, 1)
	return &network{fleet: fleet, ceiling: ceiling.New(fleet, cfg.WarmS), judge: score.NewJudge(&calm)}
}

// Run runs every case, and calls done, one call at a time, as each ends.
func Run(ctx context.Context, cfg Config, done func(*Result)) error {
	var mu sync.Mutex
	// Networks are made side by side, a few ahead of their cases.
	cases, ctx := errgroup.WithContext(ctx)
	cases.SetLimit(max(1, cfg.Jobs))
	var makers errgroup.Group
	makers.SetLimit(max(1, cfg.Jobs/2))
	for i := 0; i < cfg.Networks && ctx.Err() == nil; i++ {
		makers.Go(func() error {
			sc, err := cfg.Network(i)
			if err != nil {
				return err
			}
			n := cfg.prepare(sc)
			list, err := cfg.cases(n)
			for j := 0; j < len(list) && ctx.Err() == nil; j++ {
				cases.Go(func() error {
					result, err := cfg.try(ctx, n, list[j].faults(cfg.Kind, cfg.WarmS))
					if err == nil {
						result.Network, result.Index, result.Case = i, j, list[j].name
						mu.Lock()
						defer mu.Unlock()
						done(result)
					}
					return err
				})
			}
			return err
		})
	}
	made := makers.Wait()
	interrupted := context.Cause(ctx)
	return cmp.Or(made, cases.Wait(), interrupted)
}

func (cfg *Config) try(ctx context.Context, n *network, faults []scenario.Event) (result *Result, err error) {
	sc := *n.fleet.Scenario
	sc.Events, sc.DurationS = slices.Concat(sc.Events, faults), cfg.WarmS+score.DeadlineS
	result = &Result{Scenario: &sc}
	defer func() {
		if cause := recover(); cause != nil {
			result.Crash, err = fmt.Sprintf("%v\n%s", cause, debug.Stack()), nil
		}
	}()
	history, err := cfg.play(ctx, &sc)
	if err != nil {
		return nil, err
	}
	sc.DurationS = history[len(history)-1].AtS

	n.mu.Lock()
	defer n.mu.Unlock()
	n.judge.Restage(&sc)
	result.Report = n.judge.Score(history)
	for i := range result.Report.Faults {
		f := &result.Report.Faults[i]
		f.Ceiling = n.ceiling.Of(&f.Event, n.judge)
	}
	return result, nil
}

func (cfg *Config) play(ctx context.Context, sc *scenario.Scenario) ([]verdict.Line, error) {
	endS := sc.DurationS
	changed := func(line verdict.Line) bool {
		named := 0
		for i := range line.Verdicts {
			if line.Verdicts[i].State == verdict.Named {
				named++
			}
		}
		if endS = sc.DurationS; line.AtS > cfg.WarmS && (named > 1 || named == 1 && !cfg.Pairs) {
			endS = line.AtS + cfg.AfterS
		}
		return cfg.Changed == nil || cfg.Changed(line)
	}
	result, err := lab.Virtual{Scenario: sc, Cores: 1, Solver: cfg.Solver, Changed: changed, Until: &endS}.Run(ctx)
	if err != nil {
		return nil, err
	}
	return result.History.Lines, nil
}
