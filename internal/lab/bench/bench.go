// Package bench runs fault classes on fresh networks, and reports how the engine
// and the published methods fare.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/shadow"
	"hopscope/internal/solve"
)

// Config says what to run.
type Config struct {
	Classes []gen.Class
	// Runs of each class take the families in turn.
	Families []string
	Runs     int
	Size     string
	Quirks   gen.Quirks
	// Seed is that of the first run. The rest count up from it.
	Seed uint64
	// Loop runs agents under the planner's control. Otherwise the engine reads
	// an even recording with LinkRate probes a second across the faulty link.
	Loop     bool
	LinkRate float64
	// Analyze passes the recording through a file and analyze, as a user would.
	Analyze bool
	// Why finds the cause of each miss, and the seconds of each stage. Without lists rules of the solver to switch off. Both need Loop.
	Why     bool
	Without []solve.Rule
	// Gate runs the gate on fresh probes in the solver's shadow, and needs Loop. It shows which false and true claims that would hold back.
	// It is off since its probes deal the luck again, and cost the solver some of its own. Turn it on to judge a change to the gate,
	// or a rule that the gate may replace. See journal/a-gate-in-shadow.md.
	Gate bool
	// Schedule, if it has faults, is each run of the class Staggered.
	Schedule gen.Schedule
	// Peers read the same recordings.
	Peers []peers.Peer
	// Share is the part of the runs to do here. The zero value is all of them.
	Share fleet.Share
	// Jobs runs go at a time, each on Cores cores, or one.
	Jobs, Cores int
	// SaveDir, if set, gets the scenario and history of each run that has a problem.
	SaveDir string
}

// Staggered is a long run of plain faults, of which many are open at once.
var Staggered = gen.Class{Name: "plain-staggered", Goal: 0.99}

// Result is what came of one run.
type Result struct {
	// This was run N of Job, counting from 0.
	Job    *Job         `json:"job"`
	N      int          `json:"n"`
	Class  gen.Class    `json:"class"`
	Family string       `json:"family"`
	Seed   uint64       `json:"seed"`
	Report score.Report `json:"report"`
	// Contradictions are what the recount found against named verdicts.
	Contradictions []string `json:"contradictions,omitempty"`
	// Why, if it was asked for, has an entry for each fault.
	Why []Why `json:"why,omitempty"`
	// Rulings are the gate's, if it was asked for.
	Rulings []shadow.Ruling `json:"rulings,omitempty"`
	// Storm is set for a class of storm that was run with agents.
	Storm *score.Storm `json:"storm,omitempty"`
	// Peers holds a summary for each of the job's.
	Peers []score.Summary `json:"peers,omitempty"`
	// Replay is a command that repeats the run.
	Replay string `json:"replay"`
}

// Problems returns a line for everything in the run that was not right.
func (r *Result) Problems() []string {
	report := r.Report
	report.Faults = slices.Clone(report.Faults)
	for i, why := range r.Why {
		report.Faults[i].Why = why.Cause + "; " + report.Faults[i].Why
	}
	lines := report.Problems()
	for _, why := range r.Contradictions {
		lines = append(lines, "CONTRADICTED "+why)
	}
	return append(lines, r.gateProblems()...)
}

// Run runs every class, and calls done, one call at a time, as each run ends.
// If it is interrupted it returns the results so far along with the error.
func Run(ctx context.Context, cfg Config, done func(*Result)) ([]*Result, error) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, cfg.Jobs))
	var mu sync.Mutex
	var results []*Result
	job := cfg.Job()
	for n, end := cfg.Share.Of(job.Runs); n < end && groupCtx.Err() == nil; n++ {
		group.Go(func() error {
			result, err := cfg.runNth(groupCtx, n)
			if err == nil {
				result.Job, result.N = job, n
				mu.Lock()
				defer mu.Unlock()
				results = append(results, result)
				done(result)
			}
			return err
		})
	}
	err := group.Wait()
	return results, cmp.Or(context.Cause(ctx), err)
}

// runNth moves on to other families and seeds until a network fits the class.
func (cfg *Config) runNth(ctx context.Context, n int) (*Result, error) {
	const tries, seedStride = 40, 1_000_003
	class, turn := cfg.Classes[n%len(cfg.Classes)], n/len(cfg.Classes)+n%len(cfg.Classes)
	for try := range tries {
		result := &Result{Class: class, Family: cfg.Families[(turn+try)%len(cfg.Families)], Seed: cfg.Seed + uint64(n+try*seedStride)}
		result.Replay = cfg.replay(result)
		switch err := cfg.run(ctx, result); {
		case err == nil:
			return result, nil
		case !errors.Is(err, gen.ErrNoFit):
			return nil, fmt.Errorf("%s: %w", result.Replay, err)
		}
	}
	return nil, fmt.Errorf("none of %d networks of families %v has a place for class %s", tries, cfg.Families, class.Name)
}

func (cfg *Config) replay(r *Result) string {
	alone := *cfg
	alone.Classes, alone.Families, alone.Runs, alone.Seed, alone.Peers = []gen.Class{r.Class}, []string{r.Family}, 1, r.Seed, nil
	return alone.Job().Command
}
