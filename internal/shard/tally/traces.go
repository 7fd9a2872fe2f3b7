package tally

import (
	"runtime"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// warmTraces are best fetched together. Each touches about a hundred lines of the cache.
const warmTraces = 16

func (t *Tally) applyTraces() {
	q := &t.Queue
	hops := q.Hops
	for i, queued := range q.Traces {
		if i%warmTraces == 0 {
			t.warmTraces(q.Traces[i:min(i+warmTraces, len(q.Traces))], hops)
		}
		t.begun.traces++
		trace := evidence.Trace{Hops: hops[:queued.Hops], Reached: queued.Reached}
		hops = hops[queued.Hops:]
		if at, ok := t.dated(queued.At); ok {
			if queued.Origin&topo.Presumed == 0 {
				t.m.Heard(t.m.Flows[queued.Flow].Agent, at)
			}
			t.Flows[queued.Flow].Active = uint32(SecondOf(t.Now))
			stamp := topo.Stamp{At: queued.At, Cut: t.Now, Origin: queued.Origin}
			if queued.Surely > queued.At && t.m.Flows[queued.Flow].Traced == 0 {
				stamp.At, stamp.Cut = queued.Surely, at // The path is no fresher for that.
			}
			t.dropVague(queued.Flow)
			t.applyTrace(queued.Flow, &trace, stamp)
			t.reviewVague(queued.Flow)
			t.News.Traced = append(t.News.Traced, queued.Flow)
		}
	}
	q.Traces, q.Hops, t.begun.traces = emptied(q.Traces), emptied(q.Hops), 0
}

// warmTraces fetches what some traces will touch. Their hops come first in the list.
func (t *Tally) warmTraces(traces []QueuedTrace, hops []evidence.Hop) {
	var room [warmTraces]topo.FlowID
	ids, hopCount, sum := room[:0], 0, uint64(0)
	for i := range traces {
		f := &t.Flows[traces[i].Flow]
		ids = append(ids, traces[i].Flow)
		hopCount += traces[i].Hops
		sum += uint64(f.Newest) + uint64(f.Tried)
	}
	t.m.WarmFlows(ids)
	t.m.WarmHops(hops[:hopCount])
	for _, id := range ids {
		for _, l := range t.m.Flows[id].Path.Links() {
			sum += t.Links[min(int(l), len(t.Links)-1)].Sent
		}
	}
	runtime.KeepAlive(sum)
	if t.Recorder != nil {
		t.Recorder.WarmPaths(ids)
	}
}

func (t *Tally) applyTrace(id topo.FlowID, trace *evidence.Trace, stamp topo.Stamp) {
	f, flow, at := &t.Flows[id], &t.m.Flows[id], stamp.ByCut()
	t.before = flow.Path
	first, before, since, from := flow.Traced == 0, &t.before, flow.Since, flow.PathFrom()
	old := stamp.At < flow.LastStated()
	change := t.m.Apply(id, trace, stamp)
	if t.noteRestless(id); flow.Loose {
		f.owes(0, 0)
		t.closeJournal(id)
		return
	}
	if first {
		if t.begin(id, stamp.At); !t.Usable(id) {
			f.Futile = f.Lost
		}
		return
	}
	// An amendment is dated when it was made, and a trace that had begun by then may yet show another path.
	if change != topo.Moved && stamp.States(trace) {
		if old {
			defer t.applyOldTrace(id, trace, stamp)
		} else if t.mayLackTraces(id) {
			t.sight(id, trace, stamp.At)
		}
	}
	old = old && change != topo.Moved
	// A flow that is slow as well has left its way, and the old round trip would make it slow for good.
	if change == topo.Kept && flow.Path.Link != before.Link && t.m.MayHaveMoved(&flow.Path, before, at) {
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
		t.recordPath(id, before, change, since, at)
		if t.Grow(); !old && (change == topo.Moved || flow.Recorded && flow.Path.Restless) {
			t.leave(id, before, from, stamp.At)
		} else {
			t.fillHole(id, before, from, stamp.At)
		}
	}
	switch change {
	case topo.Moved:
		if t.contradicts(&flow.Path, before) || flow.Path.Reached && before.Reached && flow.Path.Hops() != before.Hops() {
			t.News.Moves++
		}
		*t.Timing(id) = Delay{}
		t.restart(f, SecondOf(at))
	case topo.ReturnMoved:
		*t.Timing(id) = Delay{}
	case topo.Kept:
		if t.Timing(id).Run > 0 {
			keepHopRTTs(&flow.Path, before)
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
