// Package chaos checks the cluster's promises from outside. It runs real server
// processes (rig) and their clients (crowd) through rounds of faults, and judges
// what the clients saw (record).
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"hopscope/internal/lab/chaos/crowd"
	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/lab/chaos/rig"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

// Config describes one cluster's run.
type Config struct {
	// Program is the binary under test.
	Program string
	// Dir takes the nodes' data and logs, and the record if it breaks a promise.
	Dir string
	// Seed picks the network, its link faults, and the rounds.
	Seed uint64
	// Rate is the agents' results a second.
	Rate float64
	// Rounds start until Duration has passed, or until each of Faults has had a turn if it is 0.
	Duration time.Duration
	Faults   []Fault
	// Outage is how long the fault of that name lasts.
	Outage time.Duration

	Voters, Workers int
	// MoveEvery, if set, is the rest between moves of shards, which go on through every fault.
	MoveEvery time.Duration
	// Churn has the nodes checkpoint and trim every few seconds.
	Churn bool
	// Isolated needs a process that rig.Isolate started.
	Isolated bool

	// Servers, if set, is a cluster that runs elsewhere and has no other clients. Its faults are the caller's.
	Servers    []string
	SecretFile string
	// FaultLog, if set, is a file that lists those faults by the end of the run.
	FaultLog string

	Progress *log.Logger
}

// Result is what a run found.
type Result struct {
	record.Report
	// Violations describes each of the report's findings.
	Violations []string
	Rounds     []record.Round
}

const (
	// recoverWithin is far beyond every promised time. Past it, the cluster is stuck.
	recoverWithin = 90 * time.Second
	finishWithin  = 5 * time.Minute
)

