package score

import (
	"fmt"
	"net/netip"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// flowsPerPair is enough to meet one branch of 16 that lies behind another.
const flowsPerPair = 2048

// weigh judges a place that was first read at readS against one event of its symptom.
func (j *Judge) weigh(pl *place, e *scenario.Event, readS float64) (Outcome, string) {
	switch {
	case len(pl.Links)+len(pl.Routers) > 0:
		return pl.cover(e)
	case pl.Scope == verdict.ScopeDestination && e.Kind == scenario.TargetLoss:
		return j.weighTargets(pl, e)
	case survey.IsFault(e):
		if outcome, why := j.weighPaths(pl, e, e.AtS); outcome != FalseBlame {
			return outcome, why
		}
		// A reroute may have brought the flows to the fault later.
		if laterS := min(readS, end(e)); j.routedSince(laterS) > e.AtS {
			return j.weighPaths(pl, e, laterS)
		}
	}
	return FalseBlame, ""
}

// weighTargets judges a destination claim by the targets that were sick along with e's.
func (j *Judge) weighTargets(pl *place, e *scenario.Event) (Outcome, string) {
	if !slices.ContainsFunc(pl.Prefixes, e.Prefix.Overlaps) || !j.sickens(e) {
		return FalseBlame, ""
	}
	hurt := 0
	for _, prefix := range pl.Prefixes {
		if slices.ContainsFunc(j.view.Scenario.Events, func(other scenario.Event) bool {
			together := span{other.AtS, end(&other) + graceS}.meets(span{e.AtS, end(e) + graceS})
			return j.sickens(&other) && together && other.Prefix.Overlaps(prefix)
		}) {
			hurt++
		}
	}
	if 2*hurt < len(pl.Prefixes) {
		return Vague, fmt.Sprintf("only %d of its prefixes are hurt", hurt)
	}
	return Right, ""
}

// sickens reports whether an event hurts a target that had been answering.
func (j *Judge) sickens(e *scenario.Event) bool {
	return e.Kind == scenario.TargetLoss && j.hosts.prefixes[e.Prefix].Responds && (e.AtS > 0 || e.Loss < 1)
}

// weighPaths judges a claim that names no link against a fault inside the network, under the routes of atS.
func (j *Judge) weighPaths(pl *place, e *scenario.Event, atS float64) (Outcome, string) {
	faulty := j.view.Affected(e)
	crosses := func(path []survey.Link) bool {
		return slices.ContainsFunc(path, func(l survey.Link) bool { return slices.Contains(faulty, l) })
	}
	sources, targets := j.hosts.sources(pl.Sites), j.hosts.targets(pl.Prefixes)
	hurtSites, hurtTargets, onWayOut := map[int]bool{}, map[int]bool{}, false
	tries, since := triesFor(len(sources)*len(targets)), j.routedSince(atS)
	for s, site := range sources {
		for t, target := range targets {
			if hurtSites[s] && hurtTargets[t] || !j.mayCross(pair{site, target, since}, tries, faulty, atS) {
				continue
			}
			for try := 0; try < tries && (!hurtSites[s] || !hurtTargets[t]); try++ {
				flow := j.view.Walk(site.Agents[try%len(site.Agents)], target, try, atS)
				if crosses(flow.Forward) || crosses(flow.Return) {
					hurtSites[s], hurtTargets[t] = true, true
					onWayOut = onWayOut || crosses(flow.Forward)
				}
			}
		}
	}
	switch {
	case len(hurtSites) == 0:
		return FalseBlame, ""
	case onWayOut || slices.ContainsFunc(faulty, j.traced(atS)):
		return Vague, "traces cross the fault, " + j.Describe(e)
	case pl.Scope != verdict.ScopeReturnPath:
		return FalseBlame, ""
	case 2*len(hurtSites) < len(pl.Sites) || 2*len(hurtTargets) < len(pl.Prefixes):
		return Vague, fmt.Sprintf("only %d of its sites and %d of its prefixes are hurt", len(hurtSites), len(hurtTargets))
	}
	return Right, ""
}

func (j *Judge) traced(atS float64) func(survey.Link) bool {
	view := j.surveyAt(atS)
	return func(l survey.Link) bool { return view.Use(l).Traced || view.Use(l).BetweenSites > 0 && !j.NoMirrors }
}

// routedSince returns when the routes in force at a time began.
func (j *Judge) routedSince(atS float64) (since float64) {
	for i := range j.view.Scenario.Events {
		e := &j.view.Scenario.Events[i]
		if e.Kind != scenario.LinkCost {
			continue
		}
		for _, change := range []float64{e.AtS, end(e)} {
			if change <= atS {
				since = max(since, change)
			}
		}
	}
	return since
}

// surveyAt returns the survey for the routes in force at a time.
func (j *Judge) surveyAt(atS float64) *survey.Survey {
	since := j.routedSince(atS)
	if j.surveys[since] == nil {
		j.surveys[since] = j.view.Survey(since)
	}
	return j.surveys[since]
}

// sources returns the listed sites that exist, or all if none is listed.
func (h *hosts) sources(ids []string) []*scenario.Site {
	var sites []*scenario.Site
	for i := range h.graph.Scenario.Sites {
		site := &h.graph.Scenario.Sites[i]
		if len(site.Agents) > 0 && (len(ids) == 0 || slices.Contains(ids, site.ID)) {
			sites = append(sites, site)
		}
	}
	return sites
}

// targets returns a target, or failing that an agent, in each listed prefix that has
// one. If none is listed, it returns a sample of all targets.
func (h *hosts) targets(prefixes []netip.Prefix) []netip.Addr {
	var targets []netip.Addr
	all := h.graph.Scenario.Prefixes
	for i := 0; len(prefixes) == 0 && i < len(all); i += 1 + len(all)/1000 {
		targets = append(targets, all[i].Target)
	}
	for _, prefix := range prefixes {
		if p := h.prefixes[prefix]; p != nil {
			targets = append(targets, p.Target)
		} else if addr := h.within(prefix); addr.IsValid() {
			targets = append(targets, addr)
		}
	}
	return targets
}

func (h *hosts) within(prefix netip.Prefix) netip.Addr {
	if _, known := h.routers[prefix.Addr()]; known {
		return prefix.Addr()
	}
	var lowest netip.Addr
	for addr := range h.routers {
		if prefix.Contains(addr) && (!lowest.IsValid() || addr.Less(lowest)) {
			lowest = addr
		}
	}
	return lowest
}
