package topo

import (
	"math"
	"net/netip"
	"time"
)

// MaxLinks is the most answering routers kept for one path. A longer path is
// treated as a trace that stopped short.
const MaxLinks = 40

// maxTTL bounds the hops that are read from a trace.
const maxTTL = 64

// rttUnit is the resolution of a hop's stored round trip.
const rttUnit = 20 * time.Microsecond

// Path is the routers that answered a flow's traces, as a chain of links. The
// destination is not part of it.
type Path struct {
	Len uint8
	// Reached is set if a trace got to the destination, Tail silent hops after the last link.
	Reached bool
	Tail    uint8
	// DestBack is how many hops the destination's replies travel, or 0 if unknown.
	DestBack uint8
	Link     [MaxLinks]LinkID
	// TTL, RTT and Back describe each link's far end: the TTL that reaches it,
	// its least round trip in rttUnit, and the hops that its replies travel.
	TTL  [MaxLinks]uint8
	RTT  [MaxLinks]uint16
	Back [MaxLinks]uint8
	// Restless is set if some of Scattered is only a guess from how often the flow moved.
	Restless bool
	// Scattered has bit t-1 set if the hop at TTL t balances per packet.
	Scattered uint64
	// Unheard has it set if that hop was asked, and has never answered this flow.
	Unheard uint64
	// Fresh has it set if that hop answered the trace at Flow.Traced.
	Fresh uint64
	// Tunnel has it set if that hop quoted an MPLS label.
	Tunnel uint64
}

// Links returns the links in order from the agent.
func (p *Path) Links() []LinkID { return p.Link[:p.Len] }

// Hops counts the routers, silent ones too.
func (p *Path) Hops() int {
	if p.Len == 0 {
		return int(p.Tail)
	}
	return int(p.TTL[p.Len-1] + p.Tail)
}

// HopRTT returns the least round trip to the far end of link i, or 0 if none was measured.
func (p *Path) HopRTT(i int) time.Duration { return time.Duration(p.RTT[i]) * rttUnit }

// IndexOfTTL returns the position of the link whose far end answers at ttl, or -1.
func (p *Path) IndexOfTTL(ttl uint8) int {
	for i, t := range p.TTL[:p.Len] {
		if t == ttl {
			return i
		}
	}
	return -1
}

// Hops returns the path's router addresses by TTL, with a zero Addr for each silent hop.
func (m *Map) Hops(p *Path) []netip.Addr {
	var hops []netip.Addr
	for _, id := range p.Links() {
		hops = append(hops, make([]netip.Addr, m.Links[id].Hidden)...)
		hops = append(hops, m.Addr(m.Links[id].Far))
	}
	return append(hops, make([]netip.Addr, p.Tail)...)
}

func packRTT(d time.Duration) uint16 {
	if d <= 0 {
		return 0
	}
	return uint16(min(d/rttUnit+1, math.MaxUint16))
}

// hopsBack guesses how far a reply travelled from the TTL left in it.
func hopsBack(replyTTL uint8) uint8 {
	switch {
	case replyTTL == 0:
		return 0
	case replyTTL <= 64:
		return 65 - replyTTL
	case replyTTL <= 128:
		return 129 - replyTTL
	}
	return 255 - replyTTL + 1
}