// Run returns an error only if the run itself could not be made.
func Run(ctx context.Context, config Config) (Result, error) {
	sc, err := config.scenario()
	if err != nil {
		return Result{}, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{Config: config, ctx: ctx, fail: fail, random: rand.New(rand.NewPCG(config.Seed, 0)), recorder: new(record.Recorder)}
	if err = r.play(sc); !errors.Is(err, errStuck) && err != nil {
		return Result{}, err
	}
	var result Result
	r.recorder.With(func(rec *record.Record) {
		result, err = Result{Report: rec.Check(sc), Rounds: rec.Rounds}, nil
		for _, finding := range result.Findings {
			result.Violations = append(result.Violations, rec.Describe(finding))
		}
		if len(result.Findings) > 0 {
			err = errors.Join(rec.Save(filepath.Join(config.Dir, "record.json.gz")), sc.Save(filepath.Join(config.Dir, "scenario.json")))
		}
	})
	return result, err
}

// scenario has the smallest network that suits the load, with a link fault every few seconds.
func (c *Config) scenario() (*scenario.Scenario, error) {
	size := gen.Sizes[0]
	for _, s := range gen.Sizes {
		if s.Agents > size.Agents && float64(s.Agents)*scenario.New().ProbesPerAgentPerS <= 2*c.Rate {
			size = s
		}
	}
	network, err := gen.Classic.New("internet", size.Name, c.Seed)
	if err != nil {
		return nil, err
	}
	if c.Rate >= heavyRate {
		lighten(network.Scenario)
	}
	const gapS = 15
	var onePass time.Duration
	for _, fault := range c.Faults {
		onePass += fault.usualTime()
	}
	faults := int(max(c.Duration, c.Outage+onePass).Seconds()/gapS) + 1
	return network.Scenario, gen.Schedule{Faults: faults, GapS: gapS, HoldS: 45}.Stage(network, gen.Options{WarmS: 10})
}

// From heavyRate on, the clients need most of a machine.
const heavyRate = 1e6

// lighten takes out the two things for which the agents must walk each probe through the network.
func lighten(sc *scenario.Scenario) {
	for i := range sc.Prefixes {
		sc.Prefixes[i].ReplyRate = 0
	}
	for i := range sc.Routers {
		if r := &sc.Routers[i]; r.Balance == scenario.PerPacket {
			r.Balance = scenario.PerFlow
		}
	}
}

// errStuck ends a run whose cluster has stopped working. The record says how.
var errStuck = errors.New("the cluster is stuck")

type run struct {
	Config
	ctx      context.Context
	fail     context.CancelCauseFunc
	random   *rand.Rand
	recorder *record.Recorder
	rig      *rig.Rig
	crowd    *crowd.Crowd
	// round is the one under way, and leader the leader at its start.
	round  record.Round
	leader string
}

func (r *run) play(sc *scenario.Scenario) (err error) {
	if r.Servers == nil {
		r.rig = rig.Open(r.rigConfig())
		defer r.rig.Close()
		r.Servers, r.SecretFile = rig.Addrs(r.rig.Nodes), r.rig.SecretFile
	}
	r.crowd, err = crowd.Start(r.ctx, crowd.Config{
		Scenario: sc, Rate: r.Rate, Servers: r.Servers, SecretFile: r.SecretFile,
		Program: r.Program, Dir: r.Dir, Recorder: r.recorder, Failed: r.fail, WitnessEveryShard: r.MoveEvery > 0,
	})
	if err != nil {
		return errors.Join(context.Cause(r.ctx), err)
	}
	defer r.crowd.Close()
	defer r.fail(nil)
	moving, stopMoving := context.WithCancel(r.ctx)
	var mover sync.WaitGroup
	if r.MoveEvery > 0 {
		mover.Go(func() { r.keepMoving(moving) })
	}
	if r.rig == nil {
		r.watch()
	} else {
		r.playRounds()
	}
	stopMoving()
	mover.Wait()
	// An audit may repeat the whole run's inference.
	end, patience := clock.Now(), finishWithin+r.Duration
	limit := time.AfterFunc(patience, func() { r.stuck("the last batches were not counted within %v", patience) })
	defer limit.Stop()
	r.Progress.Print("delivering what is left, and auditing")
	if err := r.crowd.Finish(r.ctx); err != nil {
		r.stuck("%v", err)
	}
	// The rest of a long run's record is still worth checking.
	if err := r.readFaultLog(end); err != nil {
		r.recorder.Mishap(record.Deadline, "the waits cannot be judged: %v", err)
	}
	return context.Cause(r.ctx)
}

func (r *run) rigConfig() rig.Config {
	const bytesPerResultPerS = 2000
	config := rig.Config{
		Program: r.Program, Dir: r.Dir, Voters: r.Voters, Workers: r.Workers, Recorder: r.recorder, Failed: r.fail,
		Isolated: r.Isolated, DiskBytes: 1<<30 + int64(r.Rate)*bytesPerResultPerS,
	}
	if r.Churn {
		config.Flags = []string{"--checkpoint-interval", fmt.Sprint(3+int(r.Rate/100_000), "s"), "--retain", "5s"}
	}
	return config
}

// playRounds deals the faults in a shuffled order, again and again.
func (r *run) playRounds() {
	r.recover()
	r.sleep(time.Second, 4*time.Second)
	// An import can make a new cluster fresh, until agents say hello and have yet to measure anything.
	r.recover()
	end := time.Now().Add(r.Duration)
	for pass := 0; pass == 0 || time.Now().Before(end); pass++ {
		for _, i := range r.random.Perm(len(r.Faults)) {
			if r.ctx.Err() != nil || r.Duration > 0 && time.Now().After(end) {
				return
			}
			r.playRound(r.Faults[i])
		}
	}
}

func (r *run) playRound(fault Fault) {
	r.round = record.Round{Fault: fault.Name, Minority: fault.traits&minority != 0, From: clock.Now()}
	fault.inflict(r)
	r.round.Until = clock.Now()
	r.recover()
	r.round.Recovered = clock.Now()
	r.recorder.With(func(rec *record.Record) {
		rec.Rounds = append(rec.Rounds, r.round)
		r.Progress.Printf("round %d: %s %s lasted %.1f s; all was well %.1f s later\n", len(rec.Rounds),
			fault.Name, r.round.Detail, r.round.Until.Sub(r.round.From).Seconds(), r.round.Recovered.Sub(r.round.Until).Seconds())
	})
}
