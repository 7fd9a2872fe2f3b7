package survey

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// keptFlows is the size of each link's sample of flows.
const keptFlows = 32

// Map is a graph with its routes. It is not safe for concurrent use.
type Map struct {
	*Graph
	net   *emu.Network
	steps []emu.Step
}

// NewMap routes a valid scenario.
func NewMap(sc *scenario.Scenario) *Map {
	return &Map{Graph: NewGraph(sc), net: emu.New(sc, 0)}
}

// Flow is the links that one flow's probes and replies cross.
type Flow struct{ Forward, Return []Link }

// Follow returns a flow's true paths at a time.
func (m *Map) Follow(flow evidence.Flow, atS float64) Flow {
	at := clock.FromSeconds(atS)
	links := func(steps []emu.Step, routed bool) []Link {
		if m.steps = steps[:0]; !routed {
			return nil
		}
		path := make([]Link, len(steps))
		for i, step := range steps {
			if path[i] = Link(2 * step.Link); step.Back {
				path[i]++
			}
		}
		return path
	}
	return Flow{Forward: links(m.net.Path(at, flow, m.steps)), Return: links(m.net.ReplyPath(at, flow, m.steps))}
}

// Walk follows the nth of the many flows between two hosts. A dual-stack agent sends from its address of the destination's version.
func (m *Map) Walk(src, dst netip.Addr, n int, atS float64) Flow {
	for i := 0; src.Is4() != dst.Is4(); i++ {
		if i == len(m.Scenario.Sites) {
			return Flow{}
		}
		site := &m.Scenario.Sites[i]
		if at := slices.Index(site.Agents, src); at >= 0 && at < len(site.Agents6) {
			src = site.Agents6[at]
		}
	}
	flow := evidence.Flow{Src: src, Dst: dst, Proto: evidence.TCP, SrcPort: uint16(1024 + n%60_000), DstPort: 443}
	// Routers that balance per packet choose by the time.
	return m.Follow(flow, atS+float64(n%1000)/1e6)
}

// Use is what one directed link carries.
type Use struct {
	// Traffic is the share of all traffic that crosses it toward targets that answer.
	Traffic float64
	// Probes is that share if all targets weigh the same, and Replies the share that comes back over it.
	Probes, Replies float64
	// BetweenSites is the share of paths from one site to another that cross it.
	BetweenSites float64
	// Traced says that some path from a site to a target crosses it.
	Traced bool
	// Flows is an even sample of the flows in Probes.
	Flows []*Flow
	seen  int
}

// Survey is every link's use at one time, estimated from a large sample of flows.
type Survey struct {
	*Graph
	// MedianHops is the median number of routers on the way to a target.
	MedianHops int
	uses       []Use
	random     *rand.Rand
}

// Use returns what a link carries.
func (s *Survey) Use(l Link) *Use { return &s.uses[l] }

// Overlap estimates the share of the flows across a link that also cross
// another, on the way out or back.
func (s *Survey) Overlap(link, other Link) float64 {
	flows, both := s.uses[link].Flows, 0.0
	for _, f := range flows {
		if slices.Contains(f.Forward, other) || slices.Contains(f.Return, other) {
			both++
		}
	}
	return both / float64(max(1, len(flows)))
}

// Survey samples flows from every site to every router that has targets.
func (m *Map) Survey(atS float64) *Survey {
	s := &Survey{Graph: m.Graph, uses: make([]Use, 2*len(m.Scenario.Links)), random: rand.New(rand.NewPCG(m.Scenario.Seed, 3))}
	sites := slices.DeleteFunc(slices.Clone(m.Scenario.Sites), func(site scenario.Site) bool { return len(site.Agents) == 0 })
	agent := func(site int) netip.Addr { return sites[site].Agents[s.random.IntN(len(sites[site].Agents))] }
	groups := m.groups()
	perPair := 1 + 60_000/max(1, len(sites)*len(groups))
	var lengths []int
	for _, g := range groups {
		flows := len(sites) * perPair
		for n := range flows {
			f := m.Walk(agent(n/perPair), g.targets[s.random.IntN(len(g.targets))], s.random.IntN(60_000), atS)
			s.add(&f, g.traffic/float64(flows), g.probes/float64(flows))
			lengths = append(lengths, len(f.Forward)+1)
		}
	}
	pairs := len(sites) * len(sites)
	flows := pairs * (1 + 20_000/max(1, pairs))
	for n := range flows {
		for _, l := range m.Walk(agent(n%len(sites)), agent(n/len(sites)%len(sites)), n, atS).Forward {
			s.uses[l].BetweenSites += 1 / float64(flows)
		}
	}
	if slices.Sort(lengths); len(lengths) > 0 {
		s.MedianHops = lengths[len(lengths)/2]
	}
	return s
}

func (s *Survey) add(f *Flow, traffic, probes float64) {
	for _, l := range f.Return {
		s.uses[l].Replies += probes
	}
	for _, l := range f.Forward {
		u := &s.uses[l]
		u.Traced, u.Traffic, u.Probes = true, u.Traffic+traffic, u.Probes+probes
		if probes == 0 {
			continue
		}
		if u.seen++; len(u.Flows) < keptFlows {
			u.Flows = append(u.Flows, f)
		} else if i := s.random.IntN(u.seen); i < keptFlows {
			u.Flows[i] = f
		}
	}
}

// group is the targets behind one router, with the shares of those that answer.
type group struct {
	targets         []netip.Addr
	traffic, probes float64
}

func (m *Map) groups() []group {
	prefixes, total := m.Scenario.Prefixes, 0.0
	for i := range prefixes {
		total += prefixes[i].Weight
	}
	groups := make([]group, len(m.Scenario.Routers))
	for i := range prefixes {
		p := &prefixes[i]
		g := &groups[m.Router(p.Router)]
		g.targets = append(g.targets, p.Target)
		if p.Responds {
			g.traffic, g.probes = g.traffic+p.Weight/total, g.probes+1/float64(len(prefixes))
		}
	}
	return slices.DeleteFunc(groups, func(g group) bool { return len(g.targets) == 0 })
}

// TransitLinks counts the directed links between transit routers that traces to targets cross.
func (s *Survey) TransitLinks() int {
	n := 0
	for l := range s.uses {
		near, far := s.Ends(Link(l))
		if s.uses[l].Traced && s.Scenario.Routers[near].Transit && s.Scenario.Routers[far].Transit {
			n++
		}
	}
	return n
}

func (s *Survey) String() string {
	sc := s.Scenario
	return fmt.Sprintf("%s: %d agents at %d sites, %d prefixes, %d routers, %d directed transit links in use, median path %d hops, %d events in %g s",
		sc.Name, len(sc.Agents()), len(sc.Sites), len(sc.Prefixes), len(sc.Routers), s.TransitLinks(), s.MedianHops, len(sc.Events), sc.DurationS)
}
