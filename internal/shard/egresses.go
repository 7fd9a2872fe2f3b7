package shard

import (
	"cmp"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// No agent is told which egress traffic takes, or whether its own probes obey their mark. Both are read from the first hops of traces.

const (
	// exitHops reach from an agent well into its provider.
	exitHops = 8
	// An egress is known by up to egressFlows of its flows, and by no fewer than fewestEgressFlows.
	egressFlows, fewestEgressFlows = 256, 4
)

// firstHops has the address at each TTL from 1, or 0.
type firstHops [exitHops]topo.AddrID

func (s *Shard) firstHops(f *topo.Flow) (hops firstHops) {
	for i, l := range f.Path.Links() {
		if ttl := f.Path.TTL[i]; ttl <= exitHops {
			hops[ttl-1] = s.topo.Links[l].Far
		}
	}
	return hops
}

// egress is one way out of a site, over all its agents.
type egress struct {
	name   string
	agents []topo.AgentID
	flows  []*topo.Flow
	hops   []firstHops
	// seen counts the flows at each address of each TTL, and at 0 those with none.
	seen [exitHops]map[topo.AddrID]int
	// settled is how many TTLs its flows have shown nearly all addresses of. Over the first trunk, they have shown only one.
	settled, trunk int
	// leavesBy names the other egresses whose way its probes take. It is believed only with none.
	leavesBy []string
	// forkAt, if above 0, is the hop that tells its own flows from those that it has no route for.
	forkAt int
}

// egresses studies a site's ways out when they are first asked for. It lasts for one question.
type egresses struct {
	*Shard
	bySite  map[topo.SiteID][]*egress
	byAgent map[topo.AgentID]*egress
	studied map[topo.SiteID]bool
	ways    map[outset]wayOut
}

// outset is all that decides a flow's way out.
type outset struct {
	agent topo.AgentID
	site  topo.SiteID
	hops  firstHops
}

// wayOut is how a flow leaves its site.
type wayOut struct {
	// egress is empty if the path shows none. A bound flow was sent by it, and so says nothing of where traffic goes.
	egress string
	bound  bool
	// inside counts the path's first links that end within the site, if that has egresses.
	inside int
}

func (all egresses) wayOut(f *topo.Flow) wayOut {
	if len(all.bySite[f.Site]) == 0 {
		return wayOut{bound: all.bound(f)}
	}
	key := outset{f.Agent, f.Site, all.firstHops(f)}
	way, known := all.ways[key]
	if !known {
		if e := all.byAgent[f.Agent]; e != nil {
			way.egress = e.name
		} else {
			way.egress = all.takenBy(f)
		}
		way.inside = all.inside(f)
		all.ways[key] = way
	}
	way.bound = all.bound(f)
	return way
}

func (s *Shard) egresses() egresses {
	all := egresses{s, map[topo.SiteID][]*egress{}, map[topo.AgentID]*egress{}, map[topo.SiteID]bool{}, map[outset]wayOut{}}
	for id := range topo.AgentID(len(s.topo.Agents)) {
		agent := &s.topo.Agents[id]
		_, name := evidence.SplitVantage(agent.Name)
		if name == "" {
			continue
		}
		at, known := slices.BinarySearchFunc(all.bySite[agent.Site], name, func(e *egress, name string) int { return cmp.Compare(e.name, name) })
		if !known {
			all.bySite[agent.Site] = slices.Insert(all.bySite[agent.Site], at, &egress{name: name})
		}
		e := all.bySite[agent.Site][at]
		if all.byAgent[id] = e; s.tally.Now.Sub(agent.Newest) <= api.WatchedFor {
			e.agents = append(e.agents, id)
		}
	}
	return all
}

// bound reports whether a flow was sent by an egress. It then says nothing of where traffic goes.
func (all egresses) bound(f *topo.Flow) bool {
	return len(all.byAgent) > 0 && all.topo.ByEgress(f)
}

// of returns a site's egresses, by name.
func (all egresses) of(site topo.SiteID) []*egress {
	list := all.bySite[site]
	if len(list) == 0 || all.studied[site] {
		return list
	}
	all.studied[site] = true
	for _, e := range list {
		all.sample(e)
	}
	setAsidePartial(list)
	for _, e := range list {
		for _, other := range list {
			if e != other && e.strays(other) && (e.moved() || all.shareADoor(e, other)) {
				e.leavesBy = append(e.leavesBy, other.name)
			}
		}
	}
	return list
}

func (s *Shard) sample(e *egress) {
	for ttl := range e.seen {
		e.seen[ttl] = map[topo.AddrID]int{}
	}
	measured := map[topo.AddrID]uint64{}
	for _, agent := range e.agents {
		flows, skipped := s.topo.AgentFlows(agent), 0
		stride := int(flows.GetCardinality())*len(e.agents)/egressFlows + 1
		for id := range flowsIn(flows) {
			f := &s.topo.Flows[id]
			if skipped++; skipped < stride || f.Retired || f.Path.Hops() < 2 {
				continue
			}
			hops := s.firstHops(f)
			e.flows, e.hops, skipped = append(e.flows, f), append(e.hops, hops), 0
			for i, l := range f.Path.Links() {
				if f.Path.HopRTT(i) > 0 {
					measured[s.topo.Links[l].Far] |= 1 << (f.Path.TTL[i] - 1)
				}
			}
		}
	}
	for i := range e.hops {
		for ttl, addr := range e.hops[i] {
			// A hole may have been filled from the site's flows by another way out.
			if ttl > 0 && measured[addr]>>ttl&1 == 0 {
				e.hops[i][ttl] = 0
			}
			e.seen[ttl][e.hops[i][ttl]]++
		}
	}
	e.settle()
}

// settle finds how far its addresses are known.
func (e *egress) settle() {
	for ttl, seen := range e.seen {
		// The share of addresses that were seen only once estimates that of those not yet seen (Good and Turing).
		addrs, once := 0, 0
		for addr, n := range seen {
			if addr != 0 {
				addrs, once = addrs+1, once+1/n
			}
		}
		if e.trunk == ttl && addrs <= 1 {
			e.trunk++
		}
		if e.settled == ttl && 20*once <= len(e.hops) && len(e.hops) >= fewestEgressFlows {
			e.settled++
		}
	}
}

// takenBy names the egress that an unbound flow leaves by, or gives "" if its path shows none, or several.
func (all egresses) takenBy(f *topo.Flow) string {
	fits := slices.DeleteFunc(slices.Clone(all.of(f.Site)), func(e *egress) bool { return e.leavesBy != nil || len(e.hops) == 0 })
	if len(fits) == 0 {
		return ""
	}
	// A way out that has no name shares the site's own hops too, so those prove nothing.
	proved, shares, holed := false, false, false
	for ttl, addr := range all.firstHops(f) {
		if holed = holed || addr == 0 && ttl > 0; addr == 0 {
			continue
		}
		at := slices.IndexFunc(fits, func(e *egress) bool { return e.seen[ttl][addr] > 0 })
		if at < 0 {
			shares = shares && ttl > fits[0].trunk
			break
		}
		before, fitting := len(fits), fits[at]
		// Past a hole the ways may have joined again, and then one lacks an address only by chance.
		fits = slices.DeleteFunc(fits, func(e *egress) bool { return e.seen[ttl][addr] == 0 && (!holed || e.apart(fitting, ttl)) })
		_, abroad := all.side(f, addr)
		// Further hops say where a flow is going, and not how it left.
		if proved, shares = proved || len(fits) < before || abroad, ttl > 0; abroad || holed {
			break
		}
	}
	if len(fits) > 1 || !proved && !shares {
		return ""
	}
	return fits[0].name
}

// apart reports whether its flows show addresses at a TTL, and none of the other's.
func (e *egress) apart(other *egress, ttl int) bool {
	for addr := range e.seen[ttl] {
		if addr != 0 && other.seen[ttl][addr] > 0 {
			return false
		}
	}
	return ttl < e.settled
}

// side says whether an address is in the network of a flow's source, or in another. With no list of networks it is neither.
func (s *Shard) side(f *topo.Flow, addr topo.AddrID) (home, abroad bool) {
	own, _ := s.lists.Network(f.Tuple.Src.Addr())
	at, _ := s.lists.Network(s.topo.Addr(addr))
	known := own.ASN != 0 && at.ASN != 0
	return known && own.ASN == at.ASN, known && own.ASN != at.ASN
}

// inside counts the first links of a flow that end within its site: in its network, or where two egresses have yet to part.
func (all egresses) inside(f *topo.Flow) (links int) {
	for i, l := range f.Path.Links() {
		ttl, addr, sharers := int(f.Path.TTL[i]), all.topo.Links[l].Far, 0
		if ttl > exitHops {
			break
		}
		home, abroad := all.side(f, addr)
		for _, e := range all.of(f.Site) {
			if ttl == i+1 && !abroad && e.leavesBy == nil && e.seen[ttl-1][addr] > 0 {
				sharers++
			}
		}
		if ttl > 1 && !home && sharers < 2 {
			break
		}
		links++
	}
	return links
}
