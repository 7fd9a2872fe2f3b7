package agent

import (
	"maps"
	"net/netip"
	"slices"
)

// followAddresses moves the flows from an address that this host has lost, or has stopped using, to the one that it now uses.
// Their probes would fail to leave, or pass for loss. With no other address they stay, and show the site as cut off.
func (c *Core) followAddresses() {
	if c.cfg.Holds == nil {
		return
	}
	held := map[netip.Addr]bool{}
	lost := func(addr netip.Addr) bool {
		if _, asked := held[addr]; !asked {
			held[addr] = c.cfg.Holds(addr)
		}
		return !held[addr]
	}
	rerouted, moved, now := c.anyRerouted(), false, map[netip.Addr]netip.Addr{}
	// given is the source that each target has just given up.
	given := map[*target]netip.Addr{}
	left := func(f *flow) bool {
		return f.key.Src != f.target.src && (lost(f.key.Src) || given[f.target] == f.key.Src)
	}
	for _, t := range c.targets.list {
		// Once one target has moved off an address, the host's first word does for the rest.
		if old := t.src; (lost(old) || rerouted && (now[old].IsValid() || c.rerouted(t))) && c.aim(t, t.host.Addr) && t.src != old {
			given[t], now[old], t.retryAt, t.failures = old, t.src, 0, 0
			t.noteMove(old, lost(old))
			if !t.alive {
				t.searchAgain() // The silence said nothing of its methods.
			}
		}
		for i := len(t.flows) - 1; i >= 0; i-- {
			if f := t.flows[i]; left(f) {
				c.retire(f)
				moved = true
			}
		}
	}
	for _, old := range slices.SortedFunc(maps.Keys(now), netip.Addr.Compare) {
		s := &c.targets
		s.disused = slices.DeleteFunc(s.disused, func(addr netip.Addr) bool { return addr == old || addr == now[old] || lost(addr) })
		if !lost(old) && !slices.ContainsFunc(s.list, func(t *target) bool { return t.src == old }) {
			s.disused = append(s.disused, old)
		}
		c.announce(old, now[old], lost)
	}
	// A trace whose probes cannot leave would hold its target's turn for a minute.
	for _, j := range slices.AppendSeq(slices.Collect(c.tracer.jobs.All()), c.tracer.urgent.All()) {
		if left(j.flow) {
			c.release(j)
		}
	}
	if moved {
		c.leaveOut(0, renumbered)
	}
}

// noteMove keeps track of whether t, which has left old, may be on a fallback.
func (t *target) noteMove(old netip.Addr, lost bool) {
	t.formerSrc = old
	if t.src == t.lostSrc {
		t.lostSrc = netip.Addr{}
	} else if lost && !t.lostSrc.IsValid() {
		t.lostSrc = old
	}
}

// rerouted reports whether the host has stopped choosing t's source. One with several uplinks may pick any each time.
func (c *Core) rerouted(t *target) bool {
	const times = 64
	for range times {
		if src := c.source(t.host.Addr); src == t.src || !src.IsValid() || c.fallsThrough(t, src) {
			return false
		}
	}
	return true
}

// fallsThrough reports whether an egress is offered src only since its own route has gone. Its flows stay, to show it as down.
// One that has lost its address may be on a fallback, so it takes any offer.
func (c *Core) fallsThrough(t *target, src netip.Addr) bool {
	return c.cfg.MainSource != nil && !t.lostSrc.IsValid() && src == c.cfg.MainSource(t.host.Addr)
}

// anyRerouted asks about a few targets in turn, since each question takes a socket.
func (c *Core) anyRerouted() bool {
	const asked = 16
	s := &c.targets
	for range min(asked, len(s.list)) {
		if s.routeCursor = (s.routeCursor + 1) % len(s.list); c.rerouted(s.list[s.routeCursor]) {
			return true
		}
	}
	return false
}

// announceNew tells the cluster of a new address that the host prefers for its IP version. Targets are dealt by those.
func (c *Core) announceNew() {
	if c.cfg.HostAddrs == nil {
		return
	}
	var seen [2]bool
	for _, addr := range c.cfg.HostAddrs() {
		v := version(addr)
		if !seen[v] && !slices.Contains(c.cfg.Addrs, addr) {
			at := slices.IndexFunc(c.cfg.Addrs, func(own netip.Addr) bool { return version(own) == v })
			if at < 0 {
				at = min(len(c.cfg.Addrs), mostAddrs-1)
			}
			c.setAddrs(slices.Insert(slices.Clone(c.cfg.Addrs), at, addr))
		}
		seen[v] = true
	}
}

// announce tells the cluster, since other agents probe this one and answer it only at the addresses that it gives.
func (c *Core) announce(old, now netip.Addr, lost func(netip.Addr) bool) {
	at := slices.Index(c.cfg.Addrs, old)
	if at < 0 {
		return
	}
	// Peers use the first address that they can, so the one that follows a fallback takes the lost one's place.
	switch {
	case lost(old):
		c.targets.vacated = at
	case !slices.Contains(c.cfg.Addrs, now):
		at = min(c.targets.vacated, len(c.cfg.Addrs))
	case !slices.Contains(c.targets.disused, old):
		return
	}
	var addrs []netip.Addr
	for _, addr := range slices.Insert(slices.Clone(c.cfg.Addrs), at, now) {
		if !slices.Contains(addrs, addr) && (addr != old || !lost(old)) {
			addrs = append(addrs, addr)
		}
	}
	c.setAddrs(addrs)
}

const mostAddrs = 16

func (c *Core) setAddrs(addrs []netip.Addr) {
	if addrs = addrs[:min(len(addrs), mostAddrs)]; !slices.Equal(addrs, c.cfg.Addrs) {
		c.cfg.Addrs, c.report.helloAt = addrs, 0
		c.targets.unrouted = true // Peers that could not answer the old address may answer this one.
	}
}
