package ceiling

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"

	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const (
	// start is second 0 on the calm network's clock.
	start = clock.Time(0)
	// partCount is how many groups of sites are followed side by side.
	partCount = 16
	none      = -1
	maxHops   = 40
)

// Fleet is the flows that a warm fleet would probe in a scenario. It is drawn apart from the product's planner,
// so that a change to the planner cannot lower the ceiling that it is measured against.
type Fleet struct {
	Scenario *scenario.Scenario
	Graph    *survey.Graph
	cores    int
	// calm is the network with its routes and reroutes, and nothing that loses a packet.
	calm *emu.Network
	// rate is each agent's packets a second.
	rate    float32
	agents  []agent
	targets []target
	// All flows of a site are in one part.
	parts [partCount][]*flow
}

type agent struct {
	scenario.Agent
	site int32
}

// target is a prefix's host, or an agent as a peer.
type target struct {
	addr netip.Addr
	// agent is none for a prefix.
	agent int32
	// limit is its replies a second, or 0.
	share, limit float32
	// steady and flows are sums over the fleet.
	steady float32
	flows  int32
}

type flow struct {
	agent, target int32
	tuple         evidence.Flow
	peer          bool
	// out is the links of its way out at second 0.
	out []int32
	// mirrors is set on the way back of a flow between agents, which is traced but carries only that flow's replies.
	mirrors *flow
	// share is of all traffic, and steady its probes a second.
	share, steady float32
}

// NewFleet plans the flows of a valid scenario.
func NewFleet(sc *scenario.Scenario, cores int) *Fleet {
	w := &Fleet{
		Scenario: sc, Graph: survey.NewGraph(sc), cores: cores, calm: emu.New(calmed(sc), start),
		rate: float32(cmp.Or(sc.ProbesPerAgentPerS, scenario.New().ProbesPerAgentPerS)),
	}
	if cores > 1 {
		w.calm.Warm()
	}
	w.addEnds()
	w.plan()
	w.setRates()
	return w
}

// calmed returns the scenario without loss, limits or chance.
func calmed(sc *scenario.Scenario) *scenario.Scenario {
	c := *sc
	c.Routers, c.Links, c.Prefixes = slices.Clone(sc.Routers), slices.Clone(sc.Links), slices.Clone(sc.Prefixes)
	for i := range c.Routers {
		r := &c.Routers[i]
		r.ICMPRate, r.AskerRate, r.Quirks = 0, 0, scenario.Quirks{}
	}
	for i := range c.Links {
		l := &c.Links[i]
		l.Loss, l.JitterMs, l.PolicePPS = 0, 0, 0
	}
	for i := range c.Prefixes {
		p := &c.Prefixes[i]
		p.Loss, p.ReplyRate, p.Quirks = 0, 0, scenario.Quirks{}
		if p.Answers.Has(scenario.Listen) {
			p.Answers = p.Answers&^scenario.Listen | scenario.TCP
		}
	}
	// Agents find a way round a firewall.
	c.Sites = slices.Clone(sc.Sites)
	for i := range c.Sites {
		c.Sites[i].ResetPorts = nil
	}
	c.Events = slices.DeleteFunc(slices.Clone(sc.Events), func(e scenario.Event) bool { return !reroutes(&e) })
	return &c
}

func reroutes(e *scenario.Event) bool {
	return e.Kind == scenario.LinkCost || e.Kind == scenario.Rehash
}

// addEnds lists the agents, and the targets: first the prefixes and then the agents.
func (w *Fleet) addEnds() {
	sc, total := w.Scenario, 0.0
	for i := range sc.Prefixes {
		total += sc.Prefixes[i].Weight
	}
	for i := range sc.Prefixes {
		p := &sc.Prefixes[i]
		w.targets = append(w.targets, target{
			addr: p.Target, agent: none, share: float32(p.Weight / cmp.Or(total, 1)), limit: float32(p.ReplyRate),
		})
	}
	all := sc.Agents()
	for s := range sc.Sites {
		for range sc.Sites[s].Agents {
			a := all[len(w.agents)]
			w.targets = append(w.targets, target{addr: a.Addrs[0], agent: int32(len(w.agents))})
			w.agents = append(w.agents, agent{Agent: a, site: int32(s)})
		}
	}
}

func (w *Fleet) dice(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(w.Scenario.Seed, stream)) }

func (w *Fleet) receiver(arc int32) int32 {
	_, far := w.Graph.Ends(survey.Link(arc))
	return int32(far)
}

func (w *Fleet) eachFlow(do func(*flow)) {
	for _, part := range &w.parts {
		for _, f := range part {
			do(f)
		}
	}
}

// follow shows where each flow's probes would go at a time: at TTL 1, 2 and so on, and last to its destination.
// Each part's flows come in order, but parts run side by side. visit must not keep probes.
func (w *Fleet) follow(atS float64, visit func(part int, f *flow, probes []emu.Itinerary)) {
	at := start.Add(scenario.Seconds(atS))
	parallel.Each(w.cores, partCount, func(_, part int) {
		walker, probes := w.calm.Walker(), make([]emu.Itinerary, maxHops)
		for _, f := range w.parts[part] {
			n := 0
			for ; n < maxHops && (n == 0 || !probes[n-1].Arrived); n++ {
				walker.Itinerary(at, f.tuple, uint8(n+1), &probes[n])
			}
			// Where sprayed branches differ in length, only a full TTL takes them all.
			walker.Itinerary(at, f.tuple, 0, &probes[n-1])
			visit(part, f, probes[:n])
		}
	})
}
