package tally

import (
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

func (t *Tally) applyTraces() {
	q := &t.Queue
	hops := q.Hops
	for _, queued := range q.Traces {
		t.begun.traces++
		trace := evidence.Trace{Hops: hops[:queued.Hops], Reached: queued.Reached}
		hops = hops[queued.Hops:]
		if at, ok := t.dated(queued.At); ok {
			t.m.Heard(t.m.Flows[queued.Flow].Agent, at)
			t.Flows[queued.Flow].Active = uint32(SecondOf(t.Now))
			t.applyTrace(queued.Flow, &trace, at)
			t.News.Traced = append(t.News.Traced, queued.Flow)
		}
	}
	q.Traces, q.Hops, t.begun.traces = emptied(q.Traces), emptied(q.Hops), 0
}

func (t *Tally) applyTrace(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	f, flow := &t.Flows[id], &t.m.Flows[id]
	first, before, since := flow.Traced == 0, flow.Path, flow.Since
	change := t.m.Trace(id, trace, at)
	if first {
		if !t.Usable(id) {
			f.Sent, f.Lost = 0, 0
			t.closeJournal(id)
		}
		if !flow.Loose {
			t.begin(id, at)
		}
		return
	}
	if change == topo.Kept || change == topo.ReturnMoved {
		t.sight(id, trace, at)
	}
	// A flow that is slow as well has left its way, and the old round trip would make it slow for good.
	if change == topo.Kept && flow.Path.Link != before.Link && t.m.MayHaveMoved(&flow.Path, &before, at) {
		timing := t.Timing(id)
		if timing.Unsure = true; timing.Run > 0 {
			change = topo.Moved
			t.m.Renew(id, at)
		}
	}
	// The round trip that it learns on a new way back may hold the delay that it had, so it must not pass for one from before.
	if change == topo.ReturnMoved && t.Timing(id).Run > 0 {
		change = topo.Moved
		t.m.Renew(id, at)
	}
	if flow.Path.Link != before.Link {
		if t.Grow(); change == topo.Moved {
			t.leave(id, &before, since, at)
		} else {
			t.fillHole(id, &before, since, at)
		}
	}
	switch change {
	case topo.Ignored:
		if !flow.Loose {
			t.applyOldTrace(id, trace, at)
		}
	case topo.Moved:
		if t.contradicts(&flow.Path, &before) || flow.Path.Reached && before.Reached && flow.Path.Hops() != before.Hops() {
			t.News.Moves++
		}
		*t.Timing(id) = Delay{}
		t.restart(f, SecondOf(at))
	case topo.ReturnMoved:
		*t.Timing(id) = Delay{}
	case topo.Kept:
		if t.Timing(id).Run > 0 {
			keepHopRTTs(&flow.Path, &before)
		}
	}
}

// keepHopRTTs undoes what a trace taught of usual round trips. A hop that is
// first timed while its flow is slow would look well for good.
func keepHopRTTs(path, before *topo.Path) {
	for i := range path.Links() {
		path.RTT[i] = 0
		if was := before.IndexOfTTL(path.TTL[i]); was >= 0 {
			path.RTT[i] = before.RTT[was]
		}
	}
}

// contradicts reports whether a path differs from the one before at a hop that had answered itself. Otherwise a guess was put right.
func (t *Tally) contradicts(path, before *topo.Path) bool {
	for i, l := range before.Links() {
		at := path.IndexOfTTL(before.TTL[i])
		if before.RTT[i] != 0 && at >= 0 && t.m.Links[path.Link[at]].Far != t.m.Links[l].Far {
			return true
		}
	}
	return false
}
