package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/agent/uplink"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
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
	offer := func(agent string, results float64) bool {
		if f.admit(agent, int(6*results), false, f.queued/capacity/host.FullWait.Seconds(), f.now) != nil {
			return false
		}
		f.leave(agent, false)
		f.queued += results
		return true
	}
	for ms := range 1000 * seconds {
		f.now, f.queued = f.now.Add(time.Millisecond), max(0, f.queued-capacity/1000)
		if f.flooding {
			offer("flood", capacity/200)
		}
		for i := ms * 37 % 500; i < len(f.told); i += 500 {
			if results := (1 - f.told[i]) * obedientRate / 2; offer(fmt.Sprint(i), results) {
				f.told[i] = f.thin(f.now)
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
		if f.run(40, 0.5); f.thin(f.now) != 0 {
			t.Errorf("seed %d: %.2f is still thinned 40 s after the overload", seed, f.thin(f.now))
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

func TestAnAgentHearsThatAStalledNodeHadNoRoom(t *testing.T) {
	c := startCluster(t, 1, Config{})
	up := must(uplink.Open(t.TempDir(), must(client.New(c.addrs(), nil)), uplink.Options{Log: slog.New(slog.DiscardHandler)}))
	defer func() { _ = up.Close(t.Context()) }()
	resume := c[0].stall()
	var seq uint64
	var refusals int
	eventually(t, "many refusals", func() bool {
		seq++
		for _, agent := range []string{"ams", "fra", "lhr", "cdg"} {
			if codeOf(c.try(post(testBatch(agent, seq, 0)), nil)) == api.Throttled {
				refusals++
			}
		}
		time.Sleep(100 * time.Millisecond)
		return refusals > 100
	})
	resume()
	seq = 0
	eventually(t, "the agent to be told", func() bool {
		seq++
		return up.Submit(testBatch("mad", seq, 0)) == nil && up.Stats().Thin > 0
	})
}

func TestSteadyProbesMakeRoomForBacklogsButNotForImports(t *testing.T) {
	for _, waiting := range [][]string{{importer}, {"ams", "fra", "lhr"}} {
		var a admission
		now := clock.Time(time.Hour)
		for range 20 {
			now = now.Add(time.Second / 2)
			for _, sender := range waiting {
				if a.admit(sender, 100, true, 2*backlogPressure, now) == nil {
					t.Fatal("a backlog went before fresh evidence")
				}
			}
		}
		if thinned := a.thin(now); thinned > 0 != (len(waiting) > 1) {
			t.Errorf("while %q wait, %.2f is thinned", waiting, thinned)
		}
	}
}

func TestSurveysRestOnlyWhileProbesAreThinned(t *testing.T) {
	const took = 20 * time.Millisecond
	var a admission
	a.yieldToEvidence(t.Context(), time.Hour)
	a.thinning = thinning{share: api.MaxThin, began: clock.Now()}
	began := time.Now()
	if a.yieldToEvidence(t.Context(), took); time.Since(began) < restFactor*took {
		t.Errorf("it rested for %v", time.Since(began))
	}
}

func TestAFleetsUsualRateForcesNoCutOnASlowSolver(t *testing.T) {
	const resultsPerAgent, busiestShare = 667, 0.5
	var b tier.Book
	b.Shards[tier.Solver].Usual = 5 * time.Second
	for _, agents := range []int{240, 1000, 3000} {
		if held := float64(agents) * resultsPerAgent * busiestShare * b.Pace().Seconds(); held >= maxUncut(agents) {
			t.Errorf("%d agents force a cut within %v", agents, b.Pace())
		}
	}
}
