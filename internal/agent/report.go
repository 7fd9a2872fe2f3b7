package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

const (
	helloEvery = 30 * time.Second
	// maxWeights keeps a hello to a small part of the largest batch.
	maxWeights = 20_000
	// flowsPerBatch new flows and their traces do the same.
	flowsPerBatch = 4096
)

// report gathers the next batch.
type report struct {
	// next collects flows, traces and retirements as they happen.
	next evidence.Batch
	// out is the batch last handed over, whose memory the next one reuses.
	out     evidence.Batch
	asked   []*graph.Host
	seq     uint64
	helloAt clock.Time
	// shuns is that of the hello.
	shuns []netip.Addr
	// unstated flows have yet to be reported again.
	unstated []*flow
	// pressing says that the cluster waits for a trace in next.
	pressing bool
}

// Times between batches. Each 100 ms of them delays a result by 50, and the next order by as much again.
const (
	// FlushInterval holds for an agent with no orders.
	FlushInterval = 500 * time.Millisecond
	// orderedFlush gives each of the cluster's cuts a batch.
	orderedFlush = 250 * time.Millisecond
	// promptFlush holds when an ordered trace is ready, and for promptFor after a new order.
	promptFlush, promptFor = 100 * time.Millisecond, 2 * time.Second
)

// flushInterval is how long after one batch the next is due.
func (c *Core) flushInterval() time.Duration {
	switch o := &c.orders; {
	case c.report.pressing:
		return promptFlush
	case !o.focused || len(o.focus.Orders)+len(o.focus.Loans) == 0:
		return FlushInterval
	case c.now.Sub(o.freshAt) < promptFor:
		return promptFlush
	}
	return orderedFlush
}

// Flush returns what has been measured since the last call, perhaps nothing.
// The batch is valid until the next call. Every packet that arrived before the
// last tick must have been received, or it may be counted as lost.
func (c *Core) Flush(now clock.Time) *evidence.Batch {
	if now.Sub(c.now) > stallAfter {
		c.leaveOut(c.now, stalled)
	}
	c.restateSome()
	r := &c.report
	r.seq, r.pressing = r.seq+1, false
	r.next.Probes, r.next.Asks = r.out.Probes[:0], r.out.Asks[:0]
	r.out, r.next = r.next, evidence.Batch{}
	b := &r.out
	b.ID = evidence.BatchID{Agent: c.cfg.Name, Incarnation: c.cfg.Incarnation, Seq: r.seq}
	b.Impaired = c.Impaired()
	if now >= r.helloAt {
		r.helloAt = now.Add(helloEvery)
		b.Hello = &evidence.Hello{
			Site: c.cfg.Site, Addrs: c.cfg.Addrs, Rate: c.cfg.Rate, ReflectPort: c.cfg.ReflectPort, Weights: shares(c.targets.own),
			Shuns: c.report.shuns, Pins: true, Listens: !c.cfg.NoLending, Borrows: c.cfg.BorrowSources,
		}
	}
	c.collect(b)
	c.reportLoans(b)
	for _, h := range r.asked {
		b.Asks = append(b.Asks, evidence.Ask{Addr: h.Addr, Asked: h.Asked, Answered: h.Answered})
		h.Asked, h.Answered = 0, 0
	}
	r.asked = r.asked[:0]
	return b
}

// shares tells the cluster the weights of the agent's own targets, if they differ.
func shares(targets []plan.Target) (weights []evidence.Weight) {
	if !slices.ContainsFunc(targets, func(t plan.Target) bool { return t.Weight != targets[0].Weight }) {
		return nil
	}
	var total float64
	for _, t := range targets {
		total += t.Weight
	}
	for _, t := range targets[:min(len(targets), maxWeights)] {
		w := evidence.Weight{Prefix: t.Prefix, Share: t.Weight / total}
		if t.Addr.IsValid() {
			w.Prefix = netip.PrefixFrom(t.Addr, t.Addr.BitLen())
		}
		weights = append(weights, w)
	}
	return weights
}

// Reincarnate gives the agent a new identity, for when another process turns
// out to share its old one. It keeps its map.
func (c *Core) Reincarnate(incarnation uint64) {
	c.cfg.Incarnation, c.report.seq = incarnation, 0
	c.report.next = evidence.Batch{}
	c.restate()
}

// restate reports every flow and its path again.
func (c *Core) restate() {
	c.report.helloAt, c.report.unstated = 0, slices.Clone(c.flows.list)
}

// restateSome spreads a large agent's flows over batches that the cluster will take.
func (c *Core) restateSome() {
	r := &c.report
	for ; len(r.unstated) > 0 && len(r.next.Flows) < flowsPerBatch; r.unstated = r.unstated[1:] {
		if f := r.unstated[0]; !f.retired {
			c.reportFlow(f)
			c.reportTrace(f, f.path, nil, max(f.tracedAt, f.movedAt))
		}
	}
}

func (c *Core) reportFlow(f *flow) {
	next := &c.report.next
	next.Flows = append(next.Flows, evidence.FlowDef{Ref: f.ref, Agent: c.cfg.Name, Site: c.cfg.Site, Flow: f.key})
}

// reportTrace reports path as j found it. With no job, every hop is remembered.
func (c *Core) reportTrace(f *flow, path graph.Path, j *job, at clock.Time) {
	trace := evidence.Trace{Flow: f.ref, Time: at, Hops: make([]evidence.Hop, 0, len(path)), Reached: path.Reached()}
	scattered := c.scatteredFrom(f)
	for ttl := 1; ttl < len(path); ttl++ {
		out := evidence.Hop{TTL: uint8(ttl), Flags: evidence.Inferred}
		if j != nil && j.hops[ttl].probed() {
			out = evidence.Hop{TTL: uint8(ttl), RTT: j.hops[ttl].rtt, ReplyTTL: j.hops[ttl].replyTTL}
		}
		switch n := path[ttl]; {
		case n == nil && scattered != 0 && ttl >= scattered:
			out.Flags |= evidence.PerPacket
		case n == nil:
		case n.Steadiness == graph.PerPacket && out.ReplyTTL != 0:
			out.Addr, out.Flags = n.Host.Addr, evidence.PerPacket
		case n.Erratic():
			out.Flags |= evidence.PerPacket
		case j != nil && j.hops[ttl].state == silent:
		default:
			out.Addr, out.Flags = n.Host.Addr, out.Flags|n.Flags
		}
		trace.Hops = append(trace.Hops, out)
	}
	c.report.next.Traces = append(c.report.next.Traces, trace)
}

// Unreported reports whether anything measured has yet to be flushed.
func (c *Core) Unreported() bool {
	next := &c.report.next
	return c.inflight.judged < c.inflight.next || len(c.outcomes.overdue)+len(next.Traces)+len(next.Retired)+len(next.AliasTests) > 0
}
