package agent

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
)

// testCluster is the real engine, for the middleboxes that only these tests have.
type testCluster struct {
	w      *world
	engine *engine.Engine
	answer verdict.Answer
	// alarmed is how long some verdict has been open.
	alarmed time.Duration
}

// reportToEngine starts so many agents at a rate.
func (w *world) reportToEngine(agents int, rate float64) *testCluster {
	c := &testCluster{w: w, engine: engine.New(engine.Config{Shards: 1})}
	c.engine.SetTargets(w.sc.Targets())
	for i := range agents {
		cfg := w.config(i)
		cfg.Rate, cfg.Targets = rate, nil
		a := w.add(NewCore(cfg, w.now))
		a.answer = func(b *evidence.Batch) plan.Update {
			c.engine.AddAll([]*evidence.Batch{b})
			return c.engine.Plan(b.ID.Agent, b.ID.Incarnation, a.Versions())
		}
	}
	return c
}

func (c *testCluster) runUntil(seconds float64) {
	const cutEvery = 500 * time.Millisecond
	for c.w.now < second(seconds) {
		if c.w.tick(); c.w.now.Sub(epoch)%cutEvery != 0 {
			continue
		}
		if c.answer = c.engine.Cut(c.w.now); len(c.open()) > 0 {
			c.alarmed += cutEvery
		}
	}
}

func (c *testCluster) open() []verdict.Verdict {
	return slices.DeleteFunc(slices.Clone(c.answer.Verdicts), func(v verdict.Verdict) bool { return v.State == verdict.Cleared })
}

func (c *testCluster) falseAlarm() error {
	if c.alarmed > 0 {
		return fmt.Errorf("a verdict was open for %v", c.alarmed)
	}
	return nil
}

// suspects reports whether v names, or lists among its candidates, the link to an address.
func suspects(v *verdict.Verdict, far netip.Addr) bool {
	return slices.ContainsFunc(append(slices.Clone(v.Candidates), v.Place), func(p verdict.Place) bool {
		return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Far == far })
	})
}
