package agent

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/gaissmai/bart"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/base/prefixes"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

type role uint8

const (
	watched role = iota
	// peer is another agent's reflector.
	peer
	// mirrored is an agent that probes this one. Its flow is traced and never probed.
	mirrored
)

// targetKey is a target as it was given: a prefix to search, an address, or a reflector.
type targetKey struct {
	prefix netip.Prefix
	addr   netip.AddrPort
}

// target is a destination and what is known of how to reach it.
type target struct {
	host  *graph.Host
	flows []*flow
	role  role
	// spacing keeps traces from reaching the target in a burst, since all its
	// watchers may trace at once. Other probes give way while it runs.
	spacing pace.Allowance

	key    targetKey
	src    netip.Addr
	dest   *graph.Dest
	weight float64
	// lostSrc is the source that the host took from it, until it has that again.
	lostSrc netip.Addr
	// formerSrc is the source that the host last stopped choosing for it.
	formerSrc netip.Addr
	// rtt is 0 until the target has answered, and length until a trace has reached it.
	rtt    time.Duration
	length int
	search
	// twinned is the job whose twins are being asked, or nil.
	twinned    *job
	absence    absence
	filterTest filterTest
	// nearerTTL is that of the last answer on the probe port that came from nearer than it is known to be, and nearerSince when those began.
	nearerTTL   uint8
	nearerSince clock.Time
	// rushing counts the siblings being traced.
	rushing int
	// tracing counts the jobs that will each add a flow, and failures those in a row that did not.
	tracing, failures int
	retryAt           clock.Time
	port              uint16
	queued, dropped   bool
	// An unlisted target is there only for pinned flows.
	unlisted bool
}

// noteLength takes the length of a path that reached t. Silence at its end may
// be t's own lost replies, so such a path can only shorten the guess.
func (t *target) noteLength(path graph.Path) {
	t.rounds = 0
	if length := len(path) - 1; t.length == 0 || length < t.length || path[length-1] != nil {
		t.length = length
	}
}

type targetSet struct {
	own       []plan.Target
	list      []*target
	byKey     map[targetKey]*target
	byDest    map[*graph.Dest]*target
	forbidden prefixes.Set
	// quota is the number of flows that each target gets.
	quota  int
	serial int
	// walls has, for each method that the site's firewall answers, the TTL of those answers.
	walls [len(methods)]uint8
	// Until filterKnownUntil, a filter on one method has lately been found.
	filterKnownUntil clock.Time
	filterScout      *target
	closedPort       closedPort
	behindFilter     pace.Queue[*target]
	audits           pace.Queue[*flow]
	// unrouted says that some target had no route when they were last chosen.
	unrouted bool
	// unroutedIn says so of each IP version.
	unroutedIn [2]bool
	// vacated is the place among the agent's addresses of the last one that the host lost.
	vacated int
	// disused are the addresses that the host still has, but that all targets have moved off.
	disused     []netip.Addr
	routeCursor int
}

// maxTargets keeps the agent's flows, which may double for a while, within what the cluster holds for it.
func (c *Core) maxTargets() int {
	return max(256, min(int(c.cfg.Rate*1.5), evidence.MaxAgentFlows*2/5))
}

func hashName(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// sample draws up to n targets by weight. The draw is the same for each start
// of an agent, and differs between agents.
func sample(targets []plan.Target, n int, name string) []plan.Target {
	if len(targets) <= n {
		return targets
	}
	type draw struct {
		index int
		rank  float64
	}
	rng := rand.New(rand.NewPCG(hashName(name), 0))
	draws := make([]draw, len(targets))
	for i, t := range targets {
		draws[i] = draw{i, rng.ExpFloat64() / max(t.Weight, math.SmallestNonzeroFloat32)}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.rank, b.rank) })
	chosen := make([]plan.Target, n)
	for i := range chosen {
		chosen[i] = targets[draws[i].index]
	}
	return chosen
}

