//go:build long

// Package accuracy runs every class of fault. Its floors guard what has been
// reached so far, which docs/accuracy.md sets against the goals.
package accuracy

import (
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"sync"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/score"
)

const (
	leastNamed = 0.68
	// Recordings fall short of leastNamed, since they seldom prove the way out. They reach 52%.
	leastNamedInRecordings = 0.48
	// The closed loop reaches about 63%, and each throw of the dice moves that by a few faults. It is to reach this on most.
	leastNamedInLoop = 0.60
)

// A benchmark makes each of its runs when that is first asked for, so one run can be played again without the rest.
type benchmark struct {
	names []string
	runs  []func() (*bench.Result, error)
}

func newBenchmark(t *testing.T, cfg bench.Config) (b benchmark) {
	cfg.Families, cfg.Seed = gen.FamilyNames(), 1
	count := len(cfg.Classes) * cfg.Runs
	for n := range count {
		one := cfg
		one.Share = fleet.Share{Part: n + 1, Parts: count}
		b.names = append(b.names, fmt.Sprint(cfg.Classes[n%len(cfg.Classes)].Name, "-", n/len(cfg.Classes)))
		b.runs = append(b.runs, sync.OnceValues(func() (*bench.Result, error) {
			results, err := bench.Run(t.Context(), one, func(*bench.Result) {})
			if err != nil {
				return nil, err
			}
			return results[0], nil
		}))
	}
	return b
}

func (b benchmark) results(t *testing.T) []*bench.Result {
	t.Helper()
	results, errs := make([]*bench.Result, len(b.runs)), make([]error, len(b.runs))
	parallel.Each(runtime.GOMAXPROCS(0), len(b.runs), func(_, i int) { results[i], errs[i] = b.runs[i]() })
	check(t, errors.Join(errs...))
	return results
}

func (b benchmark) summary(t *testing.T) score.Summary {
	t.Helper()
	var all score.Report
	for _, r := range b.results(t) {
		all.Add(r.Report)
	}
	s := all.Summary()
	t.Logf("%d of %d faults named", s.InTime, s.Faults)
	return s
}

// blameless makes a case of each run, which allows no false blame.
func (b benchmark) blameless(t *testing.T) {
	for i, name := range b.names {
		t.Run(name, func(t *testing.T) {
			r, err := b.runs[i]()
			check(t, err)
			if r.Report.Summary().FalseBlame > 0 {
				t.Errorf("%s\n%v", r.Replay, matching(falseBlame, r.Problems()))
			}
		})
	}
}

var falseBlame = regexp.MustCompile(pooled.FalseBlame)

func underFloor(s score.Summary, share float64) error {
	if float64(s.InTime) < share*float64(s.Faults) {
		return fmt.Errorf("%d of %d faults named, want %.0f%%", s.InTime, s.Faults, 100*share)
	}
	return nil
}

func TestClosedLoop(t *testing.T) {
	b := newBenchmark(t, bench.Config{Classes: gen.Classes, Runs: 2, Size: "tiny", Loop: true})
	t.Run("as many as were reached", func(t *testing.T) { check(t, underFloor(b.summary(t), leastNamedInLoop)) })
	t.Run("the floor", func(t *testing.T) {
		knownbug.MayShow(t, `\d+ of \d+ faults named`, underFloor(b.summary(t), leastNamed))
	})
	b.blameless(t)
}

func TestEvenRecordings(t *testing.T) {
	b := newBenchmark(t, bench.Config{Classes: gen.Classes, Runs: 2, Size: "small", LinkRate: 60, Peers: peers.Tuned})
	t.Run("as many as were reached", func(t *testing.T) {
		check(t, errors.Join(underFloor(b.summary(t), leastNamedInRecordings), behind(b.results(t), 1.3)))
	})
	t.Run("the floor", func(t *testing.T) {
		knownbug.Shows(t, `\d+ of \d+ faults named`, underFloor(b.summary(t), leastNamed))
	})
	t.Run("half the errors of any peer", func(t *testing.T) { knownbug.Shows(t, `\d+ errors against`, behind(b.results(t), 2)) })
	b.blameless(t)
}

// behind returns the peers that make fewer than so many times our errors. As in the bench's table, false blame counts once a run.
func behind(results []*bench.Result, times float64) (err error) {
	wrong := func(s score.Summary) int { return s.Faults - s.InTime + min(s.FalseBlame, 1) }
	for i, peer := range peers.Tuned {
		ours, theirs := 0, 0
		for _, r := range results {
			ours, theirs = ours+wrong(r.Report.Summary()), theirs+wrong(r.Peers[i])
		}
		if times*float64(ours) > float64(theirs) {
			err = errors.Join(err, fmt.Errorf("%d errors against %s's %d", ours, peer.Name, theirs))
		}
	}
	return err
}
