package tier

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
)

// The flow moves shortly before its agent restarts with another clock. The last batches before that may come late.
func TestAPathRestatedUnderANewClockMovesNoProbes(t *testing.T) {
	auditSeeds(t, 0.01, func(f *forked) {
		const tick, restart = 500 * time.Millisecond, 60
		skew := oneOf(f, -10*time.Minute, -20*time.Second, -5*time.Second, -time.Second, 20*time.Second)
		old, traced, detour, cut := skew, f.now.Add(skew-tick), oneOf(f, 0, 46), oneOf(f, restart, 40)
		if skew == -time.Second {
			cut = restart // So small a step shows only against the trace that is repeated.
		}
		id := evidence.BatchID{Agent: forkedDef.Agent, Incarnation: 1}
		var spool []*evidence.Batch
		for at := range 80 {
			if at == restart || at == restart+10 {
				id.Incarnation, id.Seq, skew = id.Incarnation+1, 0, 0
			}
			id.Seq++
			b, began := &evidence.Batch{ID: id}, f.now.Add(skew-tick)
			if id.Seq == 1 {
				b.Hello, b.Flows = &evidence.Hello{Site: forkedDef.Site, Rate: 100}, []evidence.FlowDef{forkedDef}
				b.Traces = append(b.Traces, f.trace(min(traced, began), evidence.Inferred*evidence.HopFlags(min(at, 1))))
			} else if at == detour || at == 50 {
				f.move()
				traced, b.Traces = began, append(b.Traces, f.trace(began, 0))
			}
			if b.Probes = append(b.Probes, f.probe(began.Add(tick/2), false)); at >= cut && at < restart {
				spool = append(spool, b)
			} else {
				f.site.shard.Add(b, -skew, shard.Everywhere)
			}
			f.pass(tick)
		}
		for _, b := range spool {
			f.site.shard.Add(b, -old, shard.Everywhere)
		}
	})
}

// With this seed, the flow is tidied just after the first batches of a new start, whose backlog holds a move.
func TestAStartThatDoesNotLeadYetMayLackTraces(t *testing.T) {
	f := newForked(1644)
	f.live()
	if _, _, err := f.audit(); err != nil {
		t.Error(err)
	}
}

// The restatement comes before the trace that it repeats, and perhaps before all of that start.
func TestAPathRestatedBeforeItsTraceMovesNoProbes(t *testing.T) {
	auditSeeds(t, 0.02, func(f *forked) {
		const tick, restart = 500 * time.Millisecond, 60
		old := oneOf(f, -20*time.Second, -5*time.Second, -1500*time.Millisecond, -time.Second)
		skew, traced, moved, cut := old, f.now.Add(old-tick), oneOf(f, 45, 50, 55), oneOf(f, 0, 40)
		id := evidence.BatchID{Agent: forkedDef.Agent, Incarnation: 1}
		var spool []*evidence.Batch
		for at := range 80 {
			if at == restart {
				id.Incarnation, id.Seq, skew = 2, 0, 0
			}
			id.Seq++
			b, began := &evidence.Batch{ID: id}, f.now.Add(skew-tick)
			if id.Seq == 1 {
				b.Hello, b.Flows = &evidence.Hello{Site: forkedDef.Site, Rate: 100}, []evidence.FlowDef{forkedDef}
				b.Traces = append(b.Traces, f.trace(traced, evidence.Inferred*evidence.HopFlags(min(at, 1))))
			} else if at == moved {
				f.move()
				traced, b.Traces = began, append(b.Traces, f.trace(began, 0))
			}
			if b.Probes = append(b.Probes, f.probe(began.Add(tick/2), false)); at >= cut && at < restart {
				spool = append(spool, b)
			} else {
				f.site.shard.Add(b, -skew, shard.Everywhere)
			}
			f.pass(tick)
		}
		for _, b := range spool {
			f.site.shard.Add(b, -old, shard.Everywhere)
		}
	})
}
