package emu

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// funnel has three sites at different distances from one policer.
const funnel = `
duration_s: 1000
routers: [{id: a}, {id: b}, {id: c}, {id: p}, {id: d}]
links:
- {id: ap, a: a, b: p, a_addr: 10.0.0.0, b_addr: 10.0.0.1, delay_ms: 4}
- {id: bp, a: b, b: p, a_addr: 10.0.0.2, b_addr: 10.0.0.3, delay_ms: 11}
- {id: cp, a: c, b: p, a_addr: 10.0.0.4, b_addr: 10.0.0.5, delay_ms: 60}
- {id: pd, a: p, b: d, a_addr: 10.0.0.6, b_addr: 10.0.0.7, police_pps: 1920}
sites:
- {id: a, router: a, gateway: 10.1.0.254, agents: [10.1.0.1]}
- {id: b, router: b, gateway: 10.2.0.254, agents: [10.2.0.1]}
- {id: c, router: c, gateway: 10.3.0.254, agents: [10.3.0.1]}
prefixes: [{prefix: 10.9.0.0/24, router: d, target: 10.9.0.1}]
`

func TestAFullPolicerDropsAsMuchFromNearAsFromFar(t *testing.T) {
	sc, err := scenario.Parse("funnel.yaml", []byte(funnel))
	if err != nil {
		t.Fatal(err)
	}
	// Together the sites send a quarter more than passes.
	const step, steps, perStep = 25 * time.Millisecond, 400, 20
	for _, held := range []bool{true, false} {
		n, answered := New(sc, start), map[netip.Addr]float64{}
		w := n.Walker()
		w.holding = held
		deliver := func(_ clock.Time, b []byte) { answered[netip.AddrFrom4([4]byte(b[16:]))]++ }
		for i := range steps {
			for turn, a := range sc.Agents() {
				at, f := start.Add(time.Duration(i)*step), evidence.Flow{Src: a.Addrs[0], Dst: addr("10.9.0.1"), Proto: evidence.TCP}
				if !held {
					at = at.Add(time.Duration(turn) * step / 3) // as lanes take turns on the wall clock
				} else if turn == 0 {
					at = at.Add(-step / 2) // as a reflector's answers are dated
				}
				for id := range uint16(perStep) {
					w.Send(at, packet.AppendProbe(nil, &f, 64, id+1), deliver)
				}
			}
			n.Settle([]*Walker{w}, 1)
			w.AnswerHeld(deliver)
		}
		for _, a := range sc.Agents() {
			if loss := 1 - answered[a.Addrs[0]]/(steps*perStep); math.Abs(loss-0.2) > 0.03 {
				t.Errorf("held %v: site %s loses %.3f, and not a fifth", held, a.Site, loss)
			}
		}
	}
}
