package score

import (
	"net/netip"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// addLink adds the links and routers that a verdict's link may stand for, and reports whether
// there are any. An address that several routers answer from stands for those that the link fits.
func (pl *place) addLink(link verdict.Link, hosts *hosts) (found bool) {
	nears, nearIsHost := hosts.locate(link.Near)
	fars, farIsHost := hosts.locate(link.Far)
	// A host hangs one step off its router, which is then among the hidden hops.
	steps := link.HiddenHops + 1 - count(nearIsHost) - count(farIsHost)
	for _, near := range nears {
		for _, far := range fars {
			switch {
			case steps == 0 && near == far:
				// A host's own cable is no link, so only a silent router on it is named.
				if found = true; link.HiddenHops > 0 && pl.silent(near) {
					pl.touched[near] = true
				}
			case steps > 0 && steps <= 64:
				found = pl.addWays(link, near, far, steps) || found
			}
		}
	}
	for _, addr := range []netip.Addr{link.Near, link.Far} {
		if speakers := hosts.speakers(addr); len(speakers) == 1 || !found && len(speakers) > 0 {
			pl.accused[speakers[0]] = true
		}
	}
	return found
}

func (pl *place) addWays(link verdict.Link, near, far, steps int) bool {
	key := way{link.Near, link.Far, near, far, steps}
	all, known := pl.knownWays[key]
	if !known {
		all = pl.ways(near, far, steps, nil)
		last := slices.DeleteFunc(slices.Clone(all), func(l survey.Link) bool { return pl.receiver(l) != far })
		if picked := pl.pick(link, near, far, last); len(picked) < len(last) {
			all = pl.ways(near, far, steps, func(l survey.Link) bool { return !slices.Contains(picked, l) })
		}
		pl.knownWays[key] = all
	}
	for _, l := range all {
		pl.links[l], pl.touched[pl.receiver(l)], pl.touched[pl.receiver(l.Reverse())] = true, true, true
	}
	return len(all) > 0
}

func (pl *place) receiver(l survey.Link) int {
	_, far := pl.graph.Ends(l)
	return far
}

// pick returns those of the last links that a verdict's addresses allow.
func (pl *place) pick(link verdict.Link, near, far int, last []survey.Link) []survey.Link {
	from, to := &pl.graph.Scenario.Routers[near], &pl.graph.Scenario.Routers[far]
	if link.Far == to.ReplyAddr || link.Far == to.ReplyAddr6 {
		return last
	}
	own := slices.IndexFunc(last, func(l survey.Link) bool { return pl.graph.FarAddr(l, link.Far) == link.Far })
	if own >= 0 && to.ReplyFrom != scenario.Egress {
		return last[own : own+1]
	}
	if own < 0 && link.Near != from.ReplyAddr {
		// A link that is listed backward has its own address at the near end.
		own = slices.IndexFunc(last, func(l survey.Link) bool { return pl.graph.FarAddr(l.Reverse(), link.Near) == link.Near })
	}
	if own < 0 {
		return last
	}
	// The address of a link out says nothing of the router that the probe came from. It still picks among parallel links.
	return slices.DeleteFunc(slices.Clone(last), func(l survey.Link) bool {
		return l != last[own] && pl.receiver(l.Reverse()) == pl.receiver(last[own].Reverse())
	})
}

// ways returns the links on which a packet can go from near to far in so many steps of TTL,
// unseen between them. A router is unseen if it is silent, or if a router that sprays packets
// came before it. A tunnel's routers take no step, so through them only true routes count.
func (pl *place) ways(near, far, steps int, barredLast func(survey.Link) bool) (links []survey.Link) {
	type state struct {
		router, steps int
		sprayed       bool
	}
	routers, leads := pl.graph.Scenario.Routers, map[state]bool{}
	var visit func(state) bool
	visit = func(at state) bool {
		if known, seen := leads[at]; seen {
			return known
		}
		leads[at] = false
		sprayed := at.sprayed || routers[at.router].Balance == scenario.PerPacket
		for _, l := range pl.graph.Out(at.router) {
			to, ok := pl.receiver(l), false
			switch tunnel := takesNoStep(&routers[to]); {
			case to == near && to != far, (tunnel || at.router != near && takesNoStep(&routers[at.router])) && !pl.routes(l, far):
			case to == far:
				ok = at.steps == 1 && (barredLast == nil || !barredLast(l))
			case !routers[to].Transit:
			case tunnel:
				ok = visit(state{to, at.steps, sprayed})
			case at.steps > 1 && (sprayed || pl.silent(to)):
				ok = visit(state{to, at.steps - 1, sprayed})
			}
			if leads[at] = leads[at] || ok; ok && !slices.Contains(links, l) {
				links = append(links, l)
			}
		}
		return leads[at]
	}
	visit(state{router: near, steps: steps})
	return links
}

func takesNoStep(r *scenario.Router) bool { return r.Tunnel || r.ForwardZeroTTL }
