package tier

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// Copies of each shard run on different nodes, so that one death costs no replay.
	Copies = 2
	// idleCores stands for a copy's memory, and spreads idle shards by their number.
	idleCores = 0.005
	// solverCores are kept for the solver while it is busy, since every verdict waits for it. It uses two on average, and all in bursts. A site shard uses one.
	solverCores = 3
	// A move for balance must leave the busier node lighter by this share of the mean, or loads that wander would cause moves without end.
	worthMoving = 0.1
	// rescueFor is how long a stuck shard stays where it was rescued to.
	rescueFor = 30 * time.Second
	// While a busy cluster lacks a node, a site shard's lost twin is replaced only where the copies then take under twinShare of the cores.
	// The lost node's agents need the rest.
	twinShare = 0.55
	// A copy counts this many times on a node that is short of memory, so that balance moves it to any that has room.
	shortCost = 32
)

// Node is a member that is up, as the leader sees it.
type Node struct {
	Addr  string
	Voter bool
	Leads bool
	// Shunned nodes have failed to keep up with a copy, or cannot write to the log.
	Shunned bool
	// An Absent node seems down. It keeps its copies for a few seconds, and gets no more.
	Absent bool
}

// Stalls are the shards that give no output. Those that are Overdue have also had time enough for their newest copy to load.
type Stalls struct {
	Stuck, Overdue Set
	// Shorthanded is set while some member is not up.
	Shorthanded bool
}

// Place returns the next changes of hosts, or nil. Up lists the members that can run a copy.
// It first mends and finishes, and with nothing else to do, makes moves for balance if it may.
func (b *Book) Place(up []Node, stalls Stalls, now clock.Time, mayBalance bool) *Placement {
	p := placer{Book: b, up: up, now: now, shorthanded: stalls.Shorthanded, load: map[string]float64{}, changed: map[ID][]Host{}}
	for _, n := range up {
		p.mostCores = max(p.mostCores, b.Nodes[n.Addr].Cores)
	}
	p.choose()
	ids := All()
	slices.SortStableFunc(ids, func(i, j ID) int { return cmp.Compare(p.weight(j), p.weight(i)) })
	var hosts [Count][]Host
	// On a busy cluster, shards that stall together are short of cores, and more copies would take more.
	busy := b.Inertia() > 0 || slices.ContainsFunc(up, func(n Node) bool { return b.Nodes[n.Addr].Strained })
	rescuing := slices.ContainsFunc(ids, p.moving)
	for _, id := range ids {
		hosts[id] = p.callStandby(id, p.sift(id))
		stuck := stalls.Stuck.Has(id) && p.settled(id) && (!busy || !rescuing)
		if (stuck || stalls.Overdue.Has(id)) && len(hosts[id]) == len(b.Shards[id].Hosts) {
			hosts[id] = p.rescue(id, hosts[id])
			rescuing = true
		}
	}
	settled := true
	for _, id := range ids {
		filled := p.fill(id, hosts[id])
		if !slices.Equal(filled, b.Shards[id].Hosts) {
			p.changed[id] = filled
		}
		settled = settled && (id == Solver || p.movable(id))
	}
	if mayBalance && settled && len(p.changed) == 0 {
		p.balance()
	}
	if len(p.changed) == 0 || len(p.fit) == 0 {
		return nil
	}
	return &Placement{b.Version, p.changed}
}

type placer struct {
	*Book
	up          []Node
	now         clock.Time
	shorthanded bool
	// mostCores are those of the largest node, or 0 until one has said.
	mostCores int
	// fit lists the nodes that should host, and load sums the copies that stay on each.
	fit     []string
	load    map[string]float64
	changed map[ID][]Host
}

func (p *placer) weight(id ID) float64 {
	if id == Solver {
		return idleCores + float64(min(solverCores, cmp.Or(p.mostCores, solverCores)))*p.Shards[id].Cores
	}
	return idleCores + p.Shards[id].Cores
}

