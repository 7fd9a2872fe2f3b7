package tier

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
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
