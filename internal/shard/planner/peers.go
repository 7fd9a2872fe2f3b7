package planner

import (
	"cmp"
	"net/netip"
	"slices"
)

// peersPerAgent is the number of other sites that an agent keeps one-way flows to.
const peersPerAgent = 8

// maxShuns bounds what one hello can make the cluster keep.
const maxShuns = 4096

// choosePeers picks sites, and an agent in each, by the highest hash. So a
// change in the fleet moves few flows, and no agent becomes a hub.
func (c *Centre) choosePeers(a *member) {
	type rankedSite struct {
		rank uint64
		site *site
	}
	sites := make([]rankedSite, 0, len(c.sites))
	for _, s := range c.sites {
		if !s.egress && s.agents[0].Hello.Site != a.Hello.Site {
			sites = append(sites, rankedSite{pair(a.hash, s.hash), s})
		}
	}
	slices.SortFunc(sites, func(x, y rankedSite) int { return cmp.Compare(y.rank, x.rank) })
	want := min(peersPerAgent, max(a.slots()/4, 1))
	var chosen []memberKey
	for i := 0; i < len(sites) && len(chosen) < want; i++ {
		b := a.peerIn(sites[i].site)
		if b == nil {
			continue
		}
		chosen = append(chosen, b.key())
		if !slices.Contains(b.Callers, a.key()) {
			b.Callers, b.Reissue = append(slices.Clip(b.Callers), a.key()), true
		}
	}
	if !slices.Equal(a.Chosen, chosen) {
		a.Chosen, a.Waited = chosen, 0
	}
}

func (a *member) peerIn(s *site) *member {
	var best *member
	var bestRank uint64
	for _, b := range s.agents {
		// One name can be in two shards, and a restore changes the order of a site's agents.
		rank := pair(a.hash, b.hash)
		if (best == nil || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(b.Shard, best.Shard)) > 0) && a.reflector(b).IsValid() {
			best, bestRank = b, rank
		}
	}
	return best
}

// reflector returns where a can reach b's reflector, if anywhere. The silence of one that may not answer a would pass for loss.
func (a *member) reflector(b *member) netip.AddrPort {
	i := slices.IndexFunc(b.Hello.Addrs, func(addr netip.Addr) bool { return a.reaches(addr) && !b.shuns(a, addr) })
	if i < 0 || b.Hello.ReflectPort == 0 {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(b.Hello.Addrs[i], b.Hello.ReflectPort)
}

// shuns reports whether the agent may not answer the caller's probes to dst. Those leave from its first address of that version.
func (a *member) shuns(caller *member, dst netip.Addr) bool {
	i := slices.IndexFunc(caller.Hello.Addrs, func(src netip.Addr) bool { return src.Is4() == dst.Is4() })
	return i >= 0 && slices.Contains(a.Hello.Shuns, caller.Hello.Addrs[i])
}

// announcePeers hands over the peers that were chosen two turns ago. A caller
// is reflected for until it leaves the fleet, so a change of peer loses no probe.
func (c *Centre) announcePeers(a *member) {
	if a.Waited++; a.Waited == 2 {
		a.Peers, a.Reissue = a.Chosen, true
	}
	gone := func(key memberKey) bool { return c.byName[key] == nil }
	if slices.ContainsFunc(a.Callers, gone) {
		a.Callers, a.Reissue = slices.DeleteFunc(slices.Clone(a.Callers), gone), true
	}
}

// readdress reissues the assignments that name an agent whose addresses have changed.
func (c *Centre) readdress(a *member) {
	for _, key := range slices.Concat(a.Callers, a.Chosen, a.Peers) {
		if b := c.byName[key]; b != nil {
			b.Reissue = true
		}
	}
}
