package scenario

import (
	"fmt"
	"iter"
	"net/netip"

	"hopscope/internal/model/plan"
)

// Agent is one of a site's agents.
type Agent struct {
	// Name is the site's id and the agent's place in it, as in "ams-1".
	Name, Site string
	// Addrs starts with the address in the site's list of agents.
	Addrs []netip.Addr
}

// Agents lists every agent, in file order.
func (s *Scenario) Agents() []Agent {
	var agents []Agent
	for _, site := range s.Sites {
		for i := range site.Agents {
			agents = append(agents, Agent{Name: fmt.Sprintf("%s-%d", site.ID, i+1), Site: site.ID, Addrs: site.AgentAddrs(i)})
		}
	}
	return agents
}

// AgentAddrs returns the one or two addresses of the site's i'th agent.
func (s *Site) AgentAddrs(i int) []netip.Addr {
	if i < len(s.Agents6) {
		return []netip.Addr{s.Agents[i], s.Agents6[i]}
	}
	return []netip.Addr{s.Agents[i]}
}

// Target is what the product may know of a prefix.
type Target = plan.Target

// Targets lists every prefix's target, in file order.
func (s *Scenario) Targets() []Target {
	targets := make([]Target, len(s.Prefixes))
	for i := range s.Prefixes {
		p := &s.Prefixes[i]
		targets[i] = Target{Prefix: p.Prefix, Addr: p.Target, Weight: p.Weight}
	}
	return targets
}

// Network says which AS owns some addresses. The longest match wins.
type Network struct {
	Prefix netip.Prefix
	ASN    uint32
}

// Networks gives every address to the AS of the router that holds it, each
// prefix once. Routers without an AS number are left out.
func (s *Scenario) Networks() []Network {
	asns := make(map[string]uint32, len(s.Routers))
	for i := range s.Routers {
		asns[s.Routers[i].ID] = s.Routers[i].ASN
	}
	var networks []Network
	seen := make(map[netip.Prefix]bool, len(s.Prefixes))
	add := func(p netip.Prefix, router string) {
		if asn := asns[router]; asn != 0 && !seen[p] {
			networks = append(networks, Network{Prefix: p, ASN: asn})
		}
		seen[p] = true
	}
	for addr, router := range s.RouterAddrs() {
		add(netip.PrefixFrom(addr, addr.BitLen()), router)
	}
	for _, site := range s.Sites {
		for i := range site.Agents {
			for _, addr := range site.AgentAddrs(i) {
				add(netip.PrefixFrom(addr, addr.BitLen()), site.Router)
			}
		}
	}
	for i := range s.Prefixes {
		add(s.Prefixes[i].Prefix, s.Prefixes[i].Router)
	}
	return networks
}

// RouterAddrs yields each address that a router holds, with that router's id.
// It is truth, not for the product. Addresses may repeat: a reply address can
// be borrowed from another router, so these come last and the first holder counts.
func (s *Scenario) RouterAddrs() iter.Seq2[netip.Addr, string] {
	return func(yield func(netip.Addr, string) bool) {
		more := true
		emit := func(router string, addrs ...netip.Addr) {
			for _, addr := range addrs {
				more = more && (!addr.IsValid() || yield(addr, router))
			}
		}
		for _, l := range s.Links {
			emit(l.A, l.AAddr, l.AAddr6)
			emit(l.B, l.BAddr, l.BAddr6)
		}
		for _, site := range s.Sites {
			emit(site.Router, site.Gateway, site.Gateway6, site.NAT)
		}
		for _, r := range s.Routers {
			emit(r.ID, r.ReplyAddr, r.ReplyAddr6)
		}
	}
}

// RouterIndex maps each router's id to its place in Routers.
func (s *Scenario) RouterIndex() map[string]int32 {
	index := make(map[string]int32, len(s.Routers))
	for i := range s.Routers {
		index[s.Routers[i].ID] = int32(i)
	}
	return index
}

// LinkIndex maps each link's id to its place in Links.
func (s *Scenario) LinkIndex() map[string]int32 {
	index := make(map[string]int32, len(s.Links))
	for i := range s.Links {
		index[s.Links[i].ID] = int32(i)
	}
	return index
}
