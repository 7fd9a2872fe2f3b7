package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/lab/day"
	"hopscope/internal/lab/gen"
	"hopscope/internal/solve"
)

type labDaysCommand struct {
	Days uint64  `default:"1" help:"Days to run. A single one is told in full."`
	Seed *uint64 `help:"Seed of the first day. The rest count up from it. Default: a fresh one."`
	Size string  `default:"tiny" help:"tiny (6 agents), small (48) or medium (240)."`
	quirksFlag
	NoTwists bool `help:"Leave out the twists, such as new targets or a second fault behind the first."`
	Stories  bool `help:"Tell each day that fails in full."`
	All      bool `help:"Also print misses, vague claims, wrong times and stray verdicts."`
	Looks    bool `help:"Print the solver's own account of a single day."`
	Jobs     int  `short:"j" help:"Days at a time. Default: one for each core."`
}

func (c *labDaysCommand) Validate() error {
	if c.Days < 1 || c.Jobs < 0 || c.Looks && c.Days > 1 {
		return errors.New("--days and --jobs must be above 0, and --looks takes a single day")
	}
	return nil
}

// Run prints each failure with a command that replays it, and then a table. It fails if any day did.
func (c *labDaysCommand) Run(ctx context.Context) error {
	// Each day is small and soon garbage.
	debug.SetGCPercent(400)
	var tally day.Tally
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(c.Jobs, runtime.GOMAXPROCS(0)))
	first, done, reported := seedOrFresh(c.Seed), 0, time.Now()
	for seed := first; seed-first < c.Days && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			d, err := day.New(seed, c.Size, c.Quirks)
			if err == nil && !c.NoTwists {
				err = d.AddTwist()
			}
			if err != nil {
				return err
			}
			result, err := d.Run(ctx, c.tune)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			tally.Add(result)
			c.print(result)
			if done++; time.Since(reported) > 30*time.Second {
				fmt.Fprintf(os.Stderr, "%d of %d days done, %d failed\n", done, c.Days, tally.Failed())
				reported = time.Now()
			}
			return nil
		})
	}
	err := group.Wait()
	if done > 0 {
		fmt.Printf("\nOf `%s`:\n\n", c.command(first)+when(c.Days > 1, "--days %d", c.Days))
		err = errors.Join(err, tally.Write(os.Stdout))
	}
	if err == nil && tally.Failed() > 0 {
		err = fmt.Errorf("%d of %d days failed", tally.Failed(), done)
	}
	return err
}

func (c *labDaysCommand) tune(s *solve.Solver) {
	if c.Looks {
		s.Log = func(line string) { fmt.Println(line) }
	}
}

func (c *labDaysCommand) command(seed uint64) string {
	return fmt.Sprint("hopscope lab days --seed ", seed, when(c.Size != "tiny", "--size %s", c.Size), when(c.Quirks != gen.Realistic, "--quirks %s", c.Quirks), when(c.NoTwists, "--no-twists"))
}

func (c *labDaysCommand) print(r *day.Result) {
	lines := r.Failures()
	if c.Days == 1 || c.Stories && len(lines) > 0 {
		fmt.Printf("== day %d: %v\n%s\n", r.Seed, r.Day, strings.Join(r.Story, "\n"))
	}
	if r.Crash == "" && (c.All || c.Days == 1) {
		lines = slices.Concat(r.Report.Problems(), r.Report.Blemishes())
	}
	for _, line := range lines {
		fmt.Printf("%s (%v)  # %s\n", line, r.Day, c.command(r.Seed))
	}
}
