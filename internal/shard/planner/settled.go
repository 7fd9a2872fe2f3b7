package planner

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/plan"
)

// guestsStay is how long an address keeps the weight of a search that no agent shows to have settled there any more.
const guestsStay = time.Minute

// weighTargets gives the traffic of each of the agent's targets to the address at which it is probed, where the list alone cannot.
func (c *cover) weighTargets() {
	a := c.agent
	if !slices.ContainsFunc(a.Targets, func(t plan.Target) bool { return !t.Addr.IsValid() || t.Sites != "" }) {
		return
	}
	guests := map[bucketID]float32{}
	c.eachSettled(func(i int, at netip.Addr, g *group) {
		t := a.Targets[i]
		if t.Sites != "" {
			part, _ := t.Sites.At(a.Hello.Site)
			g.served += max(float32(part), leastShare)
		}
		if !t.Addr.IsValid() && !t.Tries(at) && (t.Sites == "" || a.Shares[i] > 0) {
			guests[g.Of] += max(a.Shares[i], leastShare)
		}
	})
	for id, share := range guests {
		c.Buckets.All[id].Guests, c.Buckets.All[id].GuestsUntil = share, c.Age+guestsStay
	}
}

// eachSettled visits each target with the address that the agent's flows show it to be probed at.
// A search takes the first host that answers, so that is its earliest with flows, or else one in its prefix that no other target explains.
func (c *cover) eachSettled(visit func(target int, at netip.Addr, g *group)) {
	groups := make(map[netip.Addr]int, len(c.groups))
	for i, f := range c.paths {
		if c.groups[c.member[i]].Of != noBucket {
			groups[f.Dst] = c.member[i]
		}
	}
	explained := make([]bool, len(c.groups))
	var unlikely []int
	for i, t := range c.agent.Targets {
		at := t.Addr
		g, found := groups[at]
		for n := 0; !t.Addr.IsValid() && !found && n < plan.HostsPerRound(t.Prefix); n++ {
			at = plan.Candidate(t.Prefix.Masked(), n)
			g, found = groups[at]
		}
		if found {
			explained[g] = true
			visit(i, at, &c.groups[g])
		} else if !t.Addr.IsValid() {
			unlikely = append(unlikely, i)
		}
	}
	slices.SortStableFunc(unlikely, func(a, b int) int { return c.agent.Targets[b].Prefix.Bits() - c.agent.Targets[a].Prefix.Bits() })
	for i, f := range c.paths {
		g := c.member[i]
		if explained[g] || c.groups[g].Of == noBucket {
			continue
		}
		explained[g] = true
		if k := slices.IndexFunc(unlikely, func(t int) bool { return c.agent.Targets[t].Prefix.Contains(f.Dst) }); k >= 0 {
			visit(unlikely[k], f.Dst, &c.groups[g])
			unlikely = slices.Delete(unlikely, k, k+1)
		}
	}
}

// traffic returns the share of all traffic that every site sends alike to a target.
func (b *bucket) traffic(now time.Duration) float32 {
	if now < b.GuestsUntil {
		return b.Share + b.Guests
	}
	return b.Share
}
