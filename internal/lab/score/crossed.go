package score

import (
	"net/netip"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// manyEvents make it worth walking all of a pair's flows once, though most walks for one fault end early.
const manyEvents = 40

// A pair is a site and a target, in one period of routes.
type pair struct {
	site   *scenario.Site
	target netip.Addr
	since  float64
}

// crossedLinks has the links that each pair's first flows cross. Verdicts list the same pairs again and again.
type crossedLinks map[pair]walked

type walked struct {
	flows int
	links []survey.Link
}

// mayCross spares a pair a walk of its flows for each of hundreds of faults, and for each version of a verdict.
func (j *Judge) mayCross(p pair, flows int, links []survey.Link, atS float64) bool {
	if len(j.view.Scenario.Events) < manyEvents {
		return true
	}
	w := j.crossed[p]
	if w.flows < flows {
		all := slices.Clip(w.links)
		for ; w.flows < flows; w.flows++ {
			flow := j.view.Walk(p.site.Agents[w.flows%len(p.site.Agents)], p.target, w.flows, atS)
			all = append(append(all, flow.Forward...), flow.Return...)
		}
		slices.Sort(all)
		w.links = slices.Clone(slices.Compact(all))
		j.crossed[p] = w
	}
	return slices.ContainsFunc(links, func(l survey.Link) bool { _, found := slices.BinarySearch(w.links, l); return found })
}

// triesFor gives long lists fewer flows for each pair, and more pairs make up for it.
func triesFor(pairs int) int { return max(1, min(flowsPerPair, 100_000/max(1, pairs))) }