// cost is a copy's weight on one node, which is higher if that is slower than the rest, has fewer cores, or is short of memory.
func (p *placer) cost(id ID, addr string) float64 {
	node := p.Nodes[addr]
	cost := p.weight(id) * max(node.Slowness, 1)
	if node.Cores > 0 {
		cost *= float64(p.mostCores) / float64(node.Cores)
	}
	if node.Short {
		cost *= shortCost
	}
	return cost
}

func (p *placer) moving(id ID) bool {
	return slices.ContainsFunc(p.Shards[id].Hosts, func(h Host) bool { return h.Leaving })
}

// movable is settled, except that a strained node's copy may trail. That is the one to move.
func (p *placer) movable(id ID) bool {
	hosts := p.Shards[id].Hosts
	ready := func(h Host) bool { return p.Ready(id, h) }
	loading := func(h Host) bool { return !ready(h) && !p.Nodes[h.Addr].Strained }
	return !p.moving(id) && slices.ContainsFunc(hosts, ready) && !slices.ContainsFunc(hosts, loading)
}

func (p *placer) settled(id ID) bool {
	return !slices.ContainsFunc(p.Shards[id].Hosts, func(h Host) bool { return h.Leaving || !p.Ready(id, h) })
}

func (b *Book) willing(n Node) bool { return !n.Shunned && !b.Nodes[n.Addr].Draining }

// shuns keeps the solver off the leader, if that leaves a choice. At 3,000 agents, to lead takes a core that the solver needs.
func (p *placer) shuns(id ID, addr string) bool {
	return id == Solver && len(p.fit) > Copies+1 && slices.ContainsFunc(p.up, func(n Node) bool { return n.Leads && n.Addr == addr })
}

