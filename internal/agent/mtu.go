package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
)

// A router that says "too big" is obeyed, as a host's traffic would obey it. A flow's probes always have
// the size that the cluster was told, so a flow that must shrink ends, and another takes its ports.
// There are two exceptions. One is a witness of the very link that the router speaks of: see fitWitnesses.
// And a flow that has shrunk tries the full size itself, since only a flow that has worked can show a new hole.

const (
	// mtuLasts is as in Linux and RFC 1191.
	mtuLasts = 10 * time.Minute
	// leastMTU is that of IPv4.
	leastMTU = 68
	// One error accounts for lost probes for warningLasts, since routers ration them.
	warningLasts = 30 * time.Second
)

// pathMTU is what a padded flow has been told of its size.
type pathMTU struct {
	// mtu is what its path may take at most, by an error that came at warnedAt. It is 0 if a probe has arrived since.
	mtu      uint16
	warnedAt clock.Time
	// tooLong says that the error does apply to it.
	tooLong bool
	// fit is the length of a witness's probes until fitUntil.
	fit      uint16
	fitUntil clock.Time
	// Errors about its verdict's link, which leads to narrow, have kept coming from toldSince to toldAt.
	narrow            *graph.Host
	toldSince, toldAt clock.Time
	// unsent counts its probes in a row that the host refused while it took small ones.
	unsent uint8
	// growAt is when a flow that has shrunk tries the full size again. grewAt is when it did, or 0 if a probe has arrived since.
	growAt, grewAt clock.Time
	// full is the size that it is trying, or 0.
	full uint16
}

// size is the length of f's padded probes, unless they are fitted.
func (f *flow) size() uint16 { return max(f.key.Size, f.padding.full) }

func (p *probe) length() int { return packet.SYNLen(p.flow.key.Src.Is6()) + int(p.padded) }

func (m *pathMTU) warned(at clock.Time) bool { return m.mtu != 0 && at.Sub(m.warnedAt) < warningLasts }

// heedTooBig reports whether p says that a packet was too big. If that was a probe, it warns the flows that may cross p's sender.
func (c *Core) heedTooBig(p *packet.Packet) bool {
	mtu, tooBig := p.NextHopMTU()
	if !tooBig {
		return false
	}
	r := reply{from: p.Flow.Src}
	asked := c.matchError(p, &r)
	if asked == nil || asked.padded == 0 {
		return true
	}
	if length := asked.length(); mtu < leastMTU || mtu >= length {
		mtu = max(leastMTU, min(MinFullSize, length*7/8)) // It gives no figure that makes sense.
	}
	asked.disregard()
	c.warnOthers(asked, &r, uint16(mtu))
	c.shrink(asked.flow, uint16(mtu))
	return true
}

// warnOthers knows a router by the hops after it too, since it may be silent, and has an address for each way in.
func (c *Core) warnOthers(asked *probe, r *reply, mtu uint16) {
	// A flow that died longer ago than this, and leaves the router by another link, has another reason.
	const lately = 5 * time.Second
	place := func(path graph.Path) int {
		return slices.IndexFunc(path, func(n *graph.Node) bool { return n != c.graph.Root && meets(n, r.from) })
	}
	way := asked.flow.path
	if j := asked.flow.job; j != nil && asked.flow.padding.proving {
		way = c.path(j)
	}
	at := place(way)
	if at < 0 {
		at = int(asked.wireTTL()) - int(r.quotedTTL) + 1
	}
	narrow, onward := hostAfter(way, at), map[*graph.Host]bool{}
	for _, f := range c.flows.list {
		if at := place(f.path); at >= 0 {
			onward[hostAfter(f.path, at)] = true
		}
	}
	// Another error for a link that is known to be narrow says nothing new of the router's other links.
	news := !slices.ContainsFunc(c.flows.list, func(f *flow) bool {
		return f.padding.tooLong && f.padding.warned(c.now) && slices.ContainsFunc(f.path[1:], func(n *graph.Node) bool { return n != nil && n.Host == narrow })
	})
	for _, f := range c.flows.list {
		mayShare := news && (!f.dead() || c.now.Sub(f.diedAt) < lately)
		if f.size() > mtu && slices.ContainsFunc(f.path[1:], func(n *graph.Node) bool { return n != nil && (n.Host == narrow || mayShare && onward[n.Host]) }) {
			f.padding.mtu, f.padding.warnedAt = mtu, c.now
		}
	}
	c.fitWitnesses(narrow, mtu)
}

