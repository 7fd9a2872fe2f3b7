package emu

import (
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Each link's delay is a power of two, so a round trip's time tells its links.
const threeSites = `
duration_s: 10
routers: [{id: a, transit: false}, {id: b, transit: false}, {id: c, transit: false}, {id: p}, {id: q}, {id: t}]
links:
- {id: a-p, a: a, b: p, a_addr: 10.0.0.0, b_addr: 10.0.0.1, delay_ms: 1}
- {id: q-a, a: q, b: a, a_addr: 10.0.1.0, b_addr: 10.0.1.1, delay_ms: 2, cost_ab: 9, cost_ba: 9}
- {id: b-p, a: b, b: p, a_addr: 10.0.2.0, b_addr: 10.0.2.1, delay_ms: 4}
- {id: b-q, a: b, b: q, a_addr: 10.0.3.0, b_addr: 10.0.3.1, delay_ms: 8, cost_ab: 9, cost_ba: 9}
- {id: c-p, a: c, b: p, a_addr: 10.0.4.0, b_addr: 10.0.4.1, delay_ms: 16}
- {id: p-t, a: p, b: t, a_addr: 10.0.5.0, b_addr: 10.0.5.1, delay_ms: 32}
- {id: q-t, a: q, b: t, a_addr: 10.0.6.0, b_addr: 10.0.6.1, delay_ms: 128, checks_source: true}
sites:
- {id: a, router: a, gateway: 10.1.0.254, agents: [10.1.0.1, 10.1.0.2], egresses: [a-p, q-a]}
- {id: b, router: b, gateway: 10.2.0.254, agents: [10.2.0.1], egresses: [b-q], borrow_sources: true}
- {id: c, router: c, gateway: 10.3.0.254, agents: [10.3.0.1], nat: 10.3.1.1, borrow_sources: true}
prefixes: [{prefix: 10.9.0.0/24, router: t}]
`

// lastDelivery is a handOver that also keeps who got the packet.
type lastDelivery struct {
	handOver
	agent int
}

func (d *lastDelivery) Deliver(agent int, at clock.Time, _ []byte) { d.agent, d.at = agent, at }

func TestAPacketLeavesByItsSenderAndComesHomeToItsAddress(t *testing.T) {
	sc, err := scenario.Parse("three.yaml", []byte(threeSites))
	if err != nil {
		t.Fatal(err)
	}
	const backMs = 33
	for name, c := range map[string]struct {
		by    Sender
		outMs float64
	}{
		"its owner":                         {Owner, 33},
		"the egress in use":                 {Sender{0, 1}, 33},
		"a standby egress":                  {Sender{0, 2}, 130},
		"a neighbour, past a source check":  {Sender{1, 2}, 130},
		"another site":                      {Sender{2, 0}, 36},
		"another site, into a source check": {Sender{2, 1}, 0},
		"another site, from behind its NAT": {Sender{3, 0}, 0},
	} {
		n, flow := New(sc, start), flowTo("10.9.0.1", evidence.UDP)
		path, ok := n.PathBy(c.by, start, flow, nil)
		var ms float64
		for _, step := range path {
			ms += sc.Links[step.Link].DelayMs
		}
		if ok != (c.outMs > 0) || ok && ms != c.outMs {
			t.Errorf("%s: PathBy gives %v, %v", name, path, ok)
		}
		for _, split := range []bool{false, true} {
			d := &lastDelivery{agent: none}
			for i := range sc.Routers {
				hosted := make([]bool, len(sc.Routers))
				hosted[i] = true
				d.walkers = append(d.walkers, n.Share(hosted, d))
			}
			first := d.walkers[n.agents[max(c.by.Agent, 0)].router]
			if !split {
				// The owner's packet leaves its path in the cache, under the same five-tuple.
				first = n.Share(nil, d)
				first.CachePaths(1)
				first.Probe(start, flow, 0)
			}
			first.Enter(c.by, start, packet.AppendProbe(nil, &flow, 64, 9))
			for first.Flush(); len(d.todo) > 0; d.todo = d.todo[1:] {
				d.todo[0]()
			}
			if c.outMs == 0 && d.agent != none || c.outMs > 0 && (d.agent != 0 || d.at != start.Add(scenario.Millis(c.outMs+backMs))) {
				t.Errorf("%s, split %v: agent %d got the reply after %v", name, split, d.agent, d.at.Sub(start))
			}
		}
	}
}
