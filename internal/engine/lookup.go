package engine

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/tally"
)

// aroundFlows is the most that Around returns.
const aroundFlows = 96

// Lookup answers readers from all shards, wherever they are.
type Lookup struct {
	// Atlas is the hub's.
	Atlas *Atlas
	// Ask puts a question to every shard, and returns their findings in order.
	// A caller that cannot reach one must return an empty finding for it, and refuse the answer.
	Ask func(*shard.Question) []*shard.Finding
}

// Atlas is what the hub adds to look-ups. It never changes, so it can be read while the hub goes on.
type Atlas struct {
	lists   *shard.Lists
	globals *globals
	watched planner.Watched
}

// Router returns one address for all those that may be one router's.
func (a *Atlas) Router(addr netip.Addr) netip.Addr { return a.lists.Router(addr, a.globals.Routers) }

// HasAddrIn reports whether any known address of a router lies in the subnet.
func (a *Atlas) HasAddrIn(router netip.Addr, subnet netip.Prefix) bool {
	for addr := range a.globals.Routers {
		if subnet.Contains(addr) && a.Router(addr) == a.Router(router) {
			return true
		}
	}
	return false
}

// Concerns reports whether a verdict names or suspects a router that may be the network's, or lists one of its prefixes.
func (a *Atlas) Concerns(v *verdict.Verdict, asn uint32) bool {
	runs := func(addr netip.Addr) bool {
		hop := a.hop(addr)
		return hop.ASN == asn || hop.OrASN == asn
	}
	holds := func(prefix netip.Prefix) bool { return runs(prefix.Addr()) }
	return slices.Contains(v.ASNs, asn) || slices.ContainsFunc(v.Concerned(), func(p verdict.Place) bool {
		return slices.ContainsFunc(p.Routers, runs) || slices.ContainsFunc(p.Prefixes, holds) ||
			slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return runs(l.Near) || runs(l.Far) })
	})
}

// Networks returns the operator's AS list, which the caller must not change.
func (a *Atlas) Networks() []listfile.Network { return a.lists.Networks }

// NetworksOf returns a test for the networks whose prefixes a record holds. It decodes all of it. One that cannot be read may hold any.
func (a *Atlas) NetworksOf(hurt *affected.Record) func(asn uint32) bool {
	held := map[uint32]bool{}
	damaged := hurt.AnyPrefix(func(prefix netip.Prefix) bool {
		owner, _ := a.lists.Network(prefix.Addr())
		held[owner.ASN] = true
		return false
	})
	return func(asn uint32) bool { return damaged || held[asn] }
}

func (a *Atlas) hop(addr netip.Addr) api.Hop {
	owner := a.globals.Owners.Of(addr, a.lists.Network)
	return api.Hop{
		Router: a.Router(addr), RepliesPerS: float64(a.globals.Limits[addr]),
		ASN: owner.ASN, Network: owner.Name, Unsure: owner.Unsure, OrASN: owner.Or.ASN,
	}
}

// movedOwners returns the networks of the addresses that the operator's list gives to another.
func (a *Atlas) movedOwners() map[netip.Addr]uint32 {
	owners := map[netip.Addr]uint32{}
	for addr, holder := range a.globals.Owners {
		if listed, _ := a.lists.Network(addr); listed.ASN != holder.ASN {
			owners[addr] = holder.ASN
		}
	}
	return owners
}

func (l Lookup) found(topic shard.Topic, q api.Query) bool {
	return slices.ContainsFunc(l.Ask(&shard.Question{Topic: topic, Query: q}), func(f *shard.Finding) bool { return f.Found })
}

// widened makes an address or prefix that holds no probed address stand for the watched prefix around it.
func (l Lookup) widened(q api.Query) api.Query {
	if q.Addr.IsValid() && !l.found(shard.AboutAddr, q) {
		q.Prefix, q.Addr = netip.PrefixFrom(q.Addr, q.Addr.BitLen()), netip.Addr{}
	}
	if !q.Prefix.IsValid() {
		return q
	}
	if around := l.Atlas.lists.Around(q.Prefix.Addr()); around.Bits() < q.Prefix.Bits() && !l.found(shard.AboutAny, q) {
		q.Prefix = around
	}
	return q
}

