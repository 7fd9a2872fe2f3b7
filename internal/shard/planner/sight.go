package planner

import (
	"hopscope/internal/model/evidence"
	"iter"
	"maps"
	"net/netip"
	"slices"
)

// SecondsToSee is the mean time in which so many probes a second across a link would show a 3% loss.
func SecondsToSee(rate float64) float64 { return pipelineSeconds + probesToSee/rate }

// AgentAddrs yields the addresses of the fleet's agents, in any order.
func (c *Centre) AgentAddrs() iter.Seq[netip.Addr] { return maps.Keys(c.hosts) }

// SiteAt returns the site of the agent that has an address, or "".
func (c *Centre) SiteAt(addr netip.Addr) string {
	_, held := c.hosts[addr]
	for i := 0; held && i < len(c.Members); i++ {
		if hello := &c.Members[i].Hello; slices.Contains(hello.Addrs, addr) {
			return hello.Site
		}
	}
	return ""
}

// Heir returns the newest agent that has another's address, and probes by the same egress, at a site or with "" at any.
// Its name is "" if there is none.
func (c *Centre) Heir(agent, at string, addr netip.Addr) (name, site string) {
	_, held := c.hosts[addr]
	_, egress := evidence.SplitVantage(agent)
	for i := len(c.Members) - 1; held && i >= 0; i-- {
		m := c.Members[i]
		if _, own := evidence.SplitVantage(m.Name); own == egress && (at == "" || at == m.Hello.Site) && slices.Contains(m.Hello.Addrs, addr) {
			return m.Name, m.Hello.Site
		}
	}
	return "", ""
}
