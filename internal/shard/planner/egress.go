package planner

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
)

// An egress is planned as an agent is, and draws on the same caps. But it stands for no traffic, and does not count as watching a prefix.

// siteKey gives each egress of a site a site of its own, among whose agents the targets are spread.
func (a *member) siteKey() string {
	if _, egress := evidence.SplitVantage(a.Name); egress != "" {
		return a.Hello.Site + "\x00" + egress
	}
	return a.Hello.Site
}

// coverage is 1 if the agent's probes go as traffic does, and else 0.
func (a *member) coverage() int32 {
	if a.site.egress {
		return 0
	}
	return 1
}

// assignEgress takes the prefixes that would matter most in a move: the heavy ones, and then the heaviest that its own agent watches.
func (c *Centre) assignEgress(a *member) {
	c.pool.mark++
	ch := chooser{pool: &c.pool, agent: a, v4: a.reaches(netip.IPv4Unspecified()), v6: a.reaches(netip.IPv6Unspecified())}
	quota := a.slots()
	chosen := ch.served(quota - quota/3)
	chosen = append(chosen, ch.heavy(quota-len(chosen))...)
	// While its agent has none, it keeps what it has.
	offers := a.Targets
	name, _ := evidence.SplitVantage(a.Name)
	if host := c.byName[memberKey{a.Shard, name}]; host != nil && len(host.Targets) > 0 {
		offers = host.Targets
	}
	offers = slices.SortedFunc(slices.Values(offers), c.pool.heavierFirst)
	for _, takes := range []func(int32) bool{ch.takes, ch.admit} {
		for _, t := range offers {
			if len(chosen) < quota && takes(t) {
				chosen = append(chosen, t)
			}
		}
	}
	slices.Sort(chosen)
	c.hold(a, chosen)
}

// egressesOn counts the egresses that probe a target.
func (c *Centre) egressesOn(addr netip.Addr) (n uint16) {
	for _, own := range c.Egresses[addr] {
		n += own
	}
	return n
}

// SilentTargets returns the first addresses of a site's heaviest targets in which none of the given addresses lies. It sorts those.
func (p *Planner) SilentTargets(site string, answered []netip.Addr, most int) (addrs []netip.Addr) {
	slices.SortFunc(answered, netip.Addr.Compare)
	shares := map[netip.Addr]float32{}
	for _, a := range p.Agents {
		for i := 0; a.Hello.Site == site && i < len(a.Targets); i++ {
			t := &a.Targets[i]
			at, found := slices.BinarySearchFunc(answered, t.First(), netip.Addr.Compare)
			if !found && (t.Addr.IsValid() || at == len(answered) || !t.Prefix.Contains(answered[at])) {
				served, _ := t.Sites.At(site)
				shares[t.First()] = max(shares[t.First()], a.Shares[i], float32(served))
			}
		}
	}
	addrs = slices.SortedFunc(maps.Keys(shares), func(a, b netip.Addr) int { return cmp.Or(cmp.Compare(shares[b], shares[a]), a.Compare(b)) })
	return addrs[:min(len(addrs), most)]
}

// HasEgresses reports whether any of the fleet's agents probes by one.
func (c *Centre) HasEgresses() bool {
	return slices.ContainsFunc(c.Members, func(a *member) bool { return a.site.egress })
}

// TracesAtOnce is how many new flows a target has room for now, and one that waits its turn.
func (p *Planner) TracesAtOnce(target netip.Addr) int {
	return 1 + int(min(max(p.Room(target), traceCost), steadyCap)/traceCost)
}

// egressFocusShare is the most of an egress's rate that investigations may take. Its coverage stands for no traffic, and can wait.
const egressFocusShare = 0.75

// divideEgresses cuts the requests' wishes, which end at the given places, down to equal parts of each egress's budget. Hop probes get a part of their own.
// The budget is small, and may be all that crosses a link which traffic has left. The first request, or its hop probes, would take it all.
func (g *grants) divideEgresses(ends []int) {
	type claim struct {
		wishes []*wish
		rate   float32
		end    int
		hops   bool
	}
	claims, start := map[int32][]claim{}, 0
	for _, end := range ends {
		for ; start < end; start++ {
			w := &g.wishes[start]
			at := g.orders[w.order].focus
			if !g.focuses[at].egress {
				continue
			}
			hops := g.orders[w.order].TTL > 0
			i := slices.IndexFunc(claims[at], func(c claim) bool { return c.end == end && c.hops == hops })
			if i < 0 {
				i, claims[at] = len(claims[at]), append(claims[at], claim{end: end, hops: hops})
			}
			c := &claims[at][i]
			c.wishes, c.rate = append(c.wishes, w), c.rate+w.rate
		}
	}
	for at, list := range claims {
		slices.SortStableFunc(list, func(a, b claim) int { return cmp.Compare(a.rate, b.rate) })
		left := g.focuses[at].budget
		for i, c := range list {
			part := min(c.rate, left/float32(len(list)-i))
			for _, w := range c.wishes {
				if part < c.rate {
					w.rate *= part / c.rate
				}
			}
			left -= part
		}
	}
}

// egressWatchRate is the probes a second to a target that show a black hole within a few seconds. Traffic may be moved to any of an egress's.
const egressWatchRate = 2