// BetterLeaders lists the nodes that should lead in place of one that holds a busy solver.
// To move the lead takes a round trip. To move the solver would take gigabytes, and half a minute of two nodes' cores.
func (b *Book) BetterLeaders(up []Node) (addrs []string) {
	for _, n := range up {
		_, solves := b.Shards[Solver].Host(n.Addr)
		if n.Leads && (!solves || b.Inertia() == 0) {
			return nil
		}
		if !solves && !n.Absent && b.willing(n) && !b.Nodes[n.Addr].Strained {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// choose prefers workers, so that voters do no inference, and takes other nodes only for want of enough.
func (p *placer) choose() {
	for _, rule := range []struct {
		enough int
		takes  func(Node) bool
	}{
		{Copies, func(n Node) bool { return !n.Voter && p.willing(n) }},
		{Copies, p.willing},
		{1, func(n Node) bool { return !p.Nodes[n.Addr].Draining }},
		{0, func(Node) bool { return true }},
	} {
		p.fit = nil
		for _, n := range p.up {
			if rule.takes(n) {
				p.fit = append(p.fit, n.Addr)
			}
		}
		if len(p.fit) >= rule.enough {
			return
		}
	}
}

// sift drops the hosts that are down, and marks those that should go.
func (p *placer) sift(id ID) (hosts []Host) {
	for _, h := range p.Shards[id].Hosts {
		i := slices.IndexFunc(p.up, func(n Node) bool { return n.Addr == h.Addr })
		if i < 0 {
			continue
		}
		pinned := h.PinnedUntil > p.now && p.willing(p.up[i])
		h.Leaving = h.Leaving || !pinned && !slices.Contains(p.fit, h.Addr)
		if !h.Leaving {
			p.load[h.Addr] += p.cost(id, h.Addr)
		}
		hosts = append(hosts, h)
	}
	return hosts
}

// callStandby starts a shard on its standby as soon as all its hosts seem down. That costs too little to wait for them.
func (p *placer) callStandby(id ID, hosts []Host) []Host {
	if slices.ContainsFunc(hosts, func(h Host) bool { return p.isUp(h.Addr) }) {
		return hosts
	}
	for _, addr := range p.fit {
		if p.Nodes[addr].Standby.Has(id) && p.isUp(addr) {
			p.load[addr] += p.cost(id, addr)
			return append(hosts, Host{Addr: addr, Since: p.Version + 1})
		}
	}
	return hosts
}

// rescue moves a copy of a shard whose hosts all seem well, since whatever stops them may be out of the leader's sight.
func (p *placer) rescue(id ID, hosts []Host) []Host {
	free := slices.DeleteFunc(slices.Clone(p.up), func(n Node) bool {
		return indexOf(hosts, n.Addr) >= 0 || !p.willing(n) || n.Absent || p.Nodes[n.Addr].Strained
	})
	// Hosts that are all strained are working, and a new copy would start further behind than they are.
	working := !slices.ContainsFunc(hosts, func(h Host) bool { return !p.Nodes[h.Addr].Strained })
	if len(free) == 0 || working {
		return hosts
	}
	// A voter is the likeliest to be in touch.
	to := slices.MinFunc(free, func(a, b Node) int {
		return cmp.Or(order(b.Voter, a.Voter), cmp.Compare(p.load[a.Addr], p.load[b.Addr]))
	})
	hosts[0].Leaving = true
	p.load[to.Addr] += p.cost(id, to.Addr)
	return append(hosts, Host{Addr: to.Addr, Since: p.Version + 1, PinnedUntil: p.now.Add(rescueFor)})
}

func order(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// fill adds hosts until enough stay, and lets the others go once those are ready.
func (p *placer) fill(id ID, hosts []Host) []Host {
	staying := func() []Host { return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Leaving }) }
	// Moves that overlap can leave too many. The oldest go.
	for i := 0; len(staying()) > Copies; i++ {
		hosts[i].Leaving = true
	}
	for len(staying()) < Copies {
		lostTwin := p.lacksTwin(id, hosts)
		free := slices.DeleteFunc(slices.Clone(p.fit), func(addr string) bool {
			return indexOf(staying(), addr) >= 0 || p.shuns(id, addr) || !p.isUp(addr) || lostTwin && !p.hasRoomForTwin(id, addr)
		})
		if len(free) == 0 {
			break
		}
		// A move whose new host has died is called off, since the old one needs no loading.
		if i := slices.IndexFunc(hosts, func(h Host) bool { return slices.Contains(free, h.Addr) }); i >= 0 {
			hosts[i].Leaving = false
			p.load[hosts[i].Addr] += p.cost(id, hosts[i].Addr)
			continue
		}
		// A standby loads without stopping the copy that is left.
		addr := slices.MinFunc(free, func(a, b string) int {
			return cmp.Or(order(p.Nodes[b].Standby.Has(id), p.Nodes[a].Standby.Has(id)), cmp.Compare(p.load[a], p.load[b]))
		})
		hosts = append(hosts, Host{Addr: addr, Since: p.Version + 1})
		p.load[addr] += p.cost(id, addr)
	}
	ready := func(h Host) bool { return p.Ready(id, h) && p.isUp(h.Addr) }
	enough := len(staying()) >= min(Copies, len(p.fit)) || p.lacksTwin(id, hosts)
	if enough && len(slices.DeleteFunc(staying(), ready)) == 0 {
		return staying()
	}
	// Moves that overlap would pile up leaving copies. Those that are loading go first, and the newest of them.
	for _, mayBeReady := range []bool{false, true} {
		for i := len(hosts) - 1; i >= 0 && len(hosts)-len(staying()) > Copies; i-- {
			if hosts[i].Leaving && (mayBeReady || !ready(hosts[i])) {
				hosts = slices.Delete(hosts, i, i+1)
			}
		}
	}
	return hosts
}

// lacksTwin reports whether a busy cluster runs one copy of a shard, which may be on its way to another node.
func (p *placer) lacksTwin(id ID, hosts []Host) bool {
	switch {
	case p.Inertia() == 0 || len(hosts) == 0 || hosts[len(hosts)-1].Leaving:
		return false
	case len(hosts) == Copies && hosts[0].Leaving:
		// Two copies of which one must leave its node look the same, once the other runs.
		return slices.Contains(p.fit, hosts[0].Addr) || !p.Ready(id, hosts[1])
	}
	return len(hosts) == 1
}

// hasRoomForTwin lets a busy cluster replace lost twins one at a time on each node, and only once every shard runs.
// All at once, they would take the cores and memory that the copies which are left need.
func (p *placer) hasRoomForTwin(id ID, addr string) bool {
	node := p.Nodes[addr]
	crowded := p.shorthanded && id != Solver && p.mostCores > 0 && p.load[addr]+p.cost(id, addr) > twinShare*float64(p.mostCores)
	if node.Strained || node.Full || crowded {
		return false
	}
	for _, other := range All() {
		hosts, changed := p.changed[other]
		if !changed {
			hosts = p.Shards[other].Hosts
		}
		runs := func(h Host) bool { return p.Ready(other, h) && p.isUp(h.Addr) }
		i := indexOf(hosts, addr)
		if !slices.ContainsFunc(hosts, runs) || i >= 0 && !runs(hosts[i]) {
			return false
		}
	}
	return true
}

func (p *placer) isUp(addr string) bool {
	return slices.ContainsFunc(p.up, func(n Node) bool { return n.Addr == addr && !n.Absent })
}

// balance makes the moves that most lower the sum of the squares of the loads, at most one to each node, and none to one that is strained or full.
func (p *placer) balance() {
	var mean float64
	for _, addr := range p.fit {
		mean += p.load[addr] / float64(len(p.fit))
	}
	free := slices.DeleteFunc(slices.Clone(p.fit), func(addr string) bool { return p.Nodes[addr].Strained || p.Nodes[addr].Full || !p.isUp(addr) })
	for {
		id, from, to := p.bestMove(free, worthMoving*mean)
		if to == "" {
			return
		}
		hosts := append(slices.Clone(p.Shards[id].Hosts), Host{Addr: to})
		hosts[from].Leaving, p.changed[id] = true, hosts
		p.load[hosts[from].Addr] -= p.cost(id, hosts[from].Addr)
		p.load[to] += p.cost(id, to)
		free = slices.DeleteFunc(free, func(addr string) bool { return addr == to })
	}
}

func (p *placer) bestMove(free []string, leastRelief float64) (shard ID, from int, to string) {
	var best float64
	ids := All()
	if p.Inertia() > 0 {
		// A busy solver's new copy takes gigabytes, and may never catch up. Site shards leave its nodes instead.
		ids = Askable()
	}
	for _, id := range ids {
		hosts, w := p.Shards[id].Hosts, p.weight(id)
		for i, h := range hosts {
			for _, addr := range free {
				relief := p.load[h.Addr] - p.load[addr] - p.cost(id, addr)
				if p.changed[id] == nil && p.movable(id) && indexOf(hosts, addr) < 0 && !p.shuns(id, addr) && h.PinnedUntil <= p.now && relief > leastRelief && w*relief > best {
					best, shard, from, to = w*relief, id, i, addr
				}
			}
		}
	}
	return shard, from, to
}

// BalanceAfter is the time between moves that only even out the load. Each costs a busy cluster seconds of CPU,
// and its loads wander, so it makes few unless a strained node can be relieved.
func (b *Book) BalanceAfter(up []Node) time.Duration {
	const soonest, perInertia = time.Second, 4
	strained := func(n Node) bool { return b.Nodes[n.Addr].Strained }
	roomy := func(n Node) bool { return !strained(n) && !b.Nodes[n.Addr].Full }
	if slices.ContainsFunc(up, strained) && slices.ContainsFunc(up, roomy) {
		return soonest + b.Inertia()/2
	}
	return soonest + perInertia*b.Inertia()
}

// Inertia is how much longer than usual a host may seem gone or stuck before its copies move. It is 0 on a small cluster.
// On a busy one, loading takes seconds of cores that the others lack, and may stall the next node, or the leader.
func (b *Book) Inertia() time.Duration {
	const lightCores, perCore, most = 1.5, 3 * time.Second, 5 * time.Second
	cores := -lightCores
	for _, id := range All() {
		cores += b.Shards[id].Cores
	}
	return min(time.Duration(max(cores, 0)*float64(perCore)), most)
}
