package planner

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// reassignEvery is the number of turns between reviews of an assignment.
const reassignEvery = 4

// memberKey has the shard too, since an agent that moves to another site is in two until it is missed.
type memberKey struct {
	Shard int
	Name  string
}

// member is the centre's record of an agent. Its slices are replaced and never written to, so a snapshot can share them.
type member struct {
	Shard int
	Name  string
	Hello evidence.Hello
	Blind bool
	// Turns counts its turns since it started.
	Turns    uint64
	Reassign bool
	// Targets are rising indexes into the pool.
	Targets []int32
	// Chosen peers become Peers once it has Waited for them to learn of it.
	Chosen, Peers []memberKey
	Waited        int
	Callers       []memberKey
	// Reissue says that its last deal is out of date, and Retarget that its targets are.
	Reissue, Retarget bool
	// Reshare says that its shard has forgotten its shares of the targets.
	Reshare bool

	hash uint64
	site *site
}

func (a *member) key() memberKey { return memberKey{a.Shard, a.Name} }

type site struct {
	hash   uint64
	agents []*member
	egress bool
	// slots is the number of targets that its agents can take.
	slots int
	// holds counts its agents on each target.
	holds map[int32]int32
}

func (c *Centre) index(a *member) {
	s := c.sites[a.siteKey()]
	if s == nil {
		s = &site{hash: hashOf([]byte(a.Hello.Site)), holds: map[int32]int32{}, egress: evidence.IsEgress(a.Name)}
		c.sites[a.siteKey()] = s
	}
	s.agents = append(s.agents, a)
	s.slots += a.slots()
	a.site, a.hash = s, hashOf([]byte(a.Name))
	c.byName[a.key()] = a
	for _, addr := range a.Hello.Addrs {
		count(c.hosts, addr, a.Shard, 1)
	}
}

func (c *Centre) unindex(a *member) {
	c.hold(a, nil)
	s := a.site
	s.agents = slices.DeleteFunc(s.agents, func(b *member) bool { return b == a })
	s.slots -= a.slots()
	if len(s.agents) == 0 {
		delete(c.sites, a.siteKey())
	}
	delete(c.byName, a.key())
	for _, addr := range a.Hello.Addrs {
		count(c.hosts, addr, a.Shard, -1)
	}
}

func (c *Centre) leave(a *member) {
	c.unindex(a)
	c.Members = slices.DeleteFunc(c.Members, func(b *member) bool { return b == a })
}

func (c *Centre) enrol(shard int, m *Member) {
	a := c.byName[memberKey{shard, m.Name}]
	switch {
	case m.Left && a != nil:
		c.leave(a)
	case m.Left:
	case a == nil:
		a = &member{Shard: shard, Name: m.Name, Hello: m.Hello, Blind: m.Blind, Retarget: true}
		c.Members = append(c.Members, a)
		c.index(a)
	case sameHello(&a.Hello, &m.Hello):
		a.Blind, a.Turns, a.Retarget = m.Blind, 0, true
	default:
		c.unindex(a)
		a.Hello, a.Blind, a.Turns, a.Retarget = m.Hello, m.Blind, 0, true
		c.index(a)
		c.readdress(a)
	}
}

// deal reviews newcomers and the agents whose turn it is. It returns which shards have agents.
func (c *Centre) deal(t *Terms) (busy [Shards]bool) {
	from, to, _ := c.turn(len(c.Members), len(c.Members), 0)
	newcomers := 0
	for i, a := range c.Members {
		if !busy[a.Shard] {
			busy[a.Shard], t.Busy = true, t.Busy+1
		}
		switch {
		case a.Turns == 0 && newcomers < newcomersPerCut:
			newcomers++
			c.review(a, t)
		case a.Turns > 0 && from <= i && i < to:
			c.review(a, t)
		}
	}
	t.Fleet = len(c.Members)
	return busy
}

func (c *Centre) review(a *member, t *Terms) {
	c.announcePeers(a)
	if a.Turns == 0 || a.Reassign || (a.Turns+a.hash)%reassignEvery == 0 {
		if a.site.egress {
			c.assignEgress(a)
		} else {
			c.assign(a)
		}
		c.choosePeers(a)
		a.Reassign = a.site.egress && a.Turns == 0 // Its own agent may be dealt later.
	}
	if a.Turns++; a.Reissue || a.Retarget {
		t.Parts[a.Shard].Deals = append(t.Parts[a.Shard].Deals, c.dealOf(a))
		a.Reissue, a.Retarget = false, false
	}
	if a.Reshare {
		c.Reshare = append(c.Reshare, c.pool.addrs(c.targets, a.Targets)...)
		a.Reshare = false
	}
}

// Joint is the share of traffic of several targets whose searches may settle on one address.
type Joint struct {
	// First is where they began.
	Addr, First netip.Addr
	Share       float32
}

func (c *Centre) dealOf(a *member) Deal {
	d := Deal{Agent: a.Name, Same: !a.Retarget}
	if a.Retarget {
		d.Targets, d.Shares = make([]plan.Target, len(a.Targets)), make([]float32, len(a.Targets))
		for i, t := range slices.SortedFunc(slices.Values(a.Targets), c.pool.heavierFirst) {
			target := &c.pool.targets[t]
			d.Targets[i], d.Shares[i] = c.targets[target.listed], target.share
			// The deal has only the agent's own part of what its site sends, as a share of all traffic.
			if sites := &d.Targets[i].Sites; *sites != "" {
				weight, _ := sites.At(a.Hello.Site)
				*sites = plan.SiteWeights("").With(a.Hello.Site, weight/c.pool.total/float64(a.site.holds[t]))
			}
			// An address has the traffic of all that is probed at it. A search may end elsewhere, so that keeps its own too.
			if listed := d.Targets[i]; listed.Addr.IsValid() {
				d.Shares[i] = target.joint
			} else if target.joint != target.share {
				d.Joint = append(d.Joint, Joint{listed.First(), listed.First(), target.joint})
				for host := range listed.Likely() {
					if host != listed.First() && target.searched != target.share {
						d.Joint = append(d.Joint, Joint{host, listed.First(), target.searched})
					}
				}
			}
		}
	}
	for _, key := range a.Peers {
		if b := c.byName[key]; b != nil && a.reflector(b).IsValid() {
			d.Peers = append(d.Peers, a.reflector(b))
		}
	}
	for _, key := range a.Callers {
		if b := c.byName[key]; b != nil {
			d.Fleet = append(d.Fleet, b.Hello.Addrs...)
		}
	}
	return d
}

// reaches reports whether the agent has an address of addr's family.
func (a *member) reaches(addr netip.Addr) bool {
	return len(a.Hello.Addrs) == 0 || slices.ContainsFunc(a.Hello.Addrs, func(own netip.Addr) bool { return own.Is4() == addr.Is4() })
}
