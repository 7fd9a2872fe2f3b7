package planner

import (
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"hopscope/internal/base/flat"
	"hopscope/internal/base/prefixes"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// How an agent's rate is spent. What is left of steadyShare after the floors
// and weights lifts the thinnest links.
const (
	steadyShare = 0.92
	// These three are fractions of the steady budget.
	floorShare  = 0.10
	weightShare = 0.15
	peerShare   = 0.03
	// deadRate is enough to notice that a target has come back.
	deadRate = 1.0 / 30
	// A flow's lift stays within this factor of its agent's mean, either way.
	liftRange = 24
	// Steady probes take up to steadyOfLease of a lease. Traces have the rest,
	// and mappingRate more where the destination has room.
	steadyOfLease = 0.9
	mappingRate   = 12
)

// flow is the plan for one flow.
type flow struct {
	// To is noBucket for a flow to a peer.
	To bucketID
	// Lift is its weight in the sharing of the spare budget.
	Lift, Rate float32
	// Own is the share that the agent's own file gives its destination, if any.
	Own float32
	// Spare is what the lease on its destination holds beyond steady probes.
	Spare float32
	// Lapsing is what that lease has given up at this turn. No other agent can have it until the next.
	Lapsing float32
}

// destination returns the bucket that a flow's probes draw on.
func (a *agent) destination(ref evidence.Ref) bucketID { return bucketID(a.to.Get(ref)) + noBucket }

func (a *agent) setFlows(refs []evidence.Ref, flows []flow) {
	a.Refs, a.Flows = refs, flows
	a.to.Clear()
	a.places.Clear()
	for i, f := range flows {
		a.places.Set(refs[i], uint32(i+1))
		if f.To != noBucket {
			a.to.Set(refs[i], uint32(f.To-noBucket))
		}
	}
}

// group is an agent's flows to one destination, or to all of its peers.
type group struct {
	lease
	flows, lift, own float32
	// served is the share of all traffic that the agent stands for by its own site's weights.
	served float32
	// base is the rate that it gets whatever its links need, and limit the most that it may have.
	base, limit float32
	// traffic is the share of all traffic that it stands for.
	traffic float32
	dead    bool
}

// cover is the working of one agent's steady rates.
type cover struct {
	*Planner
	agent  *agent
	budget float32
	egress bool
	groups []group
	// paths and member run beside agent.Flows.
	paths  []*Flow
	member []int
	// again is set if the agent has had a plan in this round, which has moved its lifts and was summed.
	again bool
	// own and listed hold the weights in its file and of its targets, once a new flow needs them.
	own, listed prefixes.Table[float32]
}

// coverScratch is reused from one agent to the next.
type coverScratch struct {
	groups []group
	// byTo gives a destination its group, counted from noBucket. Last holds the leases of the turn before that have yet to be renewed.
	byTo   flat.Notes[bucketID, int]
	last   flat.Notes[bucketID, lease]
	leases []lease
	needed []bucketID
}

// cover sets an agent's steady rates and leases.
func (p *Planner) cover(a *agent, mapped []Flow) {
	c := cover{Planner: p, agent: a, budget: float32(a.Hello.Rate * steadyShare), again: a.Summed > p.Round, egress: evidence.IsEgress(a.Name)}
	p.scratch.byTo.Clear()
	p.scratch.last.Clear()
	p.warmLeases(a)
	c.groups = p.scratch.groups[:0]
	c.adopt(mapped)
	c.lift()
	for _, id := range a.Dealt {
		if id != noBucket {
			c.groupOf(id)
		}
	}
	last := &p.scratch.last
	for _, l := range a.Leases {
		if l.Want > 0 {
			last.Set(l.Of, l)
		}
	}
	c.weighTargets()
	c.setBases()
	p.Buckets.release(a.Leases)
	c.claim()
	leases := p.leaseRouters(a, c.spend())
	for _, l := range a.Leases {
		if _, withdrawn := last.Get(l.Of); withdrawn && l.Want > 0 {
			l = lease{Of: l.Of, On: l.On, Held: l.Rate}
			p.Buckets.settle(&l, 0)
			leases = append(leases, l)
		}
	}
	a.Leases, a.Fleet = slices.Clone(leases), max(p.Fleet, 1)
	p.scratch.groups, p.scratch.leases = c.groups, leases
}

// warmLeases fetches the buckets that an agent's turn will touch.
func (p *Planner) warmLeases(a *agent) {
	ids := p.scratch.needed[:0]
	for _, l := range a.Leases {
		ids = append(ids, l.Of)
	}
	p.Buckets.warm(ids)
	p.Buckets.warmAddrs(len(a.Notes), func(i int) netip.Addr { return a.Notes[i].Addr })
	p.scratch.needed = ids
}

func (c *cover) groupOf(id bucketID) int {
	i, ok := c.scratch.byTo.Get(id - noBucket)
	if !ok {
		i = len(c.groups)
		c.scratch.byTo.Set(id-noBucket, i)
		c.groups = append(c.groups, group{lease: lease{Of: id, On: id, Egress: c.egress}})
	}
	return i
}

// adopt replaces the agent's flows with those on the map, keeping what it knew of them.
func (c *cover) adopt(mapped []Flow) {
	a := c.agent
	refs, flows := make([]evidence.Ref, 0, len(mapped)), make([]flow, 0, len(mapped))
	c.paths, c.member = make([]*Flow, 0, len(mapped)), make([]int, 0, len(mapped))
	old := 0
	for i := range mapped {
		m := &mapped[i]
		if m.SrcPort == a.Hello.ReflectPort && m.SrcPort != 0 {
			continue // The way back of a peer's flow is traced, and never probed.
		}
		for old < len(a.Refs) && a.Refs[old] < m.Ref {
			old++
		}
		f := flow{Lift: 1}
		if old < len(a.Refs) && a.Refs[old] == m.Ref {
			f = a.Flows[old]
		} else {
			f.To, f.Own = c.bucketFor(m), c.ownShare(m.Dst)
		}
		refs, flows = append(refs, m.Ref), append(flows, f)
		c.paths, c.member = append(c.paths, m), append(c.member, c.groupOf(f.To))
	}
	a.setFlows(refs, flows)
}

func (c *cover) bucketFor(m *Flow) bucketID {
	if slices.Contains(c.agent.Peers, netip.AddrPortFrom(m.Dst, m.DstPort)) {
		return noBucket
	}
	id := c.Buckets.of(m.Dst, c.Age)
	if id == noBucket || c.Buckets.All[id].Dealt > 0 {
		return id
	}
	// The agent may have found this address inside a prefix that it was given.
	if c.listed == nil {
		c.listed = c.agent.sharesByAddr()
	}
	around, share, ok := c.listed.LookupPrefixLPM(netip.PrefixFrom(m.Dst, m.Dst.BitLen()))
	if ok && (plan.Target{Prefix: around}).Tries(m.Dst) {
		c.Buckets.All[id].Share = share
	}
	return id
}

// sharesByAddr gives the share of traffic of each address on which the agent's searches may settle.
func (a *agent) sharesByAddr() prefixes.Table[float32] {
	shares := new(bart.Table[float32])
	alone := func(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }
	for i, t := range a.Targets {
		shares.Insert(t.Prefix, a.Shares[i])
	}
	// A later host may lie in a prefix that starts elsewhere, and is then that one's.
	joint := slices.DeleteFunc(slices.Clone(a.Joint), func(j Joint) bool {
		around, _, _ := shares.LookupPrefixLPM(alone(j.Addr))
		return j.Addr != j.First && (plan.Target{Prefix: around}).First() != j.First
	})
	// Where a search starts, it is not the more specific prefix around that address that is probed.
	for i, t := range a.Targets {
		if !t.Addr.IsValid() {
			shares.Insert(alone(t.First()), a.Shares[i])
		}
	}
	for _, j := range joint {
		shares.Insert(alone(j.Addr), j.Share)
	}
	return shares
}

// leastShare tells a weight of 0 from an unknown one.
const leastShare = 1e-9

// ownShare returns the share of its traffic that the agent's own file gives dst, or 0 if it gives none.
func (c *cover) ownShare(dst netip.Addr) float32 {
	if c.own == nil {
		c.own = new(bart.Table[float32])
		for _, w := range c.agent.Hello.Weights {
			c.own.Insert(w.Prefix, max(float32(w.Share), leastShare))
		}
	}
	share, _ := c.own.Lookup(dst)
	return share
}

// lift moves each flow's weight a quarter of the way, in logarithms, to what its
// path is worth. A larger step swings, since the prices are a round old.
func (c *cover) lift() {
	flows := c.agent.Flows
	worth := make([]float32, len(flows))
	var total, priced float32
	for i := range flows {
		if worth[i] = c.Links.worth(c.paths[i].Links); worth[i] > 0 {
			total += worth[i]
			priced++
		}
	}
	for i := range flows {
		f := &flows[i]
		if worth[i] > 0 && !c.again {
			goal := min(max(worth[i]*priced/total, 1.0/liftRange), liftRange)
			f.Lift *= sqrt(sqrt(goal / f.Lift))
		}
		g := &c.groups[c.member[i]]
		g.flows++
		g.lift += f.Lift
		g.own = f.Own
	}
}

// sharers counts the agents among which a target's traffic is divided.
func (p *Planner) sharers(b *bucket) int32 {
	return max(b.Holders-int32(b.Egresses), int32(b.All)-int32(b.AllEgresses), p.Former[b.Addr], 1)
}

func (c *cover) setBases() {
	agents, groups := float32(max(c.Fleet, 1)), float32(len(c.groups))
	var total float32
	for i := range c.groups {
		g := &c.groups[i]
		if g.Of == noBucket {
			g.base = peerShare * c.budget
			continue
		}
		b := &c.Buckets.All[g.Of]
		holders := float32(c.sharers(b))
		g.traffic = max(b.traffic(c.Age)/holders+g.served, g.own/agents)
		if g.traffic == 0 && b.Dealt == 0 {
			g.traffic = 1 / (agents * groups)
		}
		if g.dead = b.Pulse.dead(c.Age); !g.dead {
			g.base = min(weightShare*c.budget*agents*g.traffic, steadyCap/2/holders)
			total += g.base
		}
		if c.egress {
			g.traffic = 0
		}
	}
	// An agent with more than its part of the heavy prefixes still has most of its budget for links.
	scale := min(1, 2*weightShare*c.budget/max(total, 1e-9))
	for i := range c.groups {
		if g := &c.groups[i]; g.Of != noBucket && !g.dead {
			g.base = scale*g.base + floorShare*c.budget/groups
		}
	}
}

// claim finds the most that each group may have. It asks for what it would take if no destination were capped.
func (c *cover) claim() {
	for i := range c.groups {
		g := &c.groups[i]
		g.limit = c.budget
		if g.dead {
			g.limit = deadRate
		}
	}
	level := c.level()
	for i := range c.groups {
		g := &c.groups[i]
		if g.Of == noBucket {
			continue
		}
		g.Want = max(g.rate(level), leastWant)
		if g.flows == 0 {
			g.Want = max(c.budget/float32(len(c.groups)), leastWant)
		}
		last, _ := c.scratch.last.Get(g.Of)
		c.scratch.last.Delete(g.Of)
		g.Held = last.Rate
		g.Rate = c.Buckets.claim(&g.lease, c.Fleet)
		if b := &c.Buckets.All[g.Of]; b.Holders < b.Dealt && c.agent.Turns == 0 {
			// The first to be planned must not take every lease.
			g.Rate = min(g.Rate, max(g.Held, steadyCap/float32(max(b.All, 1))))
		}
		g.limit = min(g.limit, steadyOfLease*g.Rate)
	}
}

func (g *group) rate(level float32) float32 {
	if g.flows == 0 {
		return 0
	}
	return min(g.base+level*g.lift, g.limit)
}

// level returns the rate for each unit of lift that spends the whole budget, if the limits allow.
func (c *cover) level() float32 {
	var level float32
	for range 8 {
		var spent, slope float32
		for i := range c.groups {
			g := &c.groups[i]
			rate := g.rate(level)
			spent += rate
			if rate < g.limit {
				slope += g.lift
			}
		}
		if slope == 0 || spent > 0.995*c.budget {
			break
		}
		level += (c.budget - spent) / slope
	}
	return level
}

// spend sets each flow's rate, and returns the leases on destinations.
func (c *cover) spend() []lease {
	level := c.level()
	for i := range c.agent.Flows {
		f, g := &c.agent.Flows[i], &c.groups[c.member[i]]
		part := 1 / g.flows
		if !g.dead {
			part = (g.base/g.flows + level*f.Lift) / (g.base + level*g.lift)
		}
		if f.Rate = part * g.rate(level); c.Steady != nil {
			f.Rate = c.Steady(c.paths[i].ID, f.Rate, g.traffic/g.flows)
		}
		f.Rate = plan.Round(f.Rate)
		if !g.dead && !c.again {
			c.Links.add(c.paths[i].Links, f.Rate, g.traffic/g.flows)
		}
	}
	leases := c.scratch.leases[:0]
	for i := range c.groups {
		if g := &c.groups[i]; g.Of != noBucket {
			room := max(mappingRate, c.budget/float32(len(c.groups)))
			c.Buckets.settle(&g.lease, min(g.Rate, g.rate(level)/steadyOfLease+room))
			leases = append(leases, g.lease)
		}
	}
	for i := range c.agent.Flows {
		g := &c.groups[c.member[i]]
		c.agent.Flows[i].Spare = max(g.Rate-g.rate(level)/steadyOfLease, 0)
		c.agent.Flows[i].Lapsing = max(g.Held-g.Rate, 0)
	}
	return leases
}
