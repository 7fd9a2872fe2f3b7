package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/agent/uplink"
	"hopscope/internal/client"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier/host"
)

// obedient is a fleet that thins its probes as it is told, before a node that counts capacity results a second.
type obedient struct {
	admission
	now      clock.Time
	told     []float64
	queued   float64
	flooding bool
}

const obedientRate = 1000

func newObedient(agents int) *obedient {
	return &obedient{now: clock.Time(time.Hour), told: make([]float64, agents)}
}

// run returns the share of the fleet's batches that were refused, and of the capacity that it used.
func (f *obedient) run(seconds int, overload float64) (refused, used float64) {
	capacity := obedientRate * float64(len(f.told)) / overload
	pressure := func() float64 { return f.queued / capacity / host.FullWait.Seconds() }
	send := func(agent string, results float64) bool {
		if f.admit(offer{agent: agent, size: int(6 * results), pressure: pressure()}, f.now) != nil {
			return false
		}
		f.leave(agent, false)
		f.queued += results
		return true
	}
	for ms := range 1000 * seconds {
		f.now, f.queued = f.now.Add(time.Millisecond), max(0, f.queued-capacity/1000)
		if f.flooding {
			send("flood", capacity/200)
		}
		for i := ms * 37 % 500; i < len(f.told); i += 500 {
			if results := (1 - f.told[i]) * obedientRate / 2; send(fmt.Sprint(i), results) {
				f.told[i] = f.thin(0, pressure(), f.now)
				used += results / capacity / float64(seconds)
			} else {
				refused += 1 / float64(2*seconds*len(f.told))
			}
		}
	}
	return refused, used
}

func TestAnOverloadedNodeThinsProbesUntilFewBatchesAreRefused(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		agents, overload := 8+random.IntN(400), 1.2+4*random.Float64()
		f := newObedient(agents)
		f.run(40, overload)
		refused, used := f.run(120, overload)
		t.Logf("%d agents at %.1f times the capacity: %.3f refused, %.2f used", agents, overload, refused, used)
		if refused > 0.06 || used < 0.9 {
			t.Fail()
		}
		if f.run(40, 0.5); f.mostThinned(f.now) != 0 {
			t.Errorf("seed %d: %.2f is still thinned 40 s after the overload", seed, f.mostThinned(f.now))
		}
	}
}

func TestOneAgentsFloodThinsNobodysProbes(t *testing.T) {
	f := newObedient(20)
	f.flooding = true
	if refused, used := f.run(60, 0.4); refused > 0 || used < 0.399 {
		t.Errorf("%.3f of the batches were refused, and the fleet used %.3f of the capacity", refused, used)
	}
}

func TestAnAgentHearsThatAStalledNodeHasNoRoomBeforeItIsRefused(t *testing.T) {
	c := startCluster(t, 1, Config{})
	up := must(uplink.Open(t.TempDir(), must(client.New(c.addrs(), nil)), uplink.Options{Log: slog.New(slog.DiscardHandler)}))
	defer func() { _ = up.Close(t.Context()) }()
	defer c[0].stall()()
	var seq uint64
	eventually(t, "the agent to be told", func() bool {
		seq++
		time.Sleep(100 * time.Millisecond)
		return up.Submit(testBatch("mad", seq, 0)) == nil && up.Stats().Thin > 0
	})
	if up.Stats().Throttled {
		t.Error("it was refused first")
	}
}

func TestSteadyProbesMakeRoomForBacklogsButNotForImports(t *testing.T) {
	for _, waiting := range [][]string{{importer}, {"ams", "fra", "lhr"}} {
		var a admission
		now := clock.Time(time.Hour)
		for range 20 {
			now = now.Add(time.Second / 2)
			for _, sender := range waiting {
				if a.admit(offer{agent: sender, size: 100, backlog: true, pressure: 2 * backlogPressure}, now) == nil {
					t.Fatal("a backlog went before fresh evidence")
				}
			}
		}
		if thinned := a.thin(0, 0, now); thinned > 0 != (len(waiting) > 1) {
			t.Errorf("while %q wait, %.2f is thinned", waiting, thinned)
		}
	}
}

func TestProbesAreThinnedBeforeAnyBatchIsRefused(t *testing.T) {
	for _, overload := range []float64{1.2, 2, 5} {
		if refused, used := newObedient(200).run(60, overload); refused > 0 || used < 0.95 {
			t.Errorf("at %.1f times the capacity, %.3f of the batches were refused, and %.2f was used", overload, refused, used)
		}
	}
}

func TestOneShardsRefusalsThinNoOthersProbes(t *testing.T) {
	var a admission
	now := clock.Time(time.Hour)
	for range 20 {
		now = now.Add(time.Second / 2)
		for i := range 10 {
			_ = a.admit(offer{agent: fmt.Sprint(i), shard: 3, pressure: fullPressure}, now)
		}
	}
	if hot, other := a.thin(3, 0, now), a.thin(4, 0, now); hot < 0.5 || other != 0 {
		t.Errorf("the shard that is short is thinned by %.2f, and another by %.2f", hot, other)
	}
}

func TestAFleetsUsualRateForcesNoCutOnASlowSolver(t *testing.T) {
	const resultsPerAgent, busiestShare = 667, 0.5
	const pace = 5 * time.Second * 9 / 8
	for _, agents := range []int{240, 1000, 3000} {
		if held := float64(agents) * resultsPerAgent * busiestShare * pace.Seconds(); held >= maxUncut(agents) {
			t.Errorf("%d agents force a cut within %v", agents, pace)
		}
	}
}
