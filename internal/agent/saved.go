package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/flowfile"
	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/model/evidence"
)

const (
	// Saved paths are trusted for trustedFor: the usual checks find a change, as if the agent had run on.
	// After that each flow keeps its tuple, but rests until it is traced again.
	trustedFor = 15 * time.Minute
	// After usableFor no verdict rests on them any more, and their targets may be long out of date.
	usableFor = 24 * time.Hour
)

// Save returns what a later start needs to go on with the same flows. It shares nothing that the core will change.
func (c *Core) Save() *flowfile.State {
	a := &c.orders.assignment
	s := &flowfile.State{
		Agent: c.cfg.Name, Site: c.cfg.Site, Saved: c.now,
		Assigned: a.Targets, Peers: a.Peers, Fleet: a.Fleet, Pins: c.orders.focus.Pins, NATForks: [2]uint8{c.nat[0].fork, c.nat[1].fork},
		Worked: [2]bool{c.self.sends[0].worked, c.self.sends[1].worked},
	}
	if s.FullShare = c.cfg.Kinds.FullShare; len(c.extras.mayGrow) > 0 {
		s.FullShare = NoPadding
	}
	places := map[*graph.Node]uint32{}
	add := func(t *target, kind flowfile.Kind) {
		saved := flowfile.Target{
			Kind: kind, Prefix: t.key.prefix, Addr: t.key.addr, Host: t.host.Addr, Src: t.src,
			Method: t.method, Candidate: t.candidate, Rounds: t.rounds, Alive: t.alive, Rationed: t.rationed, Listens: t.listens,
			Length: t.length, RTT: t.rtt, NextPort: t.port,
			Relabels: t.relabels, LastResort: t.lastResort, Vouched: t.vouched, Pings: t.pings,
			Closes: t.audit.closes, Standing: uint8(t.audit.standing), Suspect: t.audit.replyTTL,
		}
		if t.isWall(c.now, t.wall) {
			saved.Wall = t.wall
		}
		for _, f := range t.flows {
			saved.Flows = append(saved.Flows, saveFlow(f, s, places))
		}
		s.Targets = append(s.Targets, saved)
	}
	for _, t := range c.targets.list {
		if len(t.flows) > 0 || t.rounds > 0 {
			add(t, flowfile.Listed)
		}
	}
	for _, f := range c.flows.list {
		switch t := f.target; {
		case t.flows[0] != f:
		case t.unlisted:
			add(t, flowfile.Unlisted)
		case t.role == mirrored:
			add(t, flowfile.Caller)
		}
	}
	return s
}

// saveFlow adds the flow's hops to s, unless they have their places there.
func saveFlow(f *flow, s *flowfile.State, places map[*graph.Node]uint32) flowfile.Flow {
	saved := flowfile.Flow{
		Tuple: f.key, Path: make([]uint32, len(f.path)-1),
		Inferred: f.inferred, Unheard: f.unheard, Shunned: f.shunned, Withdrawn: f.withdrawn,
		Traced: f.tracedAt, Moved: f.movedAt, Doubted: f.doubted || f.suspects != 0, Dead: f.dead(), Sibling: f.sibling,
		UsualRTT: f.usualRTT, Slowest: f.slowest, UsualReplyTTL: f.usualReplyTTL,
		Grows: f.padding.growAt, Grew: f.padding.grewAt,
	}
	for i, n := range f.path[1:] {
		if n != nil && places[n] == 0 {
			s.Hops = append(s.Hops, flowfile.Hop{
				Addr: n.Host.Addr, TTL: n.TTL, End: n.End, RTT: n.RTT, Flags: n.Flags, Steadiness: n.Steadiness,
				Tested: n.Tested, Sprays: n.Sprays, AfterSilence: n.AfterSilence, Silences: n.Silences,
			})
			places[n] = uint32(len(s.Hops))
		}
		saved.Path[i] = places[n]
	}
	for len(saved.Path) > 0 && saved.Path[len(saved.Path)-1] == 0 {
		saved.Path = saved.Path[:len(saved.Path)-1]
	}
	for near, far := range f.path.Links {
		if e := near.Edge(far); e != nil && e.Fan.Rests {
			saved.Explored |= 1 << far.TTL
		}
	}
	return saved
}

// Restore has a core that has not ticked yet go on with the flows of an earlier start, and returns how many it took.
// It leaves out those that its present targets, addresses and do-not-probe lists would not have given it.
func (c *Core) Restore(s *flowfile.State) int {
	age := c.now.Sub(s.Saved).Abs()
	if s.Agent != c.cfg.Name || s.Site != c.cfg.Site || age > usableFor {
		return 0
	}
	a := &c.orders.assignment
	a.Targets, a.Peers, a.Fleet, c.orders.focus.Pins = s.Assigned, s.Peers, s.Fleet, s.Pins
	c.self.sends[0].worked, c.self.sends[1].worked = s.Worked[0], s.Worked[1]
	if age <= trustedFor {
		c.nat[0].fork, c.nat[1].fork = s.NATForks[0], s.NATForks[1]
	}
	targets := make([]*target, len(s.Targets))
	c.targets.list, c.targets.byKey = nil, map[targetKey]*target{}
	c.finder.needy, c.coldUntil = pace.Queue[*target]{}, 0
	for i := range s.Targets {
		targets[i] = c.restoreTarget(&s.Targets[i])
	}
	c.chooseTargets()
	var explored []uint64
	for i, t := range targets {
		saved := &s.Targets[i]
		if t == nil || saved.Kind == flowfile.Listed && c.targets.byKey[t.key] != t {
			continue
		}
		for j := range saved.Flows {
			if f := &saved.Flows[j]; f.Tuple.Src == t.src && c.mayProbe(f.Tuple.Dst) {
				c.restoreFlow(t, f, s.Hops, age > trustedFor)
				explored = append(explored, f.Explored)
			}
		}
		if t.role == mirrored && len(t.flows) > 0 {
			c.restoreSession(t)
		}
	}
	if age > trustedFor {
		c.coldUntil, c.coldLimit = c.now.Add(leastCold), c.now.Add(mostCold)
	} else {
		c.restoreExplored(explored)
	}
	c.noteEarlierShare(s.FullShare)
	c.report.next = evidence.Batch{}
	c.restate()
	return len(c.flows.list)
}

