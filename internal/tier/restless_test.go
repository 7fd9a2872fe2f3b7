package tier

import (
	"cmp"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// The flow moves at every trace, so that its branch is taken for a per-packet balancer's choice.
func TestWhatARestlessFlowsBranchesLackIsUnplaced(t *testing.T) {
	for seed := range *orderSeeds {
		f := newForked(seed)
		files, each := make([]evidence.Batch, oneOf(f, 1, 2, 5)), 6+f.IntN(6)
		start, dealt, pause := f.now.Add(-24*time.Hour), f.IntN(2) == 0, oneOf(f, time.Second, 3*time.Minute)
		if !dealt {
			pause = oneOf(f, pause, 17*time.Minute)
		}
		for step := range each * len(files) {
			b, at := &files[step/each], start.Add(time.Duration(step)*10*time.Minute)
			if f.move(); dealt {
				b = &files[f.IntN(len(files))]
			}
			b.Traces, b.Probes = append(b.Traces, f.trace(at, 0)), append(b.Probes, f.probe(at.Add(time.Minute), false))
		}
		for _, i := range f.Perm(len(files)) {
			files[i].Recorded, files[i].Flows = true, []evidence.FlowDef{forkedDef}
			f.pass(pause)
			f.site.shard.Add(&files[i], 0, shard.Everywhere)
		}
		unplaced, lack := f.site.shard.Cut(f.now).Unplaced, uint64(0)
		for n, want := range f.crossed {
			lack += want.sent
			for _, l := range f.site.shard.Answer(&shard.Question{Topic: shard.AboutMap}).Links {
				if l.Far != branchAddr(n) {
					continue
				}
				if lack -= l.Sent; l.Sent > want.sent {
					t.Errorf("seed %d: branch %d shows %d probes, but had %d", seed, n, l.Sent, want.sent)
				}
			}
		}
		if lack != unplaced {
			t.Errorf("seed %d: the branches lack %d probes, and %d are unplaced", seed, lack, unplaced)
		}
	}
}

// After its quick moves the flow stays, so its agent reports no trace until it is asked for its paths.
func TestALiveFlowThatComesToRestIsPlacedAgain(t *testing.T) {
	auditSeeds(t, 0.3, func(f *forked) {
		moves, traced, obeyed := 4+f.IntN(4), f.now, clock.Time(0)
		for at := range 600 {
			b := &evidence.Batch{ID: evidence.BatchID{Agent: forkedDef.Agent, Incarnation: 1, Seq: uint64(at + 1)}}
			asked := cmp.Or(f.site.shard.Plan(forkedDef.Agent, 1, plan.Versions{}).Focus, new(plan.Focus)).Restate
			if at == 0 || asked > obeyed {
				obeyed = asked
				b.Hello, b.Flows = &evidence.Hello{Site: forkedDef.Site, Rate: 100}, []evidence.FlowDef{forkedDef}
				b.Traces = append(b.Traces, f.trace(traced, evidence.Inferred*evidence.HopFlags(min(at, 1))))
			} else if at%5 == 0 && at/5 <= moves {
				f.move()
				traced, b.Traces = f.now, append(b.Traces, f.trace(f.now, 0))
			}
			b.Probes = append(b.Probes, f.probe(f.now.Add(time.Second/2), false))
			if f.site.shard.Add(b, 0, shard.Everywhere); at == 0 {
				var deal shard.Directive
				deal.Terms.Parts[f.site.config.Index].Deals = []planner.Deal{{Agent: forkedDef.Agent}}
				f.site.shard.Obey(&deal)
			}
			f.pass(time.Second)
		}
	})
}
