package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"hopscope/internal/base/hugeheap"
	"hopscope/internal/lab/chaos"
)

// heapPerResultPerS is about what the clients need, with the garbage.
const heapPerResultPerS = 4 << 10

type labChaosCommand struct {
	Duration  time.Duration `help:"Start rounds for this long. The default gives each fault one turn."`
	Rate      float64       `default:"20000" placeholder:"N" help:"Results a second for each cluster."`
	Faults    []string      `placeholder:"NAME" help:"The faults to use, or all. The default leaves out outage, silence, dead-site and overload."`
	Outage    time.Duration `default:"70s" help:"How long the outage fault lasts."`
	Clusters  int           `default:"1" help:"Clusters to run side by side. Every other one checkpoints and trims every few seconds."`
	Voters    []int         `default:"3,5,5,3" help:"Voters in each cluster, in turn."`
	Workers   int           `default:"1" help:"Workers in each cluster."`
	MoveEvery time.Duration `help:"Move a copy of a shard this often, whatever else is going on."`
	Seed      uint64        `help:"The first cluster's seed. The default is a fresh one."`
	Loopback  bool          `help:"Run on loopback, without the faults that need root. This is the default for other users."`
	Dir       string        `type:"path" placeholder:"DIR" help:"Where to keep the logs and record of a cluster that breaks a promise."`
	JSON      bool          `help:"Print the result as JSON."`

	Server     []string `placeholder:"HOST:PORT" help:"Load, read and check a running cluster that has no other clients, and make no faults. Its targets are replaced. List all its nodes."`
	SecretFile string   `placeholder:"FILE" help:"That cluster's secret."`
	FaultLog   string   `type:"path" placeholder:"FILE" help:"The faults that you make on that cluster, so that the waits can be judged. It is read at the end."`

	// Child is set by chaos.Children.
	Child int `hidden:""`
}

func (c *labChaosCommand) Validate() error {
	switch {
	case c.Rate <= 0 || c.Clusters < 1 || c.Workers < 0 || c.Duration < 0 || c.Outage < 0:
		return errors.New("--rate and --clusters must be above 0, and nothing can be negative")
	case len(c.Voters) == 0 || slices.ContainsFunc(c.Voters, func(n int) bool { return n < 3 || n%2 == 0 }):
		return errors.New("--voters must be odd, and 3 or more")
	case c.Server != nil && (c.Duration == 0 || c.Clusters > 1 || c.Faults != nil):
		return errors.New("--server needs --duration, and takes neither --clusters nor --faults")
	case c.Server == nil && c.FaultLog != "":
		return errors.New("--fault-log needs --server")
	}
	_, err := chaos.Faults(c.Faults, c.isolated())
	return err
}

func (c *labChaosCommand) isolated() bool { return !c.Loopback && c.Server == nil && os.Geteuid() == 0 }

func (c *labChaosCommand) Run(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Child > 0 {
		return c.runChild(ctx, program)
	}
	args := append(slices.Clone(os.Args[1:]), fmt.Sprint("--seed=", cmp.Or(c.Seed, rand.Uint64N(1e9))))
	total, err := chaos.Children{Program: program, Args: args, Dir: c.Dir, Isolated: c.isolated()}.Run(ctx, c.Clusters)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if total.Batches == 0 && len(total.Violations) == 0 {
		return errors.Join(err, errors.New("nothing was checked"))
	}
	if len(total.Violations) > 0 {
		err = errors.Join(err, errors.New("a promise was broken"))
	}
	if c.JSON {
		return errors.Join(err, printJSON(total))
	}
	fmt.Println(&total)
	return err
}

func (c *labChaosCommand) runChild(ctx context.Context, program string) error {
	faults, err := chaos.Faults(c.Faults, c.isolated())
	if err != nil {
		return err
	}
	config := chaos.Config{
		Program: program, Dir: c.Dir, Seed: c.Seed + uint64(c.Child-1), Rate: c.Rate, Duration: c.Duration, Faults: faults, Outage: c.Outage,
		Voters: c.Voters[(c.Child-1)%len(c.Voters)], Workers: c.Workers, MoveEvery: c.MoveEvery, Churn: c.Child%2 == 0, Isolated: c.isolated(),
		Servers: c.Server, SecretFile: c.SecretFile, FaultLog: c.FaultLog,
		Progress: log.New(os.Stderr, fmt.Sprintf("cluster %d: ", c.Child), log.Ltime|log.Lmsgprefix),
	}
	hugeheap.Reserve(int(c.Rate) * heapPerResultPerS)
	config.Progress.Printf("seed %d", config.Seed)
	result, err := chaos.Run(ctx, config)
	if err != nil {
		return err
	}
	return printJSON(result)
}
