//go:build long

package chaos

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/lab/loadgen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

var (
	seeds  = flag.Uint64("seeds", 0, "how many of the fault tests' networks to play in virtual time")
	from   = flag.Uint64("from", 1, "the first of their seeds")
	throws = flag.Uint64("throws", 1, "how often to play each, with other flows and stalls")
	rate   = flag.Float64("rate", 20_000, "the drones' results a second, which picks the networks' size")
	lasts  = flag.Duration("lasts", 185*time.Second, "how long each is played")
	upset  = flag.String("upset", "quick", "what befalls the cluster: quick, outage or silence")
	looks  = flag.Bool("looks", false, "print the solver's log, and the verdicts")
)

// A wall-clock run draws a fresh network, and allows no wrong verdict. This shows how often that alone would fail it.
func TestFreshNetworks(t *testing.T) {
	if *seeds == 0 {
		t.Skip("this is a survey, and needs -seeds")
	}
	for i := range *seeds * *throws {
		config, throw := Config{Seed: *from + i / *throws, Rate: *rate, Duration: *lasts}, i%*throws
		t.Run(fmt.Sprintf("%d.%d", config.Seed, throw), func(t *testing.T) {
			t.Parallel()
			sc, err := config.scenario()
			if err != nil {
				t.Fatal(err)
			}
			judge(t, sc, newFleet(sc, config, throw).play())
		})
	}
}

// judge fails on the wrong verdicts that a run's checker finds, and logs how long each name took.
func judge(t *testing.T, sc *scenario.Scenario, reads []record.Read) {
	t.Helper()
	run := record.Record{Start: lab.VirtualStart, Reads: reads}
	for _, finding := range run.Check(sc).Findings {
		if finding.Promise == record.NoFalseBlame || finding.Promise == record.NoFalseAllClear {
			t.Errorf("%s at %.1f s: %s", finding.Promise, finding.At.Sub(run.Start).Seconds(), finding.Text)
		}
	}
	var history verdict.History
	for _, read := range reads {
		atS := read.Return.Sub(run.Start).Seconds()
		if history.Observe(read.Answer, atS) && *looks {
			for _, v := range read.Verdicts {
				fmt.Printf("%.2f %s %s %s %s %.3f %v %v %v\n", atS, v.ID, v.State, v.ReasonCode, v.Scope, v.Loss, v.ASNs, v.Links, v.Candidates)
			}
		}
	}
	var named []float64
	for _, fault := range score.NewJudge(sc).Score(history.Lines).Faults {
		if fault.Found {
			named = append(named, fault.TimeS)
		}
	}
	t.Logf("%d faults, named after %.1f s", len(sc.Events), named)
}

// A fleet is the drones of a run, as package crowd has them, and an engine in place of the cluster.
type fleet struct {
	engine *engine.Engine
	oracle *loadgen.Oracle
	random *rand.Rand
	agents []*agent
}

type agent struct {
	loadgen.Identity
	drone       *loadgen.Drone
	incarnation uint64
	has         plan.Versions
	next        clock.Time
	spool       [][]byte
}

const (
	tick                 = 50 * time.Millisecond
	batchEvery, cutEvery = 10 * tick, 5 * tick
)

func newFleet(sc *scenario.Scenario, config Config, throw uint64) *fleet {
	solver := solve.New(solve.Defaults())
	if *looks {
		solver.Log = func(line string) { fmt.Println(line) }
	}
	f := &fleet{
		engine: engine.New(engine.Config{Solver: func() engine.Solver { return solver }}),
		oracle: loadgen.NewWorld(sc, lab.VirtualStart).Oracle(),
		random: rand.New(rand.NewPCG(config.Seed, throw)),
	}
	var networks []listfile.Network
	for _, n := range sc.Networks() {
		networks = append(networks, listfile.Network{Prefix: n.Prefix, ASN: n.ASN})
	}
	f.engine.SetNetworks(networks)
	f.engine.SetTargets(sc.Targets())
	each := lab.AgentRate(sc)
	for _, who := range loadgen.Roster(sc, each, max(int(config.Rate/each+0.5), 1), 1) {
		a := &agent{Identity: who, next: lab.VirtualStart.Add(batchEvery + f.upTo(batchEvery))}
		f.boot(a, lab.VirtualStart)
		f.agents = append(f.agents, a)
	}
	return f
}

