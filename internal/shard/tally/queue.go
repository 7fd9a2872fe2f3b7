package tally

import (
	"math"
	"reflect"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// Result is a probes record whose round trips lie in Queue.RTTs.
type Result struct {
	At   clock.Time
	Flow topo.FlowID
	// Agent is 0 if it stands for the replies of the mirror flow, which have no round trips.
	Agent topo.AgentID
	// Without OneWay, Arrived holds LostOut and LostBack of evidence.Probes, which keeps a result at 32 bytes.
	Sent, Replies, Arrived uint16
	TTL                    uint8
	OneWay                 bool
	// Sum marks one that counts only in the links' totals. It has no round trips.
	Sum   bool
	Order Order
	// Span is how many milliseconds before At the first of a sum was measured.
	// If it is Presumed, it is how many seconds after At the last may have been, and its greatest value stands for any.
	Span uint16
	// Whole numbers its entry in Queue.Wholes from 1, if its counts were scaled down.
	Whole uint32
}

// Whole is the true counts of a huge record.
type Whole struct{ Sent, Replies, Arrived uint32 }

// timed is how many round trips the result has.
func (r *Result) timed() int {
	if r.Agent == 0 || r.Sum {
		return 0
	}
	return int(r.Replies)
}

// sent is a result's true count.
func (q *Queue) sent(r *Result) uint32 {
	if r.Whole != 0 {
		return q.Wholes[r.Whole-1].Sent
	}
	return uint32(r.Sent)
}

// QueuedTrace is a trace that waits for the next cut. Its hops lie in Queue.Hops.
type QueuedTrace struct {
	At      clock.Time
	Flow    topo.FlowID
	Hops    int
	Reached bool
	Origin  topo.Origin
	// Surely, if set, is as in AddUndated.
	Surely clock.Time
}

// Queue holds evidence until a cut says what time it is. Only then can
// evidence dated in the future be told from the rest.
type Queue struct {
	Results []Result
	RTTs    []float32
	Traces  []QueuedTrace
	Hops    []evidence.Hop
	Wholes  []Whole
}

func (q *Queue) clone() Queue {
	return Queue{slices.Clone(q.Results), slices.Clone(q.RTTs), slices.Clone(q.Traces), slices.Clone(q.Hops), slices.Clone(q.Wholes)}
}

// emptied keeps a list's room, unless a flood has left far more than it needs now.
// A busy cluster's cuts are uneven, so one thin cut must not cost the room for a second's evidence.
func emptied[T any](list []T) []T {
	const usualBytes = 4 << 20
	if cap(list) > max(usualBytes/int(reflect.TypeFor[T]().Size()), 8*len(list)) {
		return nil
	}
	return list[:0]
}

// pieceResults ends a piece of the queue. One list for a flood's results would hold two copies of them each time that it grew.
const pieceResults = 1 << 17

// Saved returns the state with all the results that wait in one list. It shares the tally's memory.
func (t *Tally) Saved() State {
	for id := range t.Pasts {
		t.lent.Set(uint(id))
	}
	s := t.State
	if len(t.pieces) > 0 {
		s.Queue.Results = slices.Concat(append(t.pieces, s.Queue.Results)...)
	}
	return s
}

// Abandon follows a crash. It leaves in the queue what the cut had not started on, so nothing counts twice or crashes again.
// The result that it was counting is unplaced.
func (t *Tally) Abandon() {
	q := &t.Queue
	q.Results, t.pieces = t.Saved().Queue.Results, nil
	for _, trace := range q.Traces[:t.begun.traces] {
		q.Hops = q.Hops[trace.Hops:]
	}
	for _, result := range q.Results[:t.begun.results] {
		q.RTTs = q.RTTs[result.timed():]
	}
	if n := t.begun.results; n > 0 && q.Results[n-1].TTL == 0 && q.Results[n-1].Agent != 0 && int(q.Results[n-1].Whole) <= len(q.Wholes) {
		t.Unplaced += uint64(q.sent(&q.Results[n-1]))
	}
	q.Traces, q.Results = q.Traces[t.begun.traces:], q.Results[t.begun.results:]
}

// AddTrace queues a trace of the flow, taken at the given cluster time.
func (t *Tally) AddTrace(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	t.AddTraceOf(id, trace, at, 0)
}

// AddTraceOf is AddTrace for one that may be restated, or of unproved age.
func (t *Tally) AddTraceOf(id topo.FlowID, trace *evidence.Trace, at clock.Time, origin topo.Origin) {
	t.Queue.Traces = append(t.Queue.Traces, QueuedTrace{at, id, len(trace.Hops), trace.Reached, origin, 0})
	n := len(t.Queue.Hops)
	t.Queue.Hops = topo.Grown(t.Queue.Hops, n+len(trace.Hops))
	copy(t.Queue.Hops[n:], trace.Hops)
}

// AddUndated is AddTraceOf for a path whose time is by an unknown clock, but which surely held at some later one.
// If it is its flow's first, it stands for the probes from then on.
func (t *Tally) AddUndated(id topo.FlowID, trace *evidence.Trace, at, surely clock.Time, origin topo.Origin) {
	t.AddTraceOf(id, trace, at, origin)
	t.Queue.Traces[len(t.Queue.Traces)-1].Surely = surely
}

// AddProbes queues a result of the agent's flow, which may have overtaken a trace.
func (t *Tally) AddProbes(agent topo.AgentID, id topo.FlowID, p *evidence.Probes, at clock.Time) {
	t.queueResult(agent, id, p, uint32(len(p.RTTs)), at, arrival{})
}

// AddOrdered is AddProbes for a result of which more is known. That makes it cheaper.
func (t *Tally) AddOrdered(agent topo.AgentID, id topo.FlowID, p *evidence.Probes, at clock.Time, order Order) {
	t.queueResult(agent, id, p, uint32(len(p.RTTs)), at, arrival{order: order})
}

// AddSum queues results that were added up over the span before their time, which is the cluster's and under a minute.
// They no longer tell when each was lost or how slow it was.
func (t *Tally) AddSum(agent topo.AgentID, id topo.FlowID, p *evidence.Probes, replies uint32, span time.Duration) {
	t.queueResult(agent, id, p, replies, p.Time, arrival{sum: true, span: uint16((span + time.Millisecond - 1) / time.Millisecond)})
}

// AddPresumed queues results of unproved age, which were measured within some time after their own. They count only in the totals.
func (t *Tally) AddPresumed(agent topo.AgentID, id topo.FlowID, p *evidence.Probes, replies uint32, at clock.Time, within time.Duration) {
	if p.TTL == 0 {
		span := uint16(min(math.Ceil(within.Seconds()), math.MaxUint16))
		t.queueResult(agent, id, p, replies, at, arrival{sum: int(replies) > len(p.RTTs), order: Presumed, span: span})
	}
}

// arrival holds the fields of a Result that say how it came.
type arrival struct {
	sum   bool
	order Order
	span  uint16
}

func (t *Tally) queueResult(agent topo.AgentID, id topo.FlowID, p *evidence.Probes, replies uint32, at clock.Time, o arrival) {
	if p.Sent == 0 {
		return
	}
	sent, replies, arrived := p.Sent, min(replies, p.Sent), min(p.Arrived, p.Sent)
	// A huge record is scaled down, which keeps its rates. Links' totals take it whole.
	q, whole := &t.Queue, uint32(0)
	if scale := sent/(math.MaxUint16/4) + 1; scale > 1 {
		// The second is for the mirror flow.
		whole, arrived = uint32(len(q.Wholes))+1, max(arrived, replies)
		q.Wholes = append(q.Wholes, Whole{sent, replies, arrived}, Whole{arrived, replies, replies})
		sent, replies, arrived = sent/scale, replies/scale, arrived/scale
	}
	if len(q.Results) >= pieceResults {
		t.pieces, q.Results = append(t.pieces, q.Results), make([]Result, 0, pieceResults+1)
	}
	// Filled in place, since copying a struct just after writing its fields stalls the processor.
	q.Results = append(q.Results, Result{})
	r := &q.Results[len(q.Results)-1]
	r.At, r.Flow, r.Agent, r.TTL, r.OneWay, r.Whole = at, id, agent, p.TTL, p.OneWay, whole
	r.Sum, r.Order, r.Span = o.sum, o.order, o.span
	r.Sent, r.Replies, r.Arrived = uint16(sent), uint16(replies), uint16(max(arrived, replies))
	if !p.OneWay {
		r.Arrived = uint16(p.LostOut)<<8 | uint16(p.LostBack)
	}
	for _, rtt := range p.RTTs[:r.timed()] {
		q.RTTs = append(q.RTTs, milliseconds(rtt))
	}
	// The replies of a one-way result count as probes of the mirror flow.
	if p.OneWay && p.TTL == 0 && r.Arrived > 0 && t.m.Flows[id].Mirror != 0 {
		q.Results = append(q.Results, Result{
			At: at, Flow: t.m.Flows[id].Mirror, Sent: r.Arrived, Replies: r.Replies, Arrived: r.Replies, OneWay: true,
			Sum: o.sum, Order: o.order, Span: o.span, Whole: whole + min(whole, 1),
		})
	}
}
