package planner

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

const (
	cutSeconds = 0.25
	agentRate  = 667
)

// world is a planner with model agents, which keep one flow to each target and
// send exactly what their plans allow.
type world struct {
	*Centre
	// A site's agents are in the planner that its name hashes to.
	planners [Shards]*Planner
	now      clock.Time
	random   *rand.Rand
	agents   []*model
	byName   map[string]*model
	hosts    map[netip.Addr]*host
	// route gives a flow's links, and hops the router addresses that an agent asks as fast as it may.
	route    func(m *model, dst netip.Addr) []LinkKey
	hops     func(m *model) []netip.Addr
	routers  map[netip.Addr]netip.Addr
	requests []Request
	notes    []plan.Note
}

type model struct {
	name        string
	index       int
	incarnation uint64
	hello       evidence.Hello
	down        bool
	plan        plan.Update
	flows       []Flow
	refs        map[netip.Addr]evidence.Ref
	leases      map[netip.Addr]float64
}

// host answers within a token bucket, less some loss.
type host struct {
	limit, loss, tokens float64
	// offered is the rate planned at it in the last cut, and missed counts what its limit refused.
	offered float64
	missed  int
}

func address(first byte, i int) netip.Addr {
	return netip.AddrFrom4([4]byte{first, byte(i >> 16), byte(i >> 8), byte(i)})
}

func target(i int) netip.Addr { return address(10, i) }

// zipf returns n targets whose weights fall with their rank.
func zipf(n int) []plan.Target {
	targets := make([]plan.Target, n)
	for i := range targets {
		targets[i] = plan.Target{Prefix: netip.PrefixFrom(target(i), 32), Addr: target(i), Weight: 1 / float64(i+1)}
	}
	return targets
}

func newWorld(sites, agents, targets int) *world {
	w := &world{
		Centre: NewCentre(CentreState{}, nil, nil), now: clock.FromSeconds(1e9), random: rand.New(rand.NewPCG(1, 2)),
		byName: map[string]*model{}, hosts: map[netip.Addr]*host{}, routers: map[netip.Addr]netip.Addr{},
		route: func(m *model, _ netip.Addr) []LinkKey { return []LinkKey{LinkKey(m.index)} },
		hops:  func(*model) []netip.Addr { return nil },
	}
	for i := range w.planners {
		w.planners[i] = New(i, new(flat.Space))
	}
	w.SetTargets(zipf(targets))
	for i := range agents {
		w.join(fmt.Sprint("site", i%sites))
	}
	return w
}

func (w *world) SetTargets(targets []plan.Target) { w.SetLists(targets, w.forbidden) }

func (w *world) SetForbidden(prefixes []netip.Prefix) {
	w.SetLists(w.targets, prefixes)
	for _, p := range w.planners {
		p.SetForbidden(prefixes)
	}
}

func (w *world) plannerOf(agent string) *Planner {
	return w.planners[hashOf([]byte(w.byName[agent].hello.Site))%Shards]
}

func (w *world) Observe(b *evidence.Batch, offset time.Duration) {
	w.plannerOf(b.ID.Agent).Observe(b, offset)
}

func (w *world) Plan(agent string, incarnation uint64, have plan.Versions) plan.Update {
	return w.plannerOf(agent).Plan(agent, incarnation, have)
}

func (w *world) Cut(now clock.Time, m Map, requests []Request) {
	var returns []*Return
	for _, p := range w.planners {
		returns = append(returns, p.cut(now, m))
	}
	terms := w.Step(now, returns, w.Router)
	for _, p := range w.planners {
		p.Take(terms, m)
		p.Grant(m, requests, func(topo.FlowID, uint8, float32) {})
	}
}

func (*world) Name(key LinkKey) LinkName { return LinkName(key) }

func (w *world) join(site string) {
	i := len(w.agents)
	m := &model{name: fmt.Sprint("agent", i), index: i, incarnation: 1, refs: map[netip.Addr]evidence.Ref{}}
	m.hello = evidence.Hello{Site: site, Addrs: []netip.Addr{address(198, i)}, Rate: agentRate, ReflectPort: 862}
	w.agents, w.byName[m.name] = append(w.agents, m), m
}

func (m *model) restart() {
	m.incarnation++
	m.plan, m.flows, m.refs = plan.Update{}, nil, map[netip.Addr]evidence.Ref{}
}

func (w *world) host(addr netip.Addr) *host {
	addr = w.Router(addr)
	if w.hosts[addr] == nil {
		w.hosts[addr] = &host{tokens: 50}
	}
	return w.hosts[addr]
}

func (w *world) Flows(dst []Flow, agent string, _ uint64) []Flow {
	return append(dst, w.byName[agent].flows...)
}

func (w *world) Notes(clock.Time, func(netip.Addr) Hearing) []plan.Note { return w.notes }

func (m *model) flowID(dst netip.Addr) topo.FlowID {
	return topo.FlowID(m.index<<16 | int(m.refs[dst]))
}

