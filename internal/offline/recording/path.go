package recording

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// path builds a trace from a tool that may report several replies for a TTL.
type path map[uint8]reply

// reply is a hop, with what its type says of arrival. A router may answer from the destination's own address.
type reply struct {
	evidence.Hop
	kind replyKind
}

type replyKind uint8

const (
	untold replyKind = iota
	// expired is a router's "time exceeded".
	expired
	// arrived is a reply that only the destination gives, from whichever of its addresses.
	arrived
)

func (p path) add(hop evidence.Hop) { p.addReply(reply{Hop: hop}) }

// addReply keeps the first measured reply of each TTL. Replies from two addresses
// mean that the hop has no one address.
func (p path) addReply(r reply) {
	old, seen := p[r.TTL]
	switch {
	case r.TTL == 0 || old.Flags&evidence.PerPacket != 0:
	case !seen || !old.Addr.IsValid():
		p[r.TTL] = r
	case !r.Addr.IsValid() || r.Flags&evidence.Inferred != 0:
	case old.Flags&evidence.Inferred != 0:
		p[r.TTL] = r
	case old.Addr != r.Addr:
		p[r.TTL] = reply{Hop: evidence.Hop{TTL: r.TTL, Flags: evidence.PerPacket}}
	}
}

// addPath adds a trace that ends where the destination first answers. Where a tool
// gives no type, a reply from the destination's address is a router's if other routers follow it.
func (p *parser) addPath(def evidence.FlowDef, hops path, when clock.Time) {
	if len(hops) == 0 {
		p.skip("trace with no hops")
		return
	}
	ttls, trace := slices.Sorted(maps.Keys(hops)), evidence.Trace{Time: when}
	end, routerFollows := len(ttls), false
	for i, ttl := range slices.Backward(ttls) {
		switch r := hops[ttl]; {
		case p.reading >= byAddress:
			if r.Addr == def.Flow.Dst {
				end, trace.Reached = i+1, true
			}
		case r.kind == arrived, r.kind == untold && r.Addr == def.Flow.Dst && !routerFollows:
			end, trace.Reached = i+1, true
		case r.Addr.IsValid():
			routerFollows = true
		}
	}
	for _, ttl := range ttls[:end] {
		trace.Hops = append(trace.Hops, hops[ttl].Hop)
	}
	if trace.Reached {
		trace.Hops[end-1].Addr = def.Flow.Dst
	}
	p.addTrace(def, trace)
}

// refusedHop stands for an unreachable message, whose sender need not be at this TTL.
func (p *parser) refusedHop(ttl uint8) evidence.Hop {
	p.skip("unreachable message from a router, read as a silent hop")
	return evidence.Hop{TTL: ttl}
}

// quoteFlags reads what a reply quoted. A nil TTL was not reported.
func quoteFlags(quotedTTL *int, labelled bool) (flags evidence.HopFlags) {
	if quotedTTL != nil && *quotedTTL == 0 {
		flags |= evidence.ZeroTTL
	}
	if labelled {
		flags |= evidence.Tunnel
	}
	return flags
}

// unknownAddr stands in for an end that a tool names without its address.
func unknownAddr(other netip.Addr) netip.Addr {
	if other.Is6() {
		return netip.IPv6Unspecified()
	}
	return netip.IPv4Unspecified()
}
