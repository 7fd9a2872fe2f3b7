package agent

import (
	"net/netip"
	"slices"
)

// followAddresses moves the flows from an address that this host has lost to the one that it now uses.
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
	left := func(f *flow) bool {
		return f.key.Src != f.target.src && (lost(f.key.Src) || slices.Contains(f.target.standIns, f.key.Src))
	}
	rerouted, moved := c.anyRerouted(), false
	for _, t := range c.targets.list {
		if old := t.src; lost(old) && c.aim(t, t.host.Addr) && t.src != old {
			t.standIns = nil
			c.moveSource(t, old, lost)
		} else if rerouted && c.rerouted(t) && c.aim(t, t.host.Addr) && !slices.Contains(t.standIns, t.src) {
			c.moveSource(t, t.standIns[len(t.standIns)-1], lost)
		}
		for i := len(t.flows) - 1; i >= 0; i-- {
			if f := t.flows[i]; left(f) {
				c.retire(f)
				moved = true
			}
		}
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

// rerouted reports whether t has lost a source, and the host now offers one that t has not used since.
// What it offered in the gap may have been only a fallback. Each is taken once, since a host with two uplinks may pick either.
func (c *Core) rerouted(t *target) bool {
	if t.standIns == nil {
		return false
	}
	src := c.source(t.host.Addr)
	return src.IsValid() && !slices.Contains(t.standIns, src)
}

// anyRerouted asks about only a few targets, since each question takes a socket.
func (c *Core) anyRerouted() bool {
	const asked = 16
	moved := slices.DeleteFunc(slices.Clone(c.targets.list), func(t *target) bool { return t.standIns == nil })
	for range min(asked, len(moved)) {
		at := c.rng.IntN(len(moved))
		if c.rerouted(moved[at]) {
			return true
		}
		moved = slices.Delete(moved, at, at+1)
	}
	return false
}

// moveSource starts t afresh from the source at which it was just aimed.
func (c *Core) moveSource(t *target, old netip.Addr, lost func(netip.Addr) bool) {
	t.standIns, t.retryAt, t.failures = append(t.standIns, t.src), 0, 0
	if !t.alive {
		t.searchAgain() // The silence said nothing of its methods.
	}
	c.announce(old, t.src, lost)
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
	case slices.Contains(c.cfg.Addrs, now):
		return
	default:
		at = min(c.targets.vacated, len(c.cfg.Addrs))
	}
	var addrs []netip.Addr
	for _, addr := range slices.Insert(slices.Clone(c.cfg.Addrs), at, now) {
		if !slices.Contains(addrs, addr) && (addr != old || !lost(old)) {
			addrs = append(addrs, addr)
		}
	}
	const most = 16
	if addrs = addrs[:min(len(addrs), most)]; !slices.Equal(addrs, c.cfg.Addrs) {
		c.cfg.Addrs, c.report.helloAt = addrs, 0
		c.targets.unrouted = true // Peers that could not answer the old address may answer this one.
	}
}
