package shard

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

// An egress chooses too few flows to show that it goes round a fault, so its shard pins more: to the last routers of the traffic
// that open verdicts hurt, and then of the heaviest. It also has it trace the heavy prefixes that never answer, which no other flow shows.
// All this comes out of the egress's own rate. See journal/tracing-for-advice.md.

const (
	// flowsPerHome is how many an egress should have to one last router.
	flowsPerHome = 12
	// These bound the pins of an egress: at one agent, which leaves a quarter of its places to verdicts, and in a whole site.
	pinsPerVantage, pinsPerEgress = 192, 384
	// silentTargets of a site are traced.
	silentTargets = 24
	// A vantage traces pinsAtOnce new pins at a time, so that the first are soon done and its other probes go on.
	pinsAtOnce = 4
	// A site's pins are chosen every repinEvery, or as soon as repinAfter if the faults change.
	repinEvery, repinAfter = 15 * time.Second, 3 * time.Second
)

// Standby is what a shard asks of its sites' egresses.
type Standby struct {
	// Faults are as in the last directive.
	Faults []verdict.Place
	Sites  []SitePins
}

// SitePins are one site's, most urgent first.
type SitePins struct {
	Site        string
	Chosen, Due clock.Time
	Pins        []planner.Pin
}

func (b Standby) clone() Standby {
	b.Sites = slices.Clone(b.Sites)
	for i := range b.Sites {
		b.Sites[i].Pins = slices.Clone(b.Sites[i].Pins)
	}
	return b
}

// reviewStandby chooses the pins of one site at most, which bounds the work of a cut.
func (s *Shard) reviewStandby(faults []verdict.Place) {
	b, all, now := &s.Standby, s.egresses(), s.tally.Now
	changed := len(faults)+len(b.Faults) > 0 && !reflect.DeepEqual(faults, b.Faults)
	var sites []SitePins
	for _, id := range slices.Sorted(maps.Keys(all.bySite)) {
		site := SitePins{Site: s.topo.Sites[id].Name, Chosen: now, Due: now.Add(repinEvery)}
		if at := slices.IndexFunc(b.Sites, func(old SitePins) bool { return old.Site == site.Site }); at >= 0 {
			site = b.Sites[at]
		}
		if changed {
			site.Due = min(site.Due, site.Chosen.Add(repinAfter))
		}
		sites = append(sites, site)
	}
	if b.Faults, b.Sites = faults, sites; sites == nil {
		return
	}
	next := &sites[0]
	for i := range sites {
		if sites[i].Due < next.Due {
			next = &sites[i]
		}
	}
	if next.Due <= now {
		next.Chosen, next.Due, next.Pins = now, now.Add(repinEvery), s.courses().choosePins(s.topo.FindSite(next.Site), next.Pins)
	}
}

// standbyRequest comes after all others. A new pin waits until its agent and its host both have room for a trace.
func (s *Shard) standbyRequest() planner.Request {
	// Pings have queues of their own, since an agent may refuse those to a silent target for good.
	type queue struct {
		agent string
		proto evidence.Proto
	}
	request, from, to := planner.Request{Priority: math.Inf(-1)}, map[queue]int{}, map[netip.Addr]int{}
	for _, site := range s.Standby.Sites {
		for i := range site.Pins {
			p := &site.Pins[i]
			if q := (queue{p.Agent, p.Flow.Proto}); p.Missing {
				if from[q] == pinsAtOnce || to[p.Flow.Dst] >= s.planner.TracesAtOnce(p.Flow.Dst) {
					continue
				}
				if p.Missing = !s.holds(p); p.Missing {
					from[q], to[p.Flow.Dst] = from[q]+1, to[p.Flow.Dst]+1
				}
			}
			request.Pins = append(request.Pins, *p)
		}
	}
	return request
}

func (s *Shard) holds(p *planner.Pin) bool {
	return s.live(&s.topo.Flows[s.topo.Find(s.topo.FindAgent(p.Agent), topo.TupleOf(p.Flow))])
}

// live reports whether a running agent has traced the flow, and holds it.
func (s *Shard) live(f *topo.Flow) bool {
	return f.Steerable() && f.Traced != 0 && s.planner.Heeds(s.topo.Agents[f.Agent].Name, f.Incarnation)
}

// home is a site's traffic to one last router.
type home struct {
	last Node
	// traffic is all of it, and hurt is the same if any may cross a fault.
	traffic, hurt float32
	// hosts has a way to probe each of some hosts there.
	hosts []evidence.Flow
	// flows counts those that each egress has without a pin.
	flows map[*egress]int
}

func (r *courses) choosePins(site topo.SiteID, old []planner.Pin) []planner.Pin {
	pinned := map[topo.FlowID]bool{}
	for _, p := range old {
		pinned[r.topo.Find(r.topo.FindAgent(p.Agent), topo.TupleOf(p.Flow))] = true
	}
	homes, answered := r.homes(site, pinned)
	var pinners []*pinner
	for _, e := range r.egresses.of(site) {
		if len(e.agents) > 0 {
			pinners = append(pinners, r.newPinner(e))
		}
	}
	var pins []planner.Pin
	silent := r.planner.SilentTargets(r.topo.Sites[site].Name, answered, silentTargets)
	for turn, p := range pinners {
		for _, h := range homes {
			for n := h.flows[p.egress]; n < flowsPerHome && len(p.pins) < p.most-silentTargets/len(pinners); n++ {
				p.pin(h.hosts[n%len(h.hosts)], n)
			}
		}
		// No firewall answers a ping in a host's name.
		for i := turn; i < len(silent); i += len(pinners) {
			if !r.topo.Dests[r.topo.FindDest(silent[i])].Answers {
				p.pin(evidence.Flow{Dst: silent[i], Proto: evidence.ICMP, DstPort: 1}, 0)
			}
		}
		pins = append(pins, p.pins...)
	}
	return pins
}

