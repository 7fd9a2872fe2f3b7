package emu

import (
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Sender is where a packet enters the network, whatever address it bears.
type Sender struct {
	// Agent indexes the scenario's agents.
	Agent int32
	// Egress counts from 1 in the site's egresses, as a firewall mark would. With 0, the site's router chooses.
	Egress uint8
}

// Owner stands for the agent whose address a packet bears.
var Owner = Sender{Agent: none}

// embark puts a packet at its sender's router. It reports false if there is no such sender, or if the source is no site's.
func (n *Network) embark(t *trip, by Sender) bool {
	source, ok := n.sources.get(t.Flow.Src)
	if by.Agent == none {
		by.Agent = source.agent
	}
	if !ok || by.Agent < 0 || int(by.Agent) >= len(n.agents) {
		return false
	}
	a := &n.agents[by.Agent]
	if int(by.Egress) > len(a.egresses) {
		return false
	}
	t.router, t.agent, t.sender, t.first = a.router, by.Agent, by.Agent, none
	if by.Egress > 0 {
		t.first = a.egresses[by.Egress-1]
	}
	t.borrowed = source.agent != by.Agent && n.agents[source.siteAgent()].site != a.site
	return true
}

// PathBy is Path for the packets of one sender. ok is false, too, if a NAT or a link that checks sources drops them.
func (n *Network) PathBy(by Sender, at clock.Time, flow evidence.Flow, steps []Step) (path []Step, ok bool) {
	var entry trip
	if entry.Flow = flow; !n.embark(&entry, by) || n.agents[entry.agent].nat.refuses(&entry) {
		return steps, false
	}
	if !entry.borrowed {
		w := n.walkers.Get().(*Walker)
		flow = w.outside(flow)
		n.walkers.Put(w)
	}
	t, ok := n.setOut(at, flow)
	if t.router = entry.router; !ok {
		return steps, false
	}
	before := len(steps)
	if entry.first != none && t.router != t.to.router {
		steps, t.router = append(steps, stepOf(entry.first)), n.arcs[entry.first].to
	}
	steps, ok = n.finish(&t, steps)
	for i := before; entry.borrowed && i < len(steps); i++ {
		if events := n.arcs[2*steps[i].Link].events; events != nil && events.checksSource {
			return steps[:i], false
		}
	}
	return steps, ok
}

// egressArcs returns, for each site, the arcs by which its egresses leave its router.
func egressArcs(sc *scenario.Scenario) [][]int32 {
	var links map[string]int32
	arcs := make([][]int32, len(sc.Sites))
	for i := range sc.Sites {
		for _, id := range sc.Sites[i].Egresses {
			if links == nil {
				links = sc.LinkIndex()
			}
			arc := 2 * links[id]
			if sc.Links[links[id]].A != sc.Sites[i].Router {
				arc++
			}
			arcs[i] = append(arcs[i], arc)
		}
	}
	return arcs
}
