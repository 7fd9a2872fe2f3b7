package replica

// noteSecession watches for a node that serves another cluster, as a survivor does after --force-alone.
// One at version 1 has only lost its disk, and gives way by itself: see supersededBy.
func (c *Core) noteSecession(p *peer, h *Hello) {
	if p.foreign && h.Leader != 0 && h.Members.Version > 1 {
		p.secededUntil = c.ticks + recentTicks
	}
}

// Seceded lists this cluster's voters that now serve another. No loss is accepted meanwhile, since clients would find two clusters among their servers.
func (c *Core) Seceded() (addrs []string) {
	for _, p := range c.peers {
		if c.ticks < p.secededUntil && p.foreign && !p.forked && c.known.IsVoter(p.addr) {
			addrs = append(addrs, p.addr)
		}
	}
	return addrs
}