// homes returns those of a site, most urgent first, and the addresses that answer it.
func (r *courses) homes(site topo.SiteID, pinned map[topo.FlowID]bool) (homes []*home, answered []netip.Addr) {
	index, around, byLast := r.indexFaults(r.Standby.Faults), NewVicinity(), map[Node]*home{}
	flows := slices.DeleteFunc(slices.Clone(r.topo.SiteList(site)), func(id topo.FlowID) bool {
		f := &r.topo.Flows[id]
		return !r.live(f) || f.Reflects || r.tally.Flows[id].Peer || !r.topo.Dests[f.Dest].Answers
	})
	for _, id := range flows {
		if f := &r.topo.Flows[id]; len(index.byLink) > 0 && index.meets(f) >= 0 {
			around.cross(r.of(f), f.Path.TTL[index.meets(f)])
		}
	}
	for _, id := range flows {
		f := &r.topo.Flows[id]
		last := r.goal(f).Last
		if addr := r.topo.Dests[f.Dest].Last; addr != 0 {
			last = r.router(addr)
		}
		h := byLast[last]
		if answered = append(answered, f.Tuple.Dst.Addr()); h == nil {
			h = &home{last: last, flows: map[*egress]int{}}
			byLast[last], homes = h, append(homes, h)
		}
		if e := r.egresses.byAgent[f.Agent]; e != nil {
			if !pinned[id] && f.Path.Reached && f.Tuple.Proto != evidence.ICMP {
				h.flows[e]++
			}
			continue
		}
		if h.traffic += r.desk.Flows[id].Share; h.hurt > 0 || len(around.Branches) > 0 && around.Fork(r.of(f)) >= 0 {
			h.hurt = h.traffic
		}
		if f.Tuple.Class == 0 && r.tally.Flows[id].Answered {
			h.offer(f.Tuple.Flow())
		}
	}
	homes = slices.DeleteFunc(homes, func(h *home) bool { return h.hosts == nil })
	slices.SortFunc(homes, func(a, b *home) int {
		return cmp.Or(cmp.Compare(b.hurt, a.hurt), cmp.Compare(b.traffic, a.traffic), cmp.Compare(a.last, b.last))
	})
	return homes, answered
}

// offer keeps the lowest hosts that answer TCP, or if there are none, ping. Routers may not hash a ping, and hosts ration their answers to UDP.
func (h *home) offer(f evidence.Flow) {
	host := evidence.Flow{Dst: f.Dst, Proto: f.Proto, DstPort: f.DstPort}
	switch hasTCP := h.hosts != nil && h.hosts[0].Proto == evidence.TCP; {
	case f.Proto == evidence.TCP && !hasTCP:
		h.hosts = nil
	case f.Proto == evidence.ICMP && !hasTCP:
		host.DstPort = 1
	case f.Proto != evidence.TCP:
		return
	}
	if at, known := slices.BinarySearchFunc(h.hosts, f.Dst, func(h evidence.Flow, dst netip.Addr) int { return h.Dst.Compare(dst) }); !known {
		h.hosts = slices.Insert(h.hosts, at, host)[:min(len(h.hosts)+1, flowsPerHome)]
	}
}

// pinner spreads pins over the agents of one egress.
type pinner struct {
	*Shard
	*egress
	most int
	pins []planner.Pin
	// sources has each agent's address for IPv4, and for IPv6.
	sources []map[bool]netip.Addr
	// answered has the methods that get answers by this way out, which may have a filter of its own.
	answered map[method]bool
}

type method struct {
	proto evidence.Proto
	port  uint16
	is6   bool
}

func methodOf(f evidence.Flow) method { return method{f.Proto, f.DstPort, f.Dst.Is6()} }

func (s *Shard) newPinner(e *egress) *pinner {
	p := &pinner{Shard: s, egress: e, most: min(pinsPerVantage*len(e.agents), pinsPerEgress), answered: map[method]bool{}}
	for _, agent := range e.agents {
		sources := map[bool]netip.Addr{}
		for id := range flowsIn(s.topo.AgentFlows(agent)) {
			if f := &s.topo.Flows[id]; s.live(f) {
				sources[f.Tuple.Src.Addr().Is6()] = f.Tuple.Src.Addr()
				if s.tally.Flows[id].Answered {
					p.answered[methodOf(f.Tuple.Flow())] = true
				}
			}
		}
		p.sources = append(p.sources, sources)
	}
	return p
}

// pin adds the n'th flow to a host. That is the same each time, so a pin that is chosen again costs nothing.
func (p *pinner) pin(flow evidence.Flow, n int) {
	draw := xxhash.Sum64(fmt.Append(nil, p.name, flow.Dst, n))
	at := int(draw>>32) % len(p.agents)
	if flow.Src, flow.SrcPort = p.sources[at][flow.Dst.Is6()], plan.FirstPort+uint16(draw%plan.Ports); flow.Dst.Is6() {
		flow.Label = 1 + uint32(draw>>48)
	}
	pin := planner.Pin{Agent: p.topo.Agents[p.agents[at]].Name, Pin: plan.Pin{Flow: flow, Listed: p.lists.listed(flow.Dst)}}
	again := flow.Proto == evidence.ICMP && slices.ContainsFunc(p.pins, func(o planner.Pin) bool { return o.Agent == pin.Agent && o.Flow.Dst == flow.Dst })
	if flow.Src.IsValid() && !again && (flow.Proto == evidence.ICMP || p.answered[methodOf(flow)]) {
		pin.Missing = !p.holds(&pin)
		p.pins = append(p.pins, pin)
	}
}