// Paths returns a page of the traced flows that the query selects.
func (l Lookup) Paths(q api.Query) *api.Paths {
	findings := l.Ask(&shard.Question{Topic: shard.AboutFlows, Query: l.widened(q)})
	flows, _ := branchesFirst(findings)
	total, matched, sites := 0, 0, []string{}
	for _, f := range findings {
		matched += f.Total
		flows, total, sites = append(flows, f.Rest...), min(total+f.Total, api.MaxLookupFlows), append(sites, f.Sites...)
	}
	flows, _ = api.PageOf(flows[:min(len(flows), total)], q)
	paths := l.describe(flows)
	if paths.Total = total; q.Offset+q.Limit < total {
		paths.Next = q.Offset + q.Limit
	}
	paths.Truncated = matched >= api.MaxLookupFlows
	slices.Sort(sites)
	paths.Sites = slices.Compact(sites)
	return paths
}

// branchesFirst joins the shards' novel flows. The first n reach an address that no earlier one does.
func branchesFirst(findings []*shard.Finding) (flows []api.MapFlow, n int) {
	var rest []api.MapFlow
	seen := map[netip.Addr]bool{{}: true}
	for _, f := range findings {
		for _, flow := range f.Novel {
			list := &rest
			for _, addr := range flow.Path {
				if !seen[addr] {
					seen[addr], list = true, &flows
				}
			}
			*list = append(*list, flow)
		}
	}
	return append(flows, rest...), len(flows)
}

// Around returns flows that show the branches between the ends of the first few
// of the given flows. Its Hops cover the given flows too.
func (l Lookup) Around(flows []verdict.FlowEvidence) *api.Surroundings {
	findings := l.Ask(&shard.Question{Topic: shard.AboutAround, Flows: flows})
	novel, n := branchesFirst(findings)
	around := &api.Surroundings{Paths: *l.describe(novel[:min(n, aroundFlows)])}
	for _, f := range flows {
		l.addHops(&around.Paths, f.Path)
	}
	sums := map[clock.Time]api.TimeSlice{}
	for _, f := range findings {
		for _, s := range f.Series {
			sum := sums[s.Time]
			sums[s.Time] = api.TimeSlice{Time: s.Time, Sent: sum.Sent + s.Sent, Lost: sum.Lost + s.Lost, Slow: sum.Slow + s.Slow}
		}
	}
	around.Series = slices.SortedFunc(maps.Values(sums), func(a, b api.TimeSlice) int { return cmp.Compare(a.Time, b.Time) })
	return around
}

func (l Lookup) describe(flows []api.MapFlow) *api.Paths {
	paths := &api.Paths{Flows: append([]api.MapFlow{}, flows...), Hops: map[netip.Addr]api.Hop{}}
	var links []verdict.Link
	place := map[verdict.Link]int{}
	for _, f := range flows {
		l.addHops(paths, f.Path)
		var link verdict.Link
		for _, link.Far = range f.Path {
			if !link.Far.IsValid() {
				link.HiddenHops++
				continue
			}
			if _, seen := place[link]; !seen && link.Near.IsValid() {
				place[link], links = len(links), append(links, link)
			}
			link = verdict.Link{Near: link.Far}
		}
	}
	paths.Links = l.joinLinks(l.Ask(&shard.Question{Topic: shard.AboutLinks, Links: links}))
	slices.SortFunc(paths.Links, func(a, b api.MapLink) int { return place[a.Link] - place[b.Link] })
	return paths
}

func (l Lookup) addHops(paths *api.Paths, path []netip.Addr) {
	for _, addr := range path {
		if _, known := paths.Hops[addr]; !known && addr.IsValid() {
			paths.Hops[addr] = l.Atlas.hop(addr)
		}
	}
}

