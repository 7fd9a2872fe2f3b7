package shard

import (
	"fmt"
	"net/netip"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const fleetFlows, fleetCut = 500, time.Second / 4

// busyAgents bring the news.
const busyAgents = 4

// fleet is a shard whose agents have each traced fleetFlows flows, by ways of their own. A third of the paths skip a router.
type fleet struct {
	*Shard
	now  clock.Time
	seqs []uint64
}

func fleetAddr(kind, agent, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(10*kind + n>>8 + 1), byte(agent >> 8), byte(agent), byte(n)})
}

func newFleet(agents int) *fleet {
	f := &fleet{Shard: New(Config{Index: Of("ams"), Series: true}, new(Lists)), now: boundsEpoch, seqs: make([]uint64, agents)}
	for agent := range agents {
		b := evidence.Batch{Hello: &evidence.Hello{Site: "ams", Rate: fleetFlows}}
		for i := range fleetFlows {
			flow := evidence.Flow{Src: fleetAddr(1, agent, 0), Dst: fleetAddr(2, agent, i), Proto: evidence.UDP, SrcPort: 61000}
			trace := evidence.Trace{Flow: evidence.Ref(i), Time: f.now, Reached: true}
			for ttl, addr := range []netip.Addr{fleetAddr(3, agent, 0), fleetAddr(4, agent, i%4), fleetAddr(5, agent, i%16), flow.Dst} {
				trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(ttl + 1), Addr: addr, RTT: time.Millisecond, ReplyTTL: 60})
			}
			if i%3 == 0 {
				trace.Hops[1] = evidence.Hop{TTL: 2}
			}
			b.Flows, b.Traces = append(b.Flows, evidence.FlowDef{Ref: trace.Flow, Flow: flow}), append(b.Traces, trace)
		}
		f.send(agent, b)
	}
	f.probe(agents)
	f.cut()
	return f
}

func (f *fleet) send(agent int, b evidence.Batch) {
	f.seqs[agent]++
	b.ID = evidence.BatchID{Agent: fmt.Sprint("a", agent), Incarnation: 1, Seq: f.seqs[agent]}
	f.Add(&b, 0, 1<<f.config.Index)
}

// probe has the first agents probe each of their flows, and lose a few.
func (f *fleet) probe(agents int) {
	for agent := range agents {
		var b evidence.Batch
		for i := range fleetFlows {
			p := evidence.Probes{Flow: evidence.Ref(i), Time: f.now, Sent: 1}
			if (i+int(f.seqs[agent]))%50 != 0 {
				p.RTTs = []time.Duration{time.Millisecond}
			}
			b.Probes = append(b.Probes, p)
		}
		f.send(agent, b)
	}
}

func (f *fleet) cut() (*Report, []byte) {
	f.now = f.now.Add(fleetCut)
	return f.CutSeries(f.now)
}