// restoreTarget returns nil for one that may no longer be probed. If the host has lost its source, it keeps all but its flows.
func (c *Core) restoreTarget(saved *flowfile.Target) *target {
	t := &target{
		key: targetKey{saved.Prefix, saved.Addr}, unlisted: saved.Kind == flowfile.Unlisted,
		length: saved.Length, rtt: saved.RTT, port: saved.NextPort,
		search: search{method: saved.Method, candidate: saved.Candidate, rounds: saved.Rounds, alive: saved.Alive, rationed: saved.Rationed, listens: saved.Listens},
	}
	t.relabels, t.lastResort = saved.Relabels, saved.LastResort
	t.identity = identity{vouched: saved.Vouched, pings: saved.Pings, wall: saved.Wall, wallSeen: c.now}
	if len(saved.Flows) > 0 {
		t.audit = audit{host: saved.Flows[0].Tuple.Dst, closes: saved.Closes, standing: standing(saved.Standing), replyTTL: saved.Suspect}
	}
	switch t.queued = t.unlisted; {
	case saved.Kind == flowfile.Caller:
		t.role = mirrored
	case saved.Addr.Port() != 0:
		t.role = peer
	}
	if int(t.method) >= len(methods) || t.role == mirrored && !c.mayAnswer(saved.Host) || !c.aim(t, saved.Host) {
		return nil
	}
	// Peers answer only the addresses in the hello.
	if t.role != peer && c.sendsFrom(saved.Src) {
		t.src = saved.Src
	}
	if saved.Kind == flowfile.Listed {
		c.targets.byKey[t.key] = t
	}
	return t
}

func (c *Core) restoreFlow(t *target, saved *flowfile.Flow, hops []flowfile.Hop, stale bool) {
	f := &flow{
		key: saved.Tuple, target: t, sibling: saved.Sibling,
		inferred: saved.Inferred, unheard: saved.Unheard, shunned: saved.Shunned, withdrawn: saved.Withdrawn,
		tracedAt: min(saved.Traced, c.now), movedAt: min(saved.Moved, c.now), keptAt: c.now,
		usualRTT: saved.UsualRTT, slowest: saved.Slowest, usualReplyTTL: saved.UsualReplyTTL,
	}
	if f.padding.growAt = min(saved.Grows, c.now.Add(mtuLasts)); saved.Grew != 0 {
		f.padding.full, f.padding.grewAt = uint16(c.cfg.Kinds.FullSize), c.now
	}
	if saved.Dead {
		f.misses, f.diedAt = deadAfter, c.now
	} else if t.role == peer {
		t.absence.resume(c.now)
	}
	path := append(make(graph.Path, 0, len(saved.Path)+1), c.graph.Root)
	for _, at := range saved.Path {
		if at == 0 {
			path = append(path, nil)
			continue
		}
		n, near := c.restoreHop(&hops[at-1]), path.Before(len(path))
		// The kept flows were picked for their paths, so they are no sample to infer hops from.
		c.graph.Precede(near, n, t.dest, false)
		path = append(path, n)
	}
	for near, far := range path.Links {
		c.graph.Cross(near, far, t.dest)
	}
	c.keep(f)
	if c.setPath(f, path); stale || saved.Doubted {
		f.doubted = true
		c.queueRepair(repair{flow: f})
	}
}

func (c *Core) restoreHop(h *flowfile.Hop) *graph.Node {
	n := c.graph.Node(c.graph.Host(h.Addr), int(h.TTL), h.End)
	n.RTT, n.Flags, n.Steadiness = h.RTT, h.Flags, h.Steadiness
	n.Tested, n.Sprays, n.AfterSilence, n.Silences = h.Tested, h.Sprays, h.AfterSilence, h.Silences
	return n
}

// restoreExplored closes the ECMP groups that had been explored. The flows that showed them complete were not all kept.
func (c *Core) restoreExplored(explored []uint64) {
	for i, f := range c.flows.list {
		for near, far := range f.path.Links {
			if explored[i]>>far.TTL&1 != 0 {
				near.Edge(far).Fan.Rests = true
			}
		}
	}
}

// restoreSession awaits the caller's next probe, which then needs no trace of its reverse path.
func (c *Core) restoreSession(t *target) {
	all, way := &c.sessions, t.flows[0]
	s := &session{flow: way.key.Mirror(), heard: c.now, distance: len(way.path) - 1, way: t}
	all.list, all.byFlow[s.flow] = slices.Insert(all.list, len(all.list)-all.untraced, s), s
}
