package agent

import (
	"net/netip"
	"slices"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// The cluster pins the flows that its verdicts rest on. The agent holds each pinned tuple that it could have chosen itself,
// answered or not, and whichever of the cluster's targets it is assigned. Nothing keeps a pinned flow from being retired with its target:
// it is then made again, and the cluster knows it by its tuple.

// holdPins finds or makes the flow of each pin.
func (c *Core) holdPins() {
	o := &c.orders
	if len(o.focus.Pins)+len(o.pinned) == 0 {
		return
	}
	before := o.pinned
	o.pinned = make(map[evidence.Flow]*flow, len(o.focus.Pins))
	var missing []evidence.Flow
	for _, pin := range o.focus.Pins {
		key := pin.Flow
		if !pin.Listed && !toPeer(key) && !c.ownTarget(key.Dst) {
			continue // Taking a target off the list is how an operator stops its probes.
		}
		if f := before[key]; f != nil && (f.job != nil && !f.retired || c.flows.byRef[f.ref] == f) {
			o.pinned[key] = f
		} else {
			o.pinned[key], missing = nil, append(missing, key)
		}
	}
	if len(missing) == 0 {
		return
	}
	for _, f := range c.flows.list {
		if held, pinned := o.pinned[f.key]; pinned && held == nil {
			o.pinned[f.key] = f
		}
	}
	for _, key := range missing {
		if o.pinned[key] == nil && c.tracer.urgent.Len() < maxUrgentJobs {
			o.pinned[key] = c.makePinned(key)
		}
	}
}

func toPeer(key evidence.Flow) bool {
	return key.Proto == evidence.UDP && key.SrcPort-FirstPeerPort < PeerPorts
}

func (c *Core) ownTarget(addr netip.Addr) bool {
	return slices.ContainsFunc(c.targets.own, func(t plan.Target) bool { return t.Addr == addr || !t.Addr.IsValid() && t.Prefix.Contains(addr) })
}

// hasPin reports whether any flow to t is pinned.
func (c *Core) hasPin(t *target) bool { return slices.ContainsFunc(t.flows, c.isPinned) }

func (c *Core) isPinned(f *flow) bool { return c.orders.pinned[f.key] == f }

// makePinned starts the first trace of a pinned flow, which is kept even if that stops short. It returns nil if the flow may not be sent.
func (c *Core) makePinned(key evidence.Flow) *flow {
	t := c.targetFor(key)
	if t == nil {
		return nil
	}
	f := &flow{key: key, target: t, sibling: true, slowest: t.rtt}
	t.rushing++
	// A witness may be dead, and must not wait to be asked its distance.
	if j := c.startJob(f, sibling, true); t.length > 0 || !evidence.IsEgress(c.cfg.Name) {
		j.start = max(t.length, 1)
	}
	return f
}

// findDistance starts a trace about where its host is, and reports whether it has. From the first hop, it would end at any three that give no answer.
func (c *Core) findDistance(j *job) bool {
	if c.pursue(j, 0) != settled {
		return false
	}
	j.start = c.firstTTL(j)
	if at := slices.IndexFunc(c.targets.list, func(t *target) bool { return t.length > 0 }); at >= 0 && j.hops[0].state != measured {
		j.start = c.targets.list[at].length
	}
	return true
}

// targetFor returns the target that a flow belongs to, or nil if the agent may not send it.
// A host that is not being watched in that way gets an unlisted target.
func (c *Core) targetFor(key evidence.Flow) *target {
	if !c.mayProbe(key.Dst) || !c.sendsFrom(key.Src) || key.Src.Is4() != key.Dst.Is4() || key.Label > packet.MaxLabel {
		return nil
	}
	if toPeer(key) {
		// Any other reflector would ignore this agent, which would pass for loss.
		if t := c.targets.byKey[targetKey{addr: netip.AddrPortFrom(key.Dst, key.DstPort)}]; t != nil && t.src == key.Src {
			return t
		}
		return nil
	}
	by := methodOf(key)
	if by < 0 || key.SrcPort-FirstPort >= portCount || c.isFiltered(key, by) {
		return nil
	}
	suits := func(t *target) bool {
		return t.role == watched && t.alive && !t.dropped && t.host.Addr == key.Dst && t.src == key.Src && int(t.method) == by
	}
	if at := slices.IndexFunc(c.targets.list, suits); at >= 0 {
		return c.targets.list[at]
	}
	// Its route has moved to another uplink, whose provider would drop probes from the old address.
	moved := func(t *target) bool { return t.role == watched && t.host.Addr == key.Dst && t.formerSrc == key.Src }
	if slices.ContainsFunc(c.targets.list, moved) {
		return nil
	}
	for _, pin := range c.orders.focus.Pins {
		if f := c.orders.pinned[pin.Flow]; f != nil && suits(f.target) {
			return f.target
		}
	}
	t := c.unlistedTarget(key)
	t.method, t.rationed = uint8(by), uint8(by) == datagramMethod
	return t
}

// unlistedTarget returns a target that gets no flows of its own. Those that it is given go with its last pin.
func (c *Core) unlistedTarget(key evidence.Flow) *target {
	t := &target{unlisted: true, src: key.Src, host: c.graph.Host(key.Dst), port: key.SrcPort, search: search{alive: true}}
	t.queued = true // It never leaves this state, so it is never served.
	c.newDest(t)
	return t
}

// dropUnlisted ends all work on the unlisted targets that are forbidden, or whose source the host has lost.
func (c *Core) dropUnlisted() {
	unlisted := map[*target]bool{}
	var lapsed []*target
	review := func(t *target) {
		if t.unlisted && !unlisted[t] {
			if unlisted[t] = true; !c.mayProbe(t.host.Addr) || !c.sendsFrom(t.src) {
				lapsed = append(lapsed, t)
			}
		}
	}
	for _, f := range c.flows.list {
		review(f.target)
	}
	for j := range c.tracer.urgent.All() {
		review(j.flow.target)
	}
	for _, t := range lapsed {
		c.dropTarget(t)
	}
}

// sendsFrom reports whether the host has an address, and has not stopped using it.
func (c *Core) sendsFrom(addr netip.Addr) bool {
	if c.cfg.Holds != nil {
		return c.cfg.Holds(addr) && !slices.Contains(c.targets.disused, addr)
	}
	return slices.Contains(c.cfg.Addrs, addr)
}
