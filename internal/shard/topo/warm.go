package topo

import (
	"runtime"

	"hopscope/internal/model/evidence"
)

// A large map is far larger than the processor's cache, so work on it mostly waits for memory. Go has no prefetch,
// but in a loop that does nothing except read, those waits overlap. So whoever knows what it will need has it fetched first.

// WarmFlows fetches some flows whole, with their links and routers.
func (m *Map) WarmFlows(ids []FlowID) {
	var sum uint64
	for _, id := range ids {
		f := &m.Flows[id]
		p := &f.Path
		sum += uint64(f.Agent) + uint64(p.Link[7]) + uint64(p.Link[20]) + uint64(p.TTL[0]) + uint64(p.RTT[8]) + uint64(p.Back[0])
		sum += uint64(f.Since) + f.Edited + uint64(f.Tuple.Size)
	}
	for _, id := range ids {
		for _, l := range m.Flows[id].Path.Links() {
			sum += uint64(m.Links[l].Far)
		}
	}
	for _, id := range ids {
		for _, l := range m.Flows[id].Path.Links() {
			sum += uint64(m.Addrs[m.Links[l].Far].Site)
		}
	}
	runtime.KeepAlive(sum)
}

// WarmHops fetches what finding the routers of some hops takes.
func (m *Map) WarmHops(hops []evidence.Hop) {
	var sum AddrID
	for i := range hops {
		sum += m.addrs.Guess(addrKey{ip: IPOf(hops[i].Addr)}.hash())
	}
	runtime.KeepAlive(sum)
}

// WarmLinks fetches some links.
func (m *Map) WarmLinks(ids []LinkID) {
	var sum AddrID
	for _, id := range ids {
		sum += m.Links[id].Far
	}
	runtime.KeepAlive(sum)
}

// WarmLinkFlows also fetches where their lists of flows lie.
func (m *Map) WarmLinkFlows(ids []LinkID) {
	sum := 0
	for _, id := range ids {
		sum += int(m.Links[id].Far) + len(m.LinkFlows(id))
	}
	runtime.KeepAlive(sum)
}
