package planner

import (
	"hash/fnv"
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// Centre decides what no shard can alone: who watches which target, who are peers, what
// each address's limit is and how shards share it, and what each link is worth.
// It is a deterministic core that never sees a flow.
type Centre struct {
	CentreState
	targets   []plan.Target
	forbidden []netip.Prefix
	pool      pool
	// prepared is what the pool was made from.
	prepared, expected *Prepared
	byName             map[memberKey]*member
	sites              map[string]*site
	// hosts counts each shard's agents at an address.
	hosts map[netip.Addr]byShard
	// dealt counts each shard's agents that were dealt a target.
	dealt   map[netip.Addr]byShard
	planned Watched
}

// CentreState is what a snapshot holds. The rest is rebuilt from it.
type CentreState struct {
	Clock
	Members []*member
	// Offer is where in the pool the next agent starts to look for targets.
	Offer int
	// Undealt counts each shard's agents that probe a target of their own accord.
	Undealt map[netip.Addr]byShard
	// Egresses counts each shard's egresses that probe a target.
	Egresses map[netip.Addr]byShard
	// Reshare lists the targets whose holders have changed since the last terms.
	Reshare []netip.Addr
	Gauges  gauges
	// Loads holds each shard's last round. They are replaced, never changed.
	Loads [Shards]Loads
}

type byShard [Shards]uint16

// Clock is the time of a planner or of the centre.
type Clock struct {
	// Age runs with the cuts while agents are heard, so that an outage expires nothing.
	Age, Heard time.Duration
	LastCut    clock.Time
	// Cuts counts them, so that all shards end their rounds together.
	Cuts int
}

func (c *Clock) tick(now clock.Time) {
	if c.Age-c.Heard < outage {
		c.Age += min(max(now.Sub(c.LastCut), 0), time.Second)
	}
	c.LastCut, c.Cuts = now, c.Cuts+1
}

// turn returns which of n agents have their turn at this cut, and whether it ends a round.
func (c *Clock) turn(n, fleet, shard int) (from, to int, last bool) {
	cuts := min(max((fleet+turnsPerCut-1)/turnsPerCut, minRound), maxRound)
	step := c.Cuts % cuts
	return (n*step + shard%cuts) / cuts, (n*(step+1) + shard%cuts) / cuts, step == cuts-1
}

// NewCentre takes over a state, which may be empty, with the lists that were set when it was cloned.
func NewCentre(s CentreState, targets []plan.Target, forbidden []netip.Prefix) *Centre {
	c := &Centre{
		CentreState: s, targets: targets, forbidden: forbidden, byName: map[memberKey]*member{}, sites: map[string]*site{},
		hosts: map[netip.Addr]byShard{}, dealt: map[netip.Addr]byShard{},
	}
	if c.Undealt == nil {
		c.Undealt = map[netip.Addr]byShard{}
	}
	if c.Egresses == nil {
		c.Egresses = map[netip.Addr]byShard{}
	}
	c.Gauges.reindex()
	c.fillPool()
	for _, a := range c.Members {
		c.index(a)
		for _, t := range a.Targets {
			c.watch(a, t, 1)
		}
		c.redeal(a, nil)
		c.Reshare = c.Reshare[:len(s.Reshare)]
	}
	c.spreadUnmanned()
	c.sumLoads()
	return c
}

// Clone copies the state quickly. Later changes do not touch the copy.
func (s *CentreState) Clone() CentreState {
	c := *s
	c.Members = make([]*member, len(s.Members))
	for i, a := range s.Members {
		c.Members[i] = new(*a)
	}
	c.Undealt, c.Egresses, c.Reshare = maps.Clone(s.Undealt), maps.Clone(s.Egresses), slices.Clone(s.Reshare)
	c.Gauges = gauges{All: slices.Clone(s.Gauges.All), Unused: slices.Clone(s.Gauges.Unused)}
	return c
}

// Muster takes one cut's returns, by shard, and settles the agents and their targets. The terms are complete once learn has seen to the limits and prices.
// While that runs, others may ask about the agents. Its router gives one address for all of a router's.
func (c *Centre) Muster(now clock.Time, returns []*Return) (t *Terms, learn func(router func(netip.Addr) netip.Addr)) {
	t = new(Terms)
	c.tick(now)
	for shard, r := range returns {
		if r.Fresh {
			c.forget(shard)
		}
		if r.Heard {
			c.Heard, t.Heard = c.Age, true
		}
		for i := range r.Members {
			c.enrol(shard, &r.Members[i])
		}
		for _, h := range r.Holds {
			count(c.Undealt, h.Addr, shard, int(h.Agents)-int(c.Undealt[h.Addr][shard]))
			count(c.Egresses, h.Addr, shard, int(h.Egresses)-int(c.Egresses[h.Addr][shard]))
			c.Reshare = append(c.Reshare, h.Addr)
		}
	}
	if c.spreadUnmanned() {
		for _, a := range c.Members {
			a.Retarget = true
		}
	}
	busy := c.deal(t)
	return t, func(router func(netip.Addr) netip.Addr) {
		priced := false
		for shard, r := range returns {
			c.Gauges.take(shard, r, c.Age)
			if r.Loads != nil {
				c.Loads[shard], priced = *r.Loads, true
			}
		}
		c.share(t)
		c.Gauges.review(t, c.Clock, busy, router, c.isTarget)
		if priced {
			t.Prices = c.prices(c.sumLoads())
		}
	}
}

// forget drops what a shard has claimed, and has it told everything again.
func (c *Centre) forget(shard int) {
	for _, a := range slices.Clone(c.Members) {
		if a.Shard == shard {
			c.leave(a)
		}
	}
	for addr, agents := range c.Undealt {
		if agents[shard] > 0 {
			count(c.Undealt, addr, shard, -int(agents[shard]))
			c.Reshare = append(c.Reshare, addr)
		}
	}
	for addr, egresses := range c.Egresses {
		count(c.Egresses, addr, shard, -int(egresses[shard]))
	}
}

func count(counts map[netip.Addr]byShard, addr netip.Addr, shard, by int) {
	n := counts[addr]
	if n[shard] += uint16(by); n == (byShard{}) {
		delete(counts, addr)
	} else {
		counts[addr] = n
	}
}

func (c *Centre) isTarget(addr netip.Addr) bool {
	return c.dealt[addr] != (byShard{}) || c.Undealt[addr] != (byShard{})
}

// share tells the holders of each target that has gained or lost some.
func (c *Centre) share(t *Terms) {
	const most = 1<<16 - 1
	slices.SortFunc(c.Reshare, netip.Addr.Compare)
	for _, addr := range slices.Compact(c.Reshare) {
		dealt, undealt, all := c.dealt[addr], c.Undealt[addr], 0
		for shard := range Shards {
			all += int(dealt[shard]) + int(undealt[shard])
		}
		for shard := range Shards {
			if own := dealt[shard] + undealt[shard]; own > 0 {
				t.Parts[shard].Shares = append(t.Parts[shard].Shares, Share{addr, own, uint16(min(all, most)), c.egressesOn(addr)})
			}
		}
		c.Gauges.retell(addr)
	}
	c.Reshare = nil
}

// ShardAt returns the shard of the agent that has an address.
func (c *Centre) ShardAt(addr netip.Addr) (shard int, ok bool) {
	agents := c.hosts[addr]
	shard = slices.IndexFunc(agents[:], func(n uint16) bool { return n > 0 })
	return shard, shard >= 0
}

func hashOf(data []byte) uint64 {
	h := fnv.New64a()
	h.Write(data)
	return pair(h.Sum64(), 0)
}

// pair hashes two hashes together.
func pair(a, b uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 ^ b
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}
