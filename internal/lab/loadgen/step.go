package loadgen

import (
	"slices"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const (
	maxTTL = 32
	// A trace ends after this many silent hops in a row, each asked up to hopTries times.
	maxGap   = 6
	hopTries = 2
)

// step makes one batch.
type step struct {
	*Drone
	oracle  *Oracle
	batch   *evidence.Batch
	now     clock.Time
	seconds float64
	// rtts is carved up among the batch's records.
	rtts []time.Duration
}

// obey traces before it probes, as an agent does.
func (s *step) obey() {
	for _, o := range s.orders {
		f, order := s.find(o.Flow), traceOrder{o.Flow, o.TTL, o.Retrace}
		if f == nil || !f.traced {
			continue
		}
		if f.wantedAt = s.now; o.Retrace == 0 || s.obeyed[order] {
			continue
		}
		// One trace serves the orders for all of a flow's hops.
		done := slices.ContainsFunc(s.batch.Traces, func(t evidence.Trace) bool { return t.Flow == f.ref })
		if !done && s.credit > maxTTL {
			s.trace(f)
			done = true
		}
		s.obeyed[order] = done
	}
	for i := len(s.flows) - 1; i >= 0 && len(s.orders) > 0 && s.credit > maxTTL; i-- {
		if f := &s.flows[i]; f.sibling && !f.traced {
			s.trace(f)
		}
	}
	for _, o := range s.orders {
		if f := s.find(o.Flow); f != nil && f.traced && !f.mirror {
			s.probe(f, o.TTL, int(float64(o.Rate)*s.seconds+s.random.Float64()))
		}
	}
}

// traceDue traces new flows as fast as their destinations' leases allow, and one old flow now and then.
func (s *step) traceDue() {
	for i := range s.flows {
		f := &s.flows[i]
		if !f.traced && s.credit > maxTTL && s.random.Float64() < f.lease*s.seconds/float64(2*s.perTarget) {
			s.trace(f)
		}
	}
	if n := len(s.flows); s.credit > maxTTL && s.random.Float64() < float64(n)*s.seconds/retraceEvery.Seconds() {
		if f := &s.flows[s.random.IntN(n)]; f.traced {
			s.trace(f)
		}
	}
}

func (s *step) trace(f *flow) {
	if !f.defined {
		s.batch.Flows = append(s.batch.Flows, evidence.FlowDef{Ref: f.ref, Agent: s.id.Agent, Site: s.hello.Site, Flow: f.Flow})
	}
	f.defined, f.traced = true, true
	t := evidence.Trace{Flow: f.ref, Time: s.now, Hops: make([]evidence.Hop, 0, maxTTL/2)}
	for ttl, gap := uint8(1), 0; ttl <= maxTTL && gap < maxGap && !t.Reached; ttl++ {
		var out emu.Outcome
		for try := 0; try < hopTries && !out.From.IsValid(); try++ {
			out = s.oracle.walker.Probe(s.now, f.Flow, ttl)
		}
		// A peer does not answer the way back of its own flow, but the trace has got there.
		if f.mirror && out.Arrived {
			out.From, out.Reached = f.Dst, true
		}
		if gap++; out.From.IsValid() {
			gap = 0
		}
		t.Hops = append(t.Hops, evidence.Hop{Addr: out.From, RTT: out.RTT, TTL: ttl, ReplyTTL: out.ReplyTTL})
		if t.Reached = out.Reached; s.oracle.labelled[out.From] && !out.Reached {
			t.Hops[ttl-1].Flags = evidence.Tunnel
		}
	}
	s.credit -= float64(len(t.Hops))
	s.batch.Traces = append(s.batch.Traces, t)
}

// probeSteadily scales the plan's rates down to what orders and traces have left.
func (s *step) probeSteadily() {
	var wanted float64
	for i := range s.flows {
		if s.flows[i].traced {
			wanted += s.flows[i].rate
		}
	}
	if wanted == 0 {
		return
	}
	seconds := (1 - s.thin) * min(s.seconds, min(s.credit, s.hello.Rate*s.seconds)/wanted)
	for i := range s.flows {
		if f := &s.flows[i]; f.traced {
			if f.due += f.rate * seconds; f.due >= 1 {
				f.due -= float64(s.probe(f, 0, int(f.due)))
			}
		}
	}
}

// probe sends up to n probes, spread over the step, and returns how many it sent.
func (s *step) probe(f *flow, ttl uint8, n int) int {
	if n = min(n, int(s.credit)); n <= 0 {
		return 0
	}
	if cap(s.rtts)-len(s.rtts) < n {
		s.rtts = make([]time.Duration, 0, int(s.credit))
	}
	s.credit -= float64(n)
	r := evidence.Probes{Flow: f.ref, Time: s.now, Sent: uint32(n), TTL: ttl, OneWay: f.oneWay && ttl == 0}
	first, gap := len(s.rtts), time.Duration(s.seconds*float64(time.Second))/time.Duration(n)
	for i := n - 1; i >= 0; i-- {
		out := s.oracle.probe(s.now.Add(-gap*time.Duration(i)), f, ttl, s.random)
		if out.From.IsValid() {
			s.rtts = append(s.rtts, out.RTT)
		}
		if r.OneWay && out.Arrived {
			r.Arrived++
		}
	}
	r.RTTs = s.rtts[first:]
	s.batch.Probes = append(s.batch.Probes, r)
	return n
}