// fitWitnesses shortens the probes of the pinned flows that lead to narrow, if a verdict watches the link to it.
// A hole is mended once its own router says "too big" and what obeys that arrives. Only its witnesses can show so.
func (c *Core) fitWitnesses(narrow *graph.Host, mtu uint16) {
	// The router must keep saying it, or a passing change of MTU would clear a hole that is still there.
	const steadyFor, fitLasts = 10 * time.Second, 2 * time.Second
	isNarrow := func(n *graph.Node) bool { return n != nil && n != c.graph.Root && n.Host == narrow }
	watched := false
	for _, order := range c.orders.focus.Orders {
		f := c.flows.byRef[order.Flow]
		if f == nil || f.key.Size == 0 || order.Rate == 0 || !c.isPinned(f) {
			continue
		}
		at := slices.IndexFunc(f.path, isNarrow)
		if at >= 0 && int(order.TTL) > at {
			return // Shorter probes would clear a hole further on.
		}
		watched = watched || int(order.TTL) == at
	}
	for _, f := range c.flows.list {
		p := &f.padding
		goesOn := p.narrow == narrow && c.now.Sub(p.toldAt) < steadyFor
		if !watched && !goesOn || f.size() <= mtu || !c.isPinned(f) || !slices.ContainsFunc(f.path, isNarrow) {
			continue
		}
		if p.toldAt, p.tooLong = c.now, true; !goesOn {
			p.narrow, p.toldSince = narrow, c.now
		} else if c.now.Sub(p.toldSince) >= steadyFor {
			p.fit, p.fitUntil = mtu, c.now.Add(fitLasts)
		}
	}
}

// padLength is the length of f's padded probes now.
func (c *Core) padLength(f *flow) uint16 {
	if c.now < f.padding.fitUntil {
		return f.padding.fit
	}
	return min(f.size(), MaxFullSize)
}

// fitted reports whether p, which is padded, was cut to what its router takes.
func (p *probe) fitted() bool { return p.length() <= int(p.flow.padding.fit) }

// hostAfter returns the first that is known past ttl, or nil.
func hostAfter(path graph.Path, ttl int) *graph.Host {
	for ttl = max(ttl, 0) + 1; ttl < len(path); ttl++ {
		if path[ttl] != nil {
			return path[ttl].Host
		}
	}
	return nil
}

// shrink takes the news that f's path takes no more than mtu.
func (c *Core) shrink(f *flow, mtu uint16) {
	switch p := &f.padding; {
	case f.size() <= mtu:
	case p.proving:
		f.key.Size, p.tries, p.growAt = mtu, 0, c.now.Add(mtuLasts) // The cluster has yet to hear of it.
	default:
		p.mtu, p.warnedAt, p.tooLong = mtu, c.now, true
	}
}

// excusedByMTU reports whether p, whose time is up, may have been too big for a router that has said so.
func (p *probe) excusedByMTU() bool {
	m := &p.flow.padding.pathMTU
	if p.padded == 0 || p.fitted() {
		return false
	}
	if !m.warned(p.sent) {
		// The router gets time to say it again, but only its word shrinks the flow.
		return m.grewAt != 0 && p.sent.Sub(m.grewAt) < warningLasts || p.length() > int(p.flow.size())
	}
	m.tooLong = m.tooLong || p.ttl == 0 && p.fate == lost
	return true
}

// noteUnsent takes a long probe that the host has refused. Its length was the reason only if small ones go on leaving.
func (c *Core) noteUnsent(f *flow) {
	const enough = 2
	p := &f.padding
	if !c.launch(f, 0, witness) {
		p.unsent = 0
	} else if p.unsent = min(p.unsent+1, enough); p.unsent == enough {
		c.shrink(f, MinFullSize)
	}
}

// reviewSize replaces f if it is too long, or has been short for long enough.
func (c *Core) reviewSize(f *flow) {
	switch p := &f.padding; {
	case p.tooLong && p.warned(c.now) && p.mtu == f.key.Size:
		p.pathMTU = pathMTU{growAt: c.now.Add(mtuLasts)}
	case p.tooLong && p.warned(c.now):
		c.resize(f, p.mtu).padding.growAt = c.now.Add(mtuLasts)
	case p.full != 0 && p.grewAt == 0:
		c.resize(f, p.full)
	case p.full == 0 && p.growAt != 0 && c.now >= p.growAt && !f.dead():
		p.full, p.grewAt = uint16(c.cfg.Kinds.FullSize), c.now
	}
}

// resize retires f, and returns the flow that goes on along its path.
func (c *Core) resize(f *flow, size uint16) *flow {
	path := f.path
	g := &flow{
		key: f.key, target: f.target, sibling: f.sibling,
		inferred: f.inferred, unheard: f.unheard, shunned: f.shunned, withdrawn: f.withdrawn,
		tracedAt: f.tracedAt, movedAt: f.movedAt, keptAt: c.now,
		usualRTT: f.usualRTT, slowest: f.slowest, usualReplyTTL: f.usualReplyTTL, halfOpen: f.halfOpen,
	}
	g.key.Size = size
	c.retire(f)
	c.keep(g)
	c.setPath(g, path)
	c.reportTrace(g, path, nil, c.now)
	if g.doubted = f.doubted || f.suspects != 0 || f.repairing; g.doubted {
		c.queueRepair(repair{flow: g})
	}
	return g
}
