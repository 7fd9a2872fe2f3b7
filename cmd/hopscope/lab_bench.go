package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/base/hugeheap"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
	"hopscope/internal/solve"
)

type labBenchCommand struct {
	Class    []string     `help:"Classes to run. Default: all but storm, fibre-cut and dead-provider."`
	Family   []string     `help:"Families of network to take in turn. Default: all."`
	Size     string       `default:"small" help:"tiny (6 agents), small (48), medium (240) or kestrel (3,000)."`
	Runs     int          `default:"5" help:"Runs of each class."`
	Seed     *uint64      `help:"Seed of the first run. Default: a fresh one."`
	Loop     bool         `xor:"mode" help:"Run agents under the planner, in virtual time. Default: even recordings."`
	Analyze  bool         `xor:"mode" help:"Pass the recordings through a file and analyze."`
	Peers    bool         `xor:"mode" help:"Also give the recordings to Tomo, 007, NetBouncer and Flock."`
	Tune     bool         `xor:"mode" help:"Try many settings of those four, and print the best."`
	Why      bool         `help:"With --loop, put each miss under one cause, and time each stage of a name."`
	Without  []solve.Rule `placeholder:"RULE" help:"With --loop, switch off this rule of the solver. A wrong name lists them all."`
	Gate     bool         `help:"With --loop, test each claim on fresh probes, and count those that would be held back."`
	LinkRate float64      `default:"60" help:"Probes a second across the faulty link in a recording."`
	Jobs     int          `short:"j" help:"Runs at a time. Default: one for each core."`
	Save     string       `type:"path" placeholder:"DIR" help:"Keep the scenario and history of each run that has a problem."`
	Share    fleet.Share  `placeholder:"I/N" help:"Do only the I'th of N equal parts of the runs. Give every part the same --seed."`
	Results  string       `type:"path" placeholder:"FILE" help:"Add a line to this file as each run ends, for lab table."`
	Faults   int          `placeholder:"N" help:"In place of the classes, give each run N staggered plain faults."`
	Gap      float64      `default:"0.5" help:"Least seconds between the starts of staggered faults."`
	Hold     float64      `default:"90" help:"Seconds that each staggered fault lasts."`
	quirksFlag
	updateFlag
}

func (c *labBenchCommand) Validate() error {
	switch {
	case c.Runs < 1 || c.LinkRate <= 0 || c.Jobs < 0:
		return errors.New("--runs, --link-rate and --jobs must be above 0")
	case c.Faults < 0 || c.Gap < 0 || c.Hold <= 0 || c.Faults > 0 && c.Class != nil:
		return errors.New("--faults and --hold must be above 0, --gap at least 0, and --faults takes no --class")
	case !c.Loop && (c.Why || c.Gate || len(c.Without) > 0):
		return errors.New("--why, --gate and --without need --loop")
	case c.Share.Parts > 1 && c.Seed == nil:
		return errors.New("--share needs a --seed, the same for every part")
	}
	return c.check()
}

// Run prints problems and progress on standard error, and Markdown on standard output.
func (c *labBenchCommand) Run(ctx context.Context) error {
	cfg, err := c.config()
	if err != nil {
		return err
	}
	// A run keeps all its evidence, for the recount.
	const heapPerRun = 1 << 30
	hugeheap.Reserve(heapPerRun * min(cfg.Jobs, cfg.Job().Runs))
	saved, err := openResults(c.Results)
	if err != nil {
		return err
	}
	defer saved.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	from, to := cfg.Share.Of(cfg.Job().Runs)
	finished, reported := 0, time.Now()
	results, err := bench.Run(ctx, cfg, func(r *bench.Result) {
		printProblems(r)
		if err := r.Write(saved); err != nil {
			fail(err)
		}
		if finished++; time.Since(reported) > 10*time.Second {
			fmt.Fprintf(os.Stderr, "%d of %d runs done\n", finished, to-from)
			reported = time.Now()
		}
	})
	if len(results) == 0 {
		return err
	}
	if err != nil {
		fmt.Print(bench.Tables(results))
		return err
	}
	return errors.Join(c.publish(results), bench.FalseAllClears(results))
}

func openResults(path string) (*os.File, error) {
	return os.OpenFile(cmp.Or(path, os.DevNull), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
}

func (c *labBenchCommand) config() (bench.Config, error) {
	cfg := bench.Config{
		Classes: gen.Classes, Families: c.Family, Runs: c.Runs, Size: c.Size, Quirks: c.Quirks, Seed: seedOrFresh(c.Seed),
		Loop: c.Loop, Analyze: c.Analyze, LinkRate: c.LinkRate, Jobs: c.Jobs, SaveDir: c.Save, Share: c.Share, Why: c.Why, Without: c.Without, Gate: c.Gate,
	}
	if c.Jobs == 0 {
		cfg.Jobs = runtime.GOMAXPROCS(0)
	}
	if len(c.Family) == 0 {
		cfg.Families = gen.FamilyNames()
	}
	for _, name := range c.Class {
		if _, err := gen.ClassNamed(name); err != nil {
			return cfg, err
		}
	}
	if len(c.Class) > 0 {
		cfg.Classes = slices.DeleteFunc(slices.Concat(gen.Classes, gen.Storms, gen.KindClasses), func(class gen.Class) bool { return !slices.Contains(c.Class, class.Name) })
	}
	if c.Faults > 0 {
		cfg.Classes, cfg.Schedule = []gen.Class{bench.Staggered}, gen.Schedule{Faults: c.Faults, GapS: c.Gap, HoldS: c.Hold}
	}
	from, to := cfg.Share.Of(cfg.Job().Runs)
	cfg.Cores = runtime.GOMAXPROCS(0) / max(1, min(cfg.Jobs, to-from))
	switch {
	case c.Peers:
		cfg.Peers = peers.Tuned
	case c.Tune:
		cfg.Peers = peers.Grid()
	}
	return cfg, nil
}
