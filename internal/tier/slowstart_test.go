package tier

import (
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// An agent starts with a slow clock while the cluster is down. Its batches then come in any order,
// and one of them, not the first, was sent before it had heard the cluster's time.
func TestABatchOfUnknownClockIsDatedByTheRestOfItsStart(t *testing.T) {
	auditSeeds(t, 0, func(f *forked) {
		const tick, batches = 500 * time.Millisecond, 8
		skew := oneOf(f, -5*time.Second, -40*time.Second, -483*time.Second, -3*time.Hour)
		unheard, moved, wait := 1+f.IntN(batches-1), f.IntN(batches), oneOf(f, 0, tick, 90*time.Second)
		if wait > time.Minute {
			moved = 0 // Results that wait so long are summed, and a sum across a move is rightly unplaced.
		}
		var spool []*evidence.Batch
		for at := range batches {
			b := &evidence.Batch{ID: evidence.BatchID{Agent: forkedDef.Agent, Incarnation: 1, Seq: uint64(at + 1)}}
			began := f.now.Add(skew - tick)
			switch at {
			case 0:
				b.Hello, b.Flows = &evidence.Hello{Site: forkedDef.Site, Rate: 100}, []evidence.FlowDef{forkedDef}
				b.Traces = append(b.Traces, f.trace(began, 0))
			case moved:
				f.move()
				b.Traces = append(b.Traces, f.trace(began, 0))
			}
			b.Probes, spool = append(b.Probes, f.probe(began.Add(tick/2), false)), append(spool, b)
			f.pass(tick)
		}
		for _, at := range f.Perm(batches) {
			b, from := spool[at], api.Sender{Clock: f.now.Add(skew), NotBefore: f.now, Backlog: at < batches-1, Have: &plan.Versions{}}
			if at == unheard {
				from.NotBefore, from.Backlog = api.NotYetHeard, false
			}
			out := f.state.Apply(state.BatchEntry(1, state.NewReceipt(b, from, f.now), evidence.Append(nil, b)))
			item := f.book.Apply(1, f.state, must(&out, out.Err))
			if must(f.site.take(&item)); at == unheard {
				f.pass(wait)
			}
		}
		f.pass(tick)
	})
}

// An agent restarts with a slow clock, and its flow moves. The new start's first batches leave before it has heard the cluster's time,
// and it may never hear it.
func TestABatchThatDefinesItsFlowsWaitsForItsClock(t *testing.T) {
	auditSeeds(t, 0.03, func(f *forked) {
		const tick, restart = 500 * time.Millisecond, 100
		slow, skew := oneOf(f, -5*time.Second, -40*time.Second, -483*time.Second, -3*time.Hour), time.Duration(0)
		hears, traced := restart+1+f.IntN(4), f.now.Add(-tick)
		moved, end := restart+f.IntN(hears-restart), hears+oneOf(f, 0, 4, 4)
		id := evidence.BatchID{Agent: forkedDef.Agent, Incarnation: 1}
		for at := range end {
			if at == restart {
				id.Incarnation, id.Seq, skew = 2, 0, slow
			}
			id.Seq++
			b, began := &evidence.Batch{ID: id}, f.now.Add(skew-tick)
			if id.Seq == 1 {
				b.Hello, b.Flows = &evidence.Hello{Site: forkedDef.Site, Rate: 100}, []evidence.FlowDef{forkedDef}
				b.Traces = append(b.Traces, f.trace(min(traced, began), evidence.Inferred*evidence.HopFlags(min(at, 1))))
			}
			if at == moved {
				f.move()
				b.Traces = append(b.Traces, f.trace(began.Add(tick/4), 0))
			}
			b.Probes = append(b.Probes, f.probe(began.Add(tick/2), false))
			from := api.Sender{Clock: f.now.Add(skew), NotBefore: f.now, Have: &plan.Versions{}}
			if at >= restart && at < hears {
				from.NotBefore = api.NotYetHeard
			}
			out := f.state.Apply(state.BatchEntry(1, state.NewReceipt(b, from, f.now), evidence.Append(nil, b)))
			item := f.book.Apply(1, f.state, must(&out, out.Err))
			must(f.site.take(&item))
			f.pass(tick)
		}
		f.pass(2 * time.Minute)
	})
}
