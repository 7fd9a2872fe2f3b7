package planner

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/plan"
)

const (
	// targetsPerRate gives an agent 360 targets at 667 packets a second.
	targetsPerRate = 0.54
	maxTargets     = 1 << 14
	// siteCopies is how many of a site's agents watch a target, where there is room.
	siteCopies = 2
	// heavyDraws is how many times a site draws by weight, for each of its slots.
	heavyDraws = 0.5
	// A pool of up to wholePool targets is weighed whole, and a larger one a stretch at a time.
	wholePool = 4096
)

// slots is the number of targets that the agent can watch.
func (a *member) slots() int { return slots(a.Hello.Rate) }

func slots(rate float64) int { return int(min(max(rate*targetsPerRate, 1), maxTargets)) }

// assign reviews an agent's targets. It takes the prefixes that its site serves, the heavy ones that it
// drew, and then those with the fewest other watchers, in its site and in all.
// A tie keeps what it has, so a change in the fleet moves only what it must.
func (c *Centre) assign(a *member) {
	n := len(c.pool.targets)
	slots, unseen := a.siteWithoutBlind()
	quota := min(a.slots(), n, (siteCopies*n*a.slots()+slots-1)/slots)
	c.pool.mark++
	ch := chooser{pool: &c.pool, agent: a, unseen: unseen, v4: a.reaches(netip.IPv4Unspecified()), v6: a.reaches(netip.IPv6Unspecified())}
	chosen := append(ch.served(quota-quota/3), ch.heavy(quota/3)...)
	for _, t := range a.Targets {
		ch.weigh(t, 1)
	}
	own := len(ch.offers)
	stretch := min(n, 2*quota)
	if n <= wholePool {
		stretch = n
	}
	for i := range stretch {
		ch.weigh(int32((c.Offer+i)%n), 0)
	}
	slices.Sort(ch.ranks)
	last := -1
	for _, rank := range ch.ranks[:min(quota-len(chosen), len(ch.ranks))] {
		i := int(rank & placeMask)
		chosen = append(chosen, ch.offers[i])
		last = max(last, i)
	}
	// Going on from the last one taken deals a fresh pool out evenly.
	if last >= own {
		c.Offer = int(ch.offers[last]) + 1
	} else if n > 0 {
		c.Offer = (c.Offer + stretch) % n
	}
	slices.Sort(chosen)
	c.hold(a, chosen)
}

// siteWithoutBlind returns the slots of the site's agents that can send, and how many of the others hold each target.
// A blind agent goes on as if all could, since it needs targets to learn that it can send again.
func (a *member) siteWithoutBlind() (slots int, unseen map[int32]int32) {
	slots, unseen = a.site.slots, map[int32]int32{}
	for _, b := range a.site.agents {
		if b.Blind && !a.Blind {
			slots -= b.slots()
			for _, t := range b.Targets {
				unseen[t]++
			}
		}
	}
	return slots, unseen
}

// hold sets an agent's targets.
func (c *Centre) hold(a *member, targets []int32) {
	if slices.Equal(a.Targets, targets) {
		return
	}
	for _, t := range a.Targets {
		if _, kept := slices.BinarySearch(targets, t); !kept {
			c.rewatch(a, t, -1)
		}
	}
	for _, t := range targets {
		if _, had := slices.BinarySearch(a.Targets, t); !had {
			c.rewatch(a, t, 1)
		}
	}
	had := c.pool.addrs(c.targets, a.Targets)
	a.Targets, a.Retarget = targets, true
	c.redeal(a, had)
}

// watch counts an agent onto a target, or off it.
func (c *Centre) watch(a *member, t, by int32) {
	c.pool.watchers[t] += by * a.coverage()
	if a.site.holds[t] += by; a.site.holds[t] == 0 {
		delete(a.site.holds, t)
	}
}

// rewatch is watch for a change of targets. Those that watch a prefix for their site divide its traffic, so they are dealt again.
func (c *Centre) rewatch(a *member, t, by int32) {
	c.watch(a, t, by)
	if c.targets[c.pool.targets[t].listed].Sites != "" && a.site.holds[t] > max(by, 0) {
		for _, b := range a.site.agents {
			_, holds := slices.BinarySearch(b.Targets, t)
			b.Retarget = b.Retarget || holds
		}
	}
}

// addrs returns, in order, the addresses that the list gives some of the pool's targets. Each comes once.
func (l *pool) addrs(listed []plan.Target, targets []int32) (addrs []netip.Addr) {
	for _, t := range targets {
		if addr := listed[l.targets[t].listed].Addr; addr.IsValid() {
			addrs = append(addrs, addr)
		}
	}
	slices.SortFunc(addrs, netip.Addr.Compare)
	return slices.Compact(addrs)
}

// redeal counts an agent off the addresses that it had, and onto those of its targets. It probes each once, however many targets share it.
func (c *Centre) redeal(a *member, had []netip.Addr) {
	has := c.pool.addrs(c.targets, a.Targets)
	move := func(some, except []netip.Addr, by int) {
		for _, addr := range some {
			if _, both := slices.BinarySearchFunc(except, addr, netip.Addr.Compare); !both {
				count(c.dealt, addr, a.Shard, by)
				c.Reshare = append(c.Reshare, addr)
			}
		}
	}
	move(had, has, -1)
	move(has, had, 1)
}

// A rank packs a target's other watchers in the site, those in all, and its
// place among the offers. The lowest is the best.
const (
	rankBits  = 20
	placeMask = 1<<rankBits - 1
)

type chooser struct {
	*pool
	agent  *member
	unseen map[int32]int32
	v4, v6 bool
	offers []int32
	ranks  []uint64
}

// admit reports whether the agent can reach t, once only for each target.
func (c *chooser) admit(t int32) bool {
	if c.marks[t] == c.mark {
		return false
	}
	c.marks[t] = c.mark
	if c.targets[t].is4 {
		return c.v4
	}
	return c.v6
}

// weigh ranks t. Self is 1 if the agent is among its watchers.
func (c *chooser) weigh(t, self int32) {
	if c.admit(t) {
		inSite, inAll := uint64(c.agent.site.holds[t]-c.unseen[t]-self), uint64(c.watchers[t]-self)
		c.ranks = append(c.ranks, (inSite<<rankBits|inAll)<<rankBits|uint64(len(c.offers)))
		c.offers = append(c.offers, t)
	}
}

// heavy returns heavy prefixes that the site drew and no other of its agents has.
func (c *chooser) heavy(limit int) []int32 {
	s := c.agent.site
	draws := heavyDraws * float32(s.slots)
	var chosen []int32
	for _, t := range c.pool.heavy {
		if len(chosen) == limit {
			break
		}
		target := &c.targets[t]
		if float32(pair(s.hash, target.hash)>>40)/(1<<24) >= draws*target.share {
			continue
		}
		if c.takes(t) {
			chosen = append(chosen, t)
		}
	}
	return chosen
}

// served returns the heaviest prefixes that the site serves and no other of its agents has.
func (c *chooser) served(limit int) (chosen []int32) {
	for _, s := range c.pool.served[c.agent.Hello.Site] {
		if len(chosen) == limit {
			break
		}
		if c.takes(s.target) {
			chosen = append(chosen, s.target)
		}
	}
	return chosen
}

// takes admits t, unless it is left to another agent of the site.
func (c *chooser) takes(t int32) bool {
	_, own := slices.BinarySearch(c.agent.Targets, t)
	return (own || c.agent.site.holds[t] == c.unseen[t]) && c.admit(t)
}
