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
	moved := false
	for _, t := range c.targets.list {
		if old := t.src; lost(old) && c.aim(t, t.host.Addr) && t.src != old {
			t.retryAt, t.failures = 0, 0
			c.announce(old, t.src)
		}
		for i := len(t.flows) - 1; i >= 0; i-- {
			if f := t.flows[i]; f.key.Src != t.src && lost(f.key.Src) {
				c.retire(f)
				moved = true
			}
		}
	}
	if moved {
		c.Discard()
	}
}

// announce tells the cluster, since other agents probe this one and answer it only at the addresses that it gives.
func (c *Core) announce(old, now netip.Addr) {
	if at := slices.Index(c.cfg.Addrs, old); at >= 0 {
		addrs := slices.Clone(c.cfg.Addrs)
		if addrs[at] = now; slices.Contains(c.cfg.Addrs, now) {
			addrs = slices.Delete(addrs, at, at+1)
		}
		c.cfg.Addrs, c.report.helloAt = addrs, 0
	}
}
