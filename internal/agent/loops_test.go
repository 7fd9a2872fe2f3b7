package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// turnBack has the router at a TTL pass the flows that match to and fro with the router before it, which answers from back.
func (w *world) turnBack(a *testAgent, ttl int, back netip.Addr, match func(path []netip.Addr) bool) {
	send := a.send
	a.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if p.Parse(b) != nil || int(p.TTL) <= ttl || !match(w.truePath(p.Flow, at)) {
			return send(at, b)
		}
		if from := [2]netip.Addr{w.truePath(p.Flow, at)[ttl-1], back}[(int(p.TTL)-ttl)%2]; p.TTL < 60 {
			w.deliver(at.Add(testTick), packet.AppendError(nil, packet.TimeExceeded, from, 250, b, nil))
		}
		return true
	}
}

func TestALoopIsAMoveOnlyBesideAWayThatWorks(t *testing.T) {
	back := netip.MustParseAddr("100.127.0.1")
	for name, c := range map[string]struct {
		ttl          int
		branch, host bool
	}{"on every way": {ttl: 4}, "on one branch": {ttl: 3, branch: true}, "for one host": {ttl: 4, host: true}} {
		t.Run(name, func(t *testing.T) {
			w, a := watch(t, small(3), 20)
			router, before := w.truePath(a.flows.list[0].key, w.now)[c.ttl-1], len(a.traces)
			host := a.flows.list[0].key.Dst
			w.turnBack(a, c.ttl, back, func(path []netip.Addr) bool {
				return (!c.branch || path[c.ttl-1] == router) && (!c.host || path[len(path)-1] == host)
			})
			w.runUntil(25)
			var orders []plan.Order
			for _, f := range a.flows.list {
				orders = append(orders, plan.Order{Flow: f.ref, Rate: 1, TTL: uint8(c.ttl + 1)})
			}
			w.order(a, orders...)
			w.runUntil(60)
			traces := a.traces[before:]
			stopped := slices.ContainsFunc(traces, func(tr evidence.Trace) bool { return !tr.Reached })
			moved := slices.ContainsFunc(traces, func(tr evidence.Trace) bool {
				return slices.ContainsFunc(tr.Hops, func(h evidence.Hop) bool { return h.Addr == back })
			})
			if !stopped || moved != (c.branch || c.host) {
				t.Errorf("of %d traces, some stop short: %v, and some show the loop: %v", len(traces), stopped, moved)
			}
		})
	}
}
