package sweep

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// kinds gives what each kind of fault does. At an end only the loss counts.
var kinds = map[string]scenario.Event{
	"loss":       {Loss: 0.03},
	"heavy":      {Loss: 0.3},
	"black-hole": {Loss: 1},
	"some-flows": {Loss: 0.5, FlowShare: 0.25},
	"bursts":     {Loss: 0.03, BurstMs: 100},
	"delay":      {AddedMs: 20},
}

// place is where a single fault can lie. Its events lack their times and amounts.
type place struct {
	name   string
	events []scenario.Event
}

// places lists every place of a sort that some probe or reply passes.
func (n *network) places(sort string) (list []place) {
	sc := n.fleet.Scenario
	switch sort {
	case "links":
		for l := range survey.Link(2 * len(sc.Links)) {
			if near, _ := n.fleet.Graph.Ends(l); n.ceiling.Touched(l) {
				e := scenario.Event{Kind: scenario.LinkLoss, Link: sc.Links[l.Index()].ID, From: sc.Routers[near].ID}
				list = append(list, place{"link:" + e.Link + ":" + e.From, []scenario.Event{e}})
			}
		}
	case "routers":
		for i := range sc.Routers {
			if id := sc.Routers[i].ID; n.ceiling.Forwards(i) {
				list = append(list, place{"router:" + id, []scenario.Event{{Kind: scenario.RouterLoss, Router: id}}})
			}
		}
	case "ends":
		list = ends(sc)
	}
	return list
}

// ends lists each agent, each site, and at each router its first target and all its targets.
func ends(sc *scenario.Scenario) (list []place) {
	group := func(name string, members []place, alone int) {
		whole := place{name: name}
		for _, m := range members {
			whole.events = append(whole.events, m.events...)
		}
		if list = append(list, members[:min(alone, len(members))]...); len(members) > 1 {
			list = append(list, whole)
		}
	}
	for _, site := range sc.Sites {
		var agents []place
		for _, addr := range site.Agents {
			agents = append(agents, place{"agent:" + addr.String(), []scenario.Event{{Kind: scenario.AgentLoss, Agent: addr}}})
		}
		group("site:"+site.ID, agents, len(agents))
	}
	areas := map[string][]place{}
	for i := range sc.Prefixes {
		if p := &sc.Prefixes[i]; p.Responds {
			areas[p.Router] = append(areas[p.Router], place{"target:" + p.Prefix.String(), []scenario.Event{{Kind: scenario.TargetLoss, Prefix: p.Prefix}}})
		}
	}
	for _, router := range slices.Sorted(maps.Keys(areas)) {
		group("area:"+router, areas[router], 1)
	}
	return list
}

// cases lists what to run on a network: single places, or pairs.
func (cfg *Config) cases(n *network) ([]place, error) {
	var all []place
	for _, sort := range cfg.Where {
		if sort == "links" || cfg.Kind != "delay" {
			all = append(all, n.places(sort)...)
		}
	}
	if cfg.Only != "" {
		var parts []place
		for name := range strings.SplitSeq(cfg.Only, "+") {
			i := slices.IndexFunc(all, func(p place) bool { return p.name == name })
			if i < 0 {
				return nil, fmt.Errorf("%s has no place %q that a probe passes", n.fleet.Scenario.Name, name)
			}
			parts = append(parts, all[i])
		}
		return []place{join(parts...)}, nil
	}
	random := rand.New(rand.NewPCG(n.fleet.Scenario.Seed, 4))
	if cfg.Pairs {
		all = pairs(all, cfg.Sample, random)
	}
	if cfg.Sample > 0 && cfg.Sample < len(all) {
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		all = all[:cfg.Sample]
	}
	return all, nil
}

// pairs returns all pairs, or a few times the sample if that is far fewer.
func pairs(all []place, sample int, random *rand.Rand) (list []place) {
	keep := 1.0
	if sample > 0 {
		keep = 8 * float64(sample) / float64(len(all)*len(all))
	}
	for i := range all {
		for j := range i {
			if random.Float64() < keep {
				list = append(list, join(all[j], all[i]))
			}
		}
	}
	return list
}

func join(parts ...place) (whole place) {
	var names []string
	for _, p := range parts {
		names, whole.events = append(names, p.name), append(whole.events, p.events...)
	}
	whole.name = strings.Join(names, "+")
	return whole
}

// faults gives a place's events the kind of fault, from a time on.
func (p place) faults(kind string, atS float64) []scenario.Event {
	events, like := slices.Clone(p.events), kinds[kind]
	for i := range events {
		e := &events[i]
		if e.AtS, e.Loss = atS, like.Loss; e.Kind != scenario.LinkLoss {
			continue
		}
		if e.FlowShare, e.BurstMs, e.AddedMs = like.FlowShare, like.BurstMs, like.AddedMs; e.AddedMs > 0 {
			e.Kind = scenario.LinkDelay
		}
	}
	return events
}
