//go:build long

// Package accuracy runs every class of fault. Its floors guard what has been
// reached so far, which docs/accuracy.md sets against the goals.
package accuracy

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
	"hopscope/internal/lab/score"
)

const (
	leastNamed = 0.68
	// Recordings fall short of leastNamed, since they seldom prove the way out. They reach 52%.
	leastNamedInRecordings = 0.48
	// The closed loop reaches leastNamed with no fault to spare. Any change to the solver moves that by a few faults.
	leastNamedInLoop = 0.64
)

// run runs each class twice, and allows no false blame.
func run(t *testing.T, cfg bench.Config) ([]*bench.Result, score.Summary) {
	t.Helper()
	cfg.Classes, cfg.Runs, cfg.Families, cfg.Seed, cfg.Jobs = gen.Classes, 2, gen.FamilyNames(), 1, runtime.GOMAXPROCS(0)
	var all score.Report
	results, err := bench.Run(t.Context(), cfg, func(r *bench.Result) {
		all.Add(r.Report)
		if r.Report.Summary().FalseBlame > 0 {
			t.Errorf("%s\n%s", r.Replay, strings.Join(r.Problems(), "\n"))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + bench.Tables(results))
	return results, all.Summary()
}

func underFloor(s score.Summary, share float64) error {
	if float64(s.InTime) < share*float64(s.Faults) {
		return fmt.Errorf("%d of %d faults named, want %.0f%%", s.InTime, s.Faults, 100*share)
	}
	return nil
}

func TestClosedLoop(t *testing.T) {
	_, all := run(t, bench.Config{Size: "tiny", Loop: true})
	t.Run("as many as were reached", func(t *testing.T) { check(t, underFloor(all, leastNamedInLoop)) })
	t.Run("the floor", func(t *testing.T) { knownbug.MayShow(t, `\d+ of \d+ faults named`, underFloor(all, leastNamed)) })
}

func TestEvenRecordings(t *testing.T) {
	results, all := run(t, bench.Config{Size: "small", LinkRate: 60, Peers: peers.Tuned})
	// behind returns the peers that make fewer than so many times our errors. As in the bench's table, false blame counts once a run.
	behind := func(times float64) (err error) {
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
	t.Run("as many as were reached", func(t *testing.T) { check(t, errors.Join(underFloor(all, leastNamedInRecordings), behind(1.3))) })
	t.Run("the floor", func(t *testing.T) { knownbug.Shows(t, `\d+ of \d+ faults named`, underFloor(all, leastNamed)) })
	t.Run("half the errors of any peer", func(t *testing.T) { knownbug.Shows(t, `\d+ errors against`, behind(2)) })
}