func (f *fleet) upTo(most time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(most)))
}

func (f *fleet) boot(a *agent, now clock.Time) {
	a.incarnation, a.has = f.random.Uint64(), plan.Versions{}
	a.drone = loadgen.NewDrone(a.Name, a.incarnation, a.Hello, now)
	a.drone.Flat = true
}

// A trouble is what befalls the cluster and its agents at one time.
type trouble struct {
	// down stops the cluster, and stale only its reads. Idle agents make no results.
	down, stale, idle bool
	deadSite          string
}

// troubles returns a run's troubles by its time, as the rounds of -upset make them.
func (f *fleet) troubles() func(time.Duration) trouble {
	const firstRound, staleAfter, outage = 4 * time.Second, time.Minute, 70 * time.Second
	switch *upset {
	case "outage":
		from := firstRound + time.Duration(f.random.IntN(2))*overloadFor
		return func(at time.Duration) trouble { return trouble{down: at >= from && at < from+outage} }
	case "silence":
		const round = pastStale + 8*time.Second
		second := time.Duration(f.random.IntN(2))
		silent, dead := firstRound+second*round, firstRound+(1-second)*round
		return func(at time.Duration) (t trouble) {
			t.idle = at >= silent && at < silent+round
			t.stale = t.idle && at >= silent+staleAfter
			if at >= dead && at < dead+pastStale {
				t.deadSite = f.agents[len(f.agents)-1].Hello.Site
			}
			return t
		}
	}
	const stallEvery, longestStall, restartEvery = 12 * time.Second, 6 * time.Second, 8 * time.Minute
	var stalledUntil time.Duration
	return func(at time.Duration) trouble {
		if at >= stalledUntil && f.upTo(stallEvery) < tick {
			stalledUntil = at + f.upTo(longestStall)
		}
		for _, a := range f.agents {
			if f.upTo(restartEvery) < tick {
				f.boot(a, lab.VirtualStart.Add(at))
			}
		}
		return trouble{down: at < stalledUntil}
	}
}

func (f *fleet) play() (reads []record.Read) {
	troubleAt := f.troubles()
	for at := time.Duration(0); at < *lasts; at += tick {
		now, trouble := lab.VirtualStart.Add(at), troubleAt(at)
		for _, a := range f.agents {
			if trouble.idle {
				a.next = a.next.Add(tick)
			}
			f.step(a, now, !trouble.down && a.Hello.Site != trouble.deadSite)
		}
		if trouble.down || at%cutEvery != 0 {
			continue
		}
		answer := f.engine.Cut(now)
		if !trouble.stale {
			reads = append(reads, record.Read{Call: now, Return: now, Outcome: record.Served, Answer: answer})
		}
	}
	return reads
}

func (f *fleet) step(a *agent, now clock.Time, connected bool) {
	if a.next <= now {
		if connected {
			a.apply(f.engine.Plan(a.Name, a.incarnation, a.has))
		}
		var b evidence.Batch
		a.drone.Step(a.next, f.oracle, &b)
		a.spool, a.next = append(a.spool, evidence.Append(nil, &b)), a.next.Add(batchEvery)
	}
	// A backlog comes a batch at a time.
	if connected && len(a.spool) > 0 {
		if _, err := f.engine.AddEncoded(a.spool[0], 0); err != nil {
			panic(err)
		}
		a.spool = a.spool[1:]
	}
}

func (a *agent) apply(u plan.Update) {
	a.drone.Apply(u)
	if u.Assignment != nil {
		a.has.Assignment = u.Assignment.Version
	}
	if u.Coverage != nil {
		a.has.Coverage = u.Coverage.Version
	}
	if u.Focus != nil {
		a.has.Focus = u.Focus.Version
	}
}
