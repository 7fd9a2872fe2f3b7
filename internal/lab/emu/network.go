// Package emu carries real IP packets across a scenario's network. It does no
// I/O and reads no clock: a packet is walked to its end at once, and comes out
// stamped with the time at which it arrives.
//
// Chance is drawn from the seed, the packet and its time, and events are
// looked up by time, so packets may be walked in any order and from any number
// of goroutines. Only token buckets, NAT tables and listeners remember earlier packets.
//
// Routers, links and agents are numbered by their place in the scenario.
package emu

import (
	"net/netip"
	"sync"
	"time"

	"github.com/gaissmai/bart"

	"hopscope/internal/base/prefixes"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

const none = -1

// Network is a scenario that starts at a given time. It is safe for concurrent use.
type Network struct {
	start   clock.Time
	seed    uint64
	routers []router
	// arcs[2*i] is link i from a to b, and arcs[2*i+1] is the way back.
	arcs []arc
	// inbound is the address at which each arc ends.
	inbound []addrPair
	agents  []agent
	routes  *routes

	// Agents and NAT addresses have a small table of their own, which stays in cache.
	sources, places addrMap
	prefixes        prefixes.Table[int32]
	// hosts holds the details of the few targets that have any.
	hosts []host

	walkers sync.Pool
	// turns is scratch space for Settle.
	turns [settlers][]turn
}

// router holds what forwarding reads. The rest is behind pointers, to keep the table small.
type router struct {
	salt   uint64
	events *forwardingEvents
	voice  *voice

	perDestination, perPacket bool
	symmetric, echoByAddress  bool
	tunnel, forwardZeroTTL    bool
	stamps                    bool
	egress, labelSwitched     bool
}

// arc is one direction of a link.
type arc struct {
	to            int32
	loss          chance
	delay, jitter time.Duration
	events        *arcEvents
}

type agent struct {
	router, site int32
	// egresses are arcs that leave router.
	egresses []int32
	gateway  addrPair
	nat      *nat
	losses   []lossEvent
	// resetPorts are closed by the site's firewall.
	resetPorts []uint16
}

// place is where an address leads.
type place struct {
	router int32
	// agent, host and nat index their lists, or are none. nat is an agent behind it.
	agent, host, nat int32
	loss             chance
	// answers is Nothing but for a live target and a router's own address.
	answers            scenario.Answers
	isRouter, isTarget bool
}

func placeAt(router int32) place {
	return place{router: router, agent: none, host: none, nat: none, answers: scenario.Nothing}
}

// New builds the network of a valid scenario.
func New(sc *scenario.Scenario, start clock.Time) *Network {
	n := &Network{prefixes: new(bart.Table[int32]), start: start, seed: mix(sc.Seed, 0), sources: newAddrMap(0), places: newAddrMap(len(sc.Prefixes))}
	n.walkers.New = func() any { return n.Walker() }
	ids := sc.RouterIndex()
	n.addRouters(sc)
	n.addLinks(sc, ids)
	n.addSites(sc, ids)
	n.addPlaces(sc, ids)
	n.routes = newRoutes(sc, ids)
	n.addEvents(sc, ids)
	return n
}

func (n *Network) addRouters(sc *scenario.Scenario) {
	for i := range sc.Routers {
		r := &sc.Routers[i]
		salt := mix(n.seed, uint64(i))
		if r.HashSeed != 0 {
			salt = mix(r.HashSeed, n.seed)
		}
		n.routers = append(n.routers, router{
			salt: salt, voice: newVoice(r),
			perDestination: r.Balance == scenario.PerDestination, perPacket: r.Balance == scenario.PerPacket,
			tunnel: r.Tunnel, forwardZeroTTL: r.ForwardZeroTTL, stamps: r.Timestamps && !r.Tunnel && !r.LabelSwitched,
			symmetric: r.SymmetricHash, echoByAddress: r.EchoByAddress,
			egress: r.ReplyFrom == scenario.Egress, labelSwitched: r.LabelSwitched,
		})
	}
}

func (n *Network) addLinks(sc *scenario.Scenario, ids map[string]int32) {
	for i := range sc.Links {
		l := &sc.Links[i]
		out := arc{to: ids[l.B], loss: chanceOf(l.Loss), delay: scenario.Millis(l.DelayMs), jitter: scenario.Millis(l.JitterMs)}
		back := out
		back.to = ids[l.A]
		if l.PolicePPS > 0 || l.ChecksSource {
			out.events = &arcEvents{policer: newPolicer(l.PolicePPS), checksSource: l.ChecksSource}
			back.events = &arcEvents{policer: newPolicer(l.PolicePPS), checksSource: l.ChecksSource}
		}
		n.arcs = append(n.arcs, out, back)
		n.inbound = append(n.inbound, pairOf(l.BAddr, l.BAddr6), pairOf(l.AAddr, l.AAddr6))
	}
}

func (n *Network) addSites(sc *scenario.Scenario, ids map[string]int32) {
	for i, egresses := range egressArcs(sc) {
		site := &sc.Sites[i]
		a := agent{
			router: ids[site.Router], site: int32(i), egresses: egresses,
			gateway: pairOf(site.Gateway, site.Gateway6), resetPorts: site.ResetPorts,
		}
		if site.NAT.IsValid() && len(site.Agents) > 0 {
			a.nat = &nat{addr: site.NAT}
			public := placeAt(ids[site.Router])
			public.nat = int32(len(n.agents))
			n.sources.set(site.NAT, public)
		}
		for j := range site.Agents {
			p := placeAt(ids[site.Router])
			p.agent = int32(len(n.agents))
			n.agents = append(n.agents, a)
			for _, addr := range site.AgentAddrs(j) {
				n.sources.set(addr, p)
			}
		}
	}
}

func (n *Network) addPlaces(sc *scenario.Scenario, ids map[string]int32) {
	for addr, id := range sc.RouterAddrs() {
		if table, _, known := n.tableOf(addr); !known {
			p := placeAt(ids[id])
			p.answers, p.isRouter = scenario.Echo|scenario.UDP|scenario.TCP, true
			table.set(addr, p)
		}
	}
	for i := range sc.Prefixes {
		prefix := &sc.Prefixes[i]
		n.prefixes.Insert(prefix.Prefix, ids[prefix.Router])
		table, p, known := n.tableOf(prefix.Target)
		if !known {
			p = placeAt(ids[prefix.Router])
		} else if p.isTarget {
			continue
		}
		p.isTarget, p.answers, p.loss = true, prefix.Answers, chanceOf(prefix.Loss)
		if !prefix.Responds {
			p.answers = scenario.Nothing
		}
		if prefix.ReplyRate > 0 || prefix.AskerRate > 0 || p.answers.Has(scenario.Listen) || prefix.Quirks != (scenario.Quirks{}) {
			h := n.hostOf(&p)
			h.meter, h.askers, h.quirks = newMeter(prefix.ReplyRate), newAskers(prefix.AskerRate, 0), quirksOf(prefix.Quirks)
		}
		table.set(prefix.Target, p)
	}
}

// hostOf returns p's details, making them if it has none.
func (n *Network) hostOf(p *place) *host {
	if p.host == none {
		p.host = int32(len(n.hosts))
		n.hosts = append(n.hosts, host{})
	}
	return &n.hosts[p.host]
}

// tableOf returns the place of an exact address, and the table that it belongs in.
func (n *Network) tableOf(addr netip.Addr) (table *addrMap, p place, known bool) {
	if p, known = n.sources.get(addr); known {
		return &n.sources, p, true
	}
	p, known = n.places.get(addr)
	return &n.places, p, known
}

// find returns where an address leads. In a prefix, only the target answers.
func (n *Network) find(addr netip.Addr) (place, bool) {
	if _, p, known := n.tableOf(addr); known {
		return p, true
	}
	router, ok := n.prefixes.Lookup(addr)
	return placeAt(router), ok
}
