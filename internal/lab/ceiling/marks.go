package ceiling

import (
	"math"
	"math/rand/v2"
	"net/netip"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// A mark sums a random number for each stream of probes that a place can hurt, times how much of the
// stream goes that way. Places hurt the same streams alike if, and all but only if, their marks are equal.
type mark uint64

// use is what the fleet's probes show of one directed link.
type use struct {
	mark mark
	// step is the shortest stretch of a traced path that holds it. Its Near is the zero Addr if there is none.
	step verdict.Link
	// traffic is the share that crosses it, out or back, and perSecond the steady probes that do.
	traffic, perSecond float64
	oneWay, retraced   bool
	// siblings is set if some site reaches one router both across it and around it.
	siblings bool
	// whole is set if some flow sends all its packets across it.
	whole bool
}

// marks holds every place where a single fault can lie.
type marks struct {
	links   []use
	routers []mark
	// ends has the agents, then the sites, the prefixes and each router's prefixes together.
	ends []mark
	// pairs counts the flows from a site to a router, and those of them across each link.
	pairs  map[[2]int32]int32
	across map[[3]int32]int32
	random *rand.Rand
}

func gather(w *Fleet, atS float64) *marks {
	sc := w.Scenario
	agents := len(sc.Agents())
	var parts [partCount]*marks
	for i := range parts {
		parts[i] = &marks{
			links: make([]use, 2*len(sc.Links)), routers: make([]mark, len(sc.Routers)),
			ends:  make([]mark, agents+len(sc.Sites)+len(sc.Prefixes)+len(sc.Routers)),
			pairs: map[[2]int32]int32{}, across: map[[3]int32]int32{}, random: rand.New(rand.NewPCG(1, uint64(i))),
		}
	}
	w.follow(atS, func(part int, f *flow, probes []emu.Itinerary) {
		m, last := parts[part], &probes[len(probes)-1]
		site, far := w.agents[f.agent].site, w.targets[f.target].agent
		for i := range probes {
			p := &probes[i]
			if !p.From.IsValid() || p.Varies || f.mirrors != nil && p != last {
				continue
			}
			x := m.addStream(w.Graph, p, f.peer && p == last)
			m.ends[f.agent] += x
			m.ends[agents+int(site)] += x
			if p == last && far == none {
				m.ends[agents+len(sc.Sites)+int(f.target)] += x
				m.ends[agents+len(sc.Sites)+len(sc.Prefixes)+int(p.Router)] += x
			} else if p == last {
				m.ends[far] += x
			}
		}
		m.addFlow(f, site, last)
		m.addSteps(f, probes)
	})
	for _, m := range parts {
		for key, flows := range m.across {
			if flows < m.pairs[[2]int32{key[0], key[1]}] {
				m.links[key[2]].siblings = true
			}
		}
		if m != parts[0] {
			parts[0].add(m)
		}
	}
	return parts[0]
}

// wholeShare is a share of 1, in steps coarse enough that rounding makes no difference.
const wholeShare = 96

// addStream marks the links and routers on a stream's way, and returns its mark.
func (m *marks) addStream(g *survey.Graph, p *emu.Itinerary, oneWay bool) mark {
	x, legs := mark(m.random.Uint64()), p.Legs[:]
	if oneWay {
		legs = legs[:1]
	}
	for back, leg := range legs {
		for i, arc := range leg.Arcs {
			part := x * wholeShare
			if len(leg.Shares) > 0 {
				part = x * mark(math.Round(float64(leg.Shares[i])*wholeShare))
			}
			// A router forwards what it sends on the way out, and what it gets on the way back.
			forwarder, _ := g.Ends(survey.Link(arc ^ int32(back)))
			m.links[arc].mark += part
			m.routers[forwarder] += part
		}
		if !p.ByRouter {
			m.routers[p.Router] += x * wholeShare
		}
	}
	return x * wholeShare
}

func (m *marks) addFlow(f *flow, site int32, p *emu.Itinerary) {
	pair := [2]int32{site, p.Router}
	m.pairs[pair]++
	for back, leg := range p.Legs {
		for i, arc := range leg.Arcs {
			u := &m.links[arc]
			u.traffic, u.perSecond = u.traffic+float64(f.share), u.perSecond+float64(f.steady)
			u.whole = u.whole || len(leg.Shares) == 0 || leg.Shares[i] > 0.99
			if back == 0 {
				u.oneWay = u.oneWay || f.peer
				m.across[[3]int32{pair[0], pair[1], arc}]++
			}
		}
	}
	for _, out := range p.Legs[0].Arcs {
		for _, back := range p.Legs[1].Arcs {
			m.links[out].retraced = m.links[out].retraced || out == back^1
		}
	}
}

// addSteps notes, for each link of a flow's path, the two addresses around it.
func (m *marks) addSteps(f *flow, probes []emu.Itinerary) {
	near, before, hidden := f.tuple.Src, []int32(nil), 0
	for i := range probes {
		p := &probes[i]
		if !p.From.IsValid() || p.Varies {
			hidden++
			continue
		}
		step := verdict.Link{Near: near, Far: p.From, HiddenHops: hidden}
	arcs:
		for _, arc := range p.Legs[0].Arcs {
			for _, earlier := range before {
				if earlier == arc {
					continue arcs
				}
			}
			m.links[arc].narrow(step)
		}
		near, before, hidden = p.From, append(before, p.Legs[0].Arcs...), 0
	}
}

func (u *use) narrow(step verdict.Link) {
	if step.Near != (netip.Addr{}) && (!u.traced() || step.HiddenHops < u.step.HiddenHops) {
		u.step = step
	}
}

func (u *use) traced() bool { return u.step.Near.IsValid() }

func (m *marks) add(other *marks) {
	for i := range m.links {
		u, o := &m.links[i], &other.links[i]
		u.mark, u.traffic, u.perSecond = u.mark+o.mark, u.traffic+o.traffic, u.perSecond+o.perSecond
		u.oneWay, u.retraced, u.siblings, u.whole = u.oneWay || o.oneWay, u.retraced || o.retraced, u.siblings || o.siblings, u.whole || o.whole
		u.narrow(o.step)
	}
	for i := range m.routers {
		m.routers[i] += other.routers[i]
	}
	for i := range m.ends {
		m.ends[i] += other.ends[i]
	}
}