func (l Lookup) joinLinks(findings []*shard.Finding) []api.MapLink {
	links, at := []api.MapLink{}, map[verdict.Link]int{}
	for _, f := range findings {
		for i := range f.Links {
			part := &f.Links[i]
			j, seen := at[part.Link]
			if !seen {
				at[part.Link], links = len(links), append(links, *part)
				continue
			}
			sum := &links[j]
			sum.Flows, sum.Sent, sum.Lost = sum.Flows+part.Flows, sum.Sent+part.Sent, sum.Lost+part.Lost
			sum.ProbesPerS, sum.RoundTripLoss = sum.ProbesPerS+part.ProbesPerS, sum.RoundTripLoss+part.RoundTripLoss
			sum.Joined, sum.Left, sum.Watched = max(sum.Joined, part.Joined), max(sum.Left, part.Left), sum.Watched || part.Watched
		}
	}
	for i := range links {
		link := &links[i]
		link.NearASN, link.FarASN = l.Atlas.hop(link.Near).ASN, l.Atlas.hop(link.Far).ASN
		link.RoundTripLoss /= max(link.ProbesPerS, 1.0/tally.RecentSeconds)
		link.Watch = l.Atlas.watched.Watch(planner.LinkName(link.Key))
		// Probes count for more than plans: no plan covers a way back or a recording, and a plan's agents may be down.
		const idleProbesPerS = 0.05
		if !link.Watched {
			link.SecondsToSee = 0
		} else if link.Rate == 0 || link.ProbesPerS < idleProbesPerS {
			link.SecondsToSee = planner.SecondsToSee(max(link.ProbesPerS, 1/api.WatchedFor.Seconds()))
		}
	}
	return links
}

// Survey copies every link between two routers that a flow crosses, or probes have crossed.
func (l Lookup) Survey() *api.Survey {
	findings := l.Ask(&shard.Question{Topic: shard.AboutMap})
	s := &api.Survey{Links: l.joinLinks(findings), Limits: l.Atlas.globals.Listed, Targets: api.TargetCounts{Listed: len(l.Atlas.lists.Targets)}}
	// Pages come from different surveys, so a link's place must not depend on which shards know it.
	slices.SortFunc(s.Links, func(a, b api.MapLink) int {
		return cmp.Or(a.Near.Compare(b.Near), a.Far.Compare(b.Far), a.HiddenHops-b.HiddenHops)
	})
	var dests []uint64
	for _, f := range findings {
		dests = append(dests, f.Dests...)
	}
	slices.Sort(dests)
	for i, d := range dests {
		if i+1 == len(dests) || dests[i+1]>>1 != d>>1 {
			s.Targets.Probed++
			s.Targets.Answering += int(d & 1)
		}
	}
	return s
}

// AgentLoss returns the mean loss of each agent's flows, other than to the hosts that verdicts are about.
func (l Lookup) AgentLoss(verdicts []verdict.Verdict) map[string]float64 {
	var hosts []verdict.Place
	for i := range verdicts {
		for _, p := range affected.Places(&verdicts[i]) {
			if p.Scope == verdict.ScopeDestination && (affected.AtHosts(&verdicts[i]) || !affected.Untraceable(&verdicts[i])) {
				hosts = append(hosts, verdict.Place{Prefixes: p.Prefixes})
			}
		}
	}
	sums := map[string]api.AgentLoss{}
	for _, f := range l.Ask(&shard.Question{Topic: shard.AboutAgents, Places: hosts}) {
		for _, a := range f.Agents {
			sums[a.Agent] = api.AgentLoss{Flows: sums[a.Agent].Flows + a.Flows, Loss: sums[a.Agent].Loss + a.Loss}
		}
	}
	loss := make(map[string]float64, len(sums))
	for name, sum := range sums {
		loss[name] = sum.Loss / sum.Flows
	}
	return loss
}

// Uplinks measures each site's flows to destinations, by the network that they leave it through.
func (l Lookup) Uplinks() (all []api.Uplink) {
	for _, f := range l.Ask(&shard.Question{Topic: shard.AboutUplinks, Owners: l.Atlas.movedOwners()}) {
		all = append(all, f.Uplinks...)
	}
	slices.SortStableFunc(all, func(a, b api.Uplink) int { return cmp.Compare(a.Site, b.Site) })
	return all
}

// Replies returns the listed targets, which the caller must not change, and the destinations that have answered.
// A destination comes once for each shard that it has answered.
func (l Lookup) Replies() *api.Replies {
	r := &api.Replies{Listed: l.Atlas.lists.Targets}
	for _, f := range l.Ask(&shard.Question{Topic: shard.AboutReplies}) {
		r.Answered = append(r.Answered, f.Answered...)
	}
	return r
}