// chooseTargets merges the agent's own targets with those assigned, keeping
// what it knows of any that stay.
func (c *Core) chooseTargets() {
	s, a := &c.targets, &c.orders.assignment
	s.forbidden = new(bart.Lite)
	for _, prefix := range slices.Concat(c.cfg.Forbidden, a.Forbidden) {
		s.forbidden.Insert(prefix)
	}
	before, known, serial := s.list, s.byKey, s.serial
	s.list, s.byKey, s.byDest = nil, map[targetKey]*target{}, map[*graph.Dest]*target{}
	s.unrouted, s.unroutedIn = false, [2]bool{}
	room := c.maxTargets()
	assigned := a.Targets[:min(len(a.Targets), room-min(len(s.own), room/2))]
	for _, t := range slices.Concat(assigned, s.own) {
		key := targetKey{addr: netip.AddrPortFrom(t.Addr, 0)}
		if !t.Addr.IsValid() {
			key = targetKey{prefix: t.Prefix.Masked()}
		}
		if len(s.list) < room || c.surveying {
			c.admit(key, t.Weight, known[key])
		}
	}
	for _, reflector := range a.Peers {
		if key := (targetKey{addr: reflector}); !c.shunnedBy(reflector.Addr()) {
			c.admit(key, 0, known[key])
		}
	}
	for _, t := range before {
		if s.byKey[t.key] != t {
			c.dropTarget(t)
		}
	}
	c.dropUnlisted()
	// A target keeps its flows to a host that has gone silent, while it seeks another.
	for _, f := range slices.Clone(c.flows.list) {
		if f.target.role == watched && !c.mayProbe(f.key.Dst) {
			c.retire(f)
		}
	}
	c.setQuota()
	if added := s.serial - serial; added*10 > len(s.list) {
		c.coldUntil, c.coldLimit = c.now.Add(leastCold), c.now.Add(mostCold)
	}
	c.dropStrangers()
	c.tellShunned()
	c.reviewTargets()
	c.prober.stale = true
}

// shunnedBy reports whether the cluster's list forbids a peer to answer this agent. Its silence would pass for loss.
func (c *Core) shunnedBy(peer netip.Addr) bool {
	src := c.source(peer)
	return slices.ContainsFunc(c.orders.assignment.Forbidden, func(p netip.Prefix) bool { return p.Contains(src) })
}

func (c *Core) setQuota() {
	s := &c.targets
	count := max(1, len(s.list))
	if c.surveying {
		s.quota = max(2, min(128/count, 8))
	} else {
		s.quota = max(1, min(c.flowRoom()/2/count, 16))
	}
}

func (c *Core) admit(key targetKey, weight float64, t *target) {
	s := &c.targets
	if s.byKey[key] != nil {
		return
	}
	if t == nil || !c.mayProbe(t.host.Addr) {
		t = &target{key: key, port: uint16(c.rng.Uint32())}
		if key.addr.Port() != 0 {
			t.role = peer
		}
		if !c.nextAddress(t) {
			return
		}
	}
	t.weight = weight
	s.list, s.byKey[key], s.byDest[t.dest] = append(s.list, t), t, t
}

func (c *Core) mayProbe(addr netip.Addr) bool {
	unicast := addr.IsGlobalUnicast() || addr.IsLoopback() || addr.Is4() && addr.IsLinkLocalUnicast()
	return unicast && !c.targets.forbidden.Contains(addr)
}

// aim points t at addr, and reports whether that may and can be probed.
func (c *Core) aim(t *target, addr netip.Addr) bool {
	if !c.mayProbe(addr) {
		return false
	}
	src := c.source(addr)
	if !src.IsValid() {
		c.targets.unrouted, c.targets.unroutedIn[version(addr)] = c.cfg.Source != nil, true
		return false
	}
	t.src, t.host = src, c.targetHost(addr)
	if t.dest == nil {
		c.newDest(t)
	}
	return true
}

func (c *Core) newDest(t *target) {
	c.targets.serial++
	t.dest = graph.NewDest(c.targets.serial, t.role == watched && !t.unlisted)
}

func (c *Core) source(dst netip.Addr) netip.Addr {
	if c.cfg.Source != nil {
		// With no usable IPv6 address the kernel offers a link-local one, which no reply could reach.
		if src := c.cfg.Source(dst); !src.Is6() || src.IsGlobalUnicast() || dst.IsLoopback() {
			return src
		}
		return netip.Addr{}
	}
	for _, addr := range c.cfg.Addrs {
		if addr.Is4() == dst.Is4() {
			return addr
		}
	}
	return netip.Addr{}
}

func (c *Core) dropTarget(t *target) {
	t.dropped = true
	for len(t.flows) > 0 {
		c.retire(t.flows[len(t.flows)-1])
	}
}

// reviewTargets queues the targets that are short of flows.
func (c *Core) reviewTargets() {
	c.pickFilterScout()
	for _, t := range c.targets.list {
		c.reviewSilence(t)
		c.reviewClosedPort(t)
		c.reviewFilter(t)
		c.reviewAbsence(t)
		c.queueTarget(t)
	}
	c.endFiltered()
}