func (w *world) Locate(id topo.FlowID, ttl uint8) (Location, bool) {
	m, ref := w.agents[id>>16], evidence.Ref(id&0xffff)
	at := Location{Agent: m.name, Incarnation: m.incarnation, Ref: ref, Addr: m.flows[ref].Dst}
	if ttl > 0 {
		at.Addr = w.hops(m)[ttl-1]
	}
	return at, true
}

func (w *world) Router(addr netip.Addr) netip.Addr {
	if router, ok := w.routers[addr]; ok {
		return router
	}
	return addr
}

// run calls check, if there is one, after each cut.
func (w *world) run(d time.Duration, check func()) {
	for range int(d.Seconds() / cutSeconds) {
		w.now += clock.FromSeconds(cutSeconds)
		for _, h := range w.hosts {
			h.tokens, h.offered = min(h.tokens, 50)+h.limit*cutSeconds, 0
		}
		for _, i := range w.random.Perm(len(w.agents)) {
			if m := w.agents[i]; !m.down {
				w.Observe(w.batch(m), 0)
				w.fetch(m)
			}
		}
		w.Cut(w.now, w, w.requests)
		if check != nil {
			check()
		}
	}
}

func (w *world) fetch(m *model) {
	u := w.Plan(m.name, m.incarnation, plan.Versions{})
	if u.Assignment == nil || u == m.plan {
		return
	}
	if u.Assignment != m.plan.Assignment {
		for _, t := range u.Assignment.Targets {
			if _, ok := m.refs[t.Addr]; !ok {
				m.refs[t.Addr] = evidence.Ref(len(m.flows))
				m.flows = append(m.flows, Flow{Ref: m.refs[t.Addr], Dst: t.Addr, Links: w.route(m, t.Addr)})
			}
		}
	}
	m.plan, m.leases = u, map[netip.Addr]float64{}
	for _, l := range u.Coverage.Leases {
		m.leases[l.Addr] = float64(l.Rate)
	}
}

func (w *world) batch(m *model) *evidence.Batch {
	b := &evidence.Batch{ID: evidence.BatchID{Agent: m.name, Incarnation: m.incarnation}, Hello: &m.hello}
	if m.plan.Coverage == nil {
		return b
	}
	probe := func(ref evidence.Ref, rate float32) {
		if sent, answered := w.ask(m.flows[ref].Dst, float64(rate)); sent > 0 {
			b.Probes = append(b.Probes, evidence.Probes{Flow: ref, Time: w.now, Sent: sent, RTTs: make([]time.Duration, answered)})
		}
	}
	for _, r := range m.plan.Coverage.Rates {
		probe(r.Flow, r.Rate)
	}
	for _, o := range m.plan.Focus.Orders {
		if o.TTL == 0 {
			probe(o.Flow, o.Rate)
		}
	}
	for _, hop := range w.hops(m) {
		rate, leased := m.leases[hop]
		if !leased {
			rate = m.plan.Coverage.HopRate
		}
		if asked, answered := w.ask(hop, rate); asked > 0 {
			b.Asks = append(b.Asks, evidence.Ask{Addr: hop, Asked: asked, Answered: answered})
		}
	}
	return b
}

func (w *world) ask(addr netip.Addr, rate float64) (sent, answered uint32) {
	h := w.host(addr)
	h.offered += rate
	sent = uint32(rate*cutSeconds + w.random.Float64())
	for range sent {
		switch {
		case w.random.Float64() < h.loss:
		case h.limit > 0 && h.tokens < 1:
			h.missed++
		default:
			h.tokens--
			answered++
		}
	}
	return sent, answered
}

// watchers returns the sites of the live agents that hold each target.
func (w *world) watchers() map[netip.Addr]map[string]bool {
	sites := map[netip.Addr]map[string]bool{}
	for held := range w.holdings() {
		if sites[held.dst] == nil {
			sites[held.dst] = map[string]bool{}
		}
		sites[held.dst][held.agent.hello.Site] = true
	}
	return sites
}

type holding struct {
	agent *model
	dst   netip.Addr
}

func (w *world) holdings() map[holding]bool {
	held := map[holding]bool{}
	for _, m := range w.agents {
		if !m.down {
			for _, t := range m.plan.Assignment.Targets {
				held[holding{m, t.Addr}] = true
			}
		}
	}
	return held
}

func (m *model) steady() (sum float64) {
	for _, r := range m.plan.Coverage.Rates {
		sum += float64(r.Rate)
	}
	return sum
}

// cut does all that a small shard's planner does at one.
func (p *Planner) cut(now clock.Time, m Map) *Return {
	p.Tick(now)
	p.TakeTurns(m)
	return p.Return()
}

// Step is both halves of the centre's.
func (c *Centre) Step(now clock.Time, returns []*Return, router func(netip.Addr) netip.Addr) *Terms {
	t, learn := c.Muster(now, returns)
	learn(router)
	return t
}
