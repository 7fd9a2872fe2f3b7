package solve

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A trace into a black hole stops short, so a flow that moves onto a dead branch keeps the rest of its old path.
// Hops that its own traces no longer reach are no proof of where it goes.

const (
	// At least leastAdrift flows must show a dead end.
	leastAdrift = 3
	// So many flows beside them are enough to show that their router has rehashed.
	besideTraced = 32
	// An agent traces a dead flow again about once in deadTraced.
	deadTraced = 90 * time.Second
	// A link that has lost its flows is remembered for darkFor, among the mostDark latest.
	darkFor, mostDark = 24 * time.Hour, 4096
)

// A darkLink is one that no steady probes have crossed since a time.
type darkLink struct {
	Step  seam.Step
	Since clock.Time
}

// darken remembers the links that are about to be dropped for want of probes.
func (gs *gauges) darken(now clock.Time) {
	dark := slices.DeleteFunc(slices.Clone(gs.Dark), func(d darkLink) bool { return now.Sub(d.Since) > darkFor || gs.find(d.Step) != 0 })
	for l := range gs.all {
		if l.far != 0 && l.gap == 0 && gs.spent(l, now) {
			dark = append(dark, darkLink{gs.stepOf(l), now})
		}
	}
	gs.Dark = dark[max(0, len(dark)-mostDark):]
}

// branches returns the links out of a router. Those come first that traces once showed, but to whose routers it now sends no probes.
func (c *court) branches(router netip.Addr) (links []verdict.Link, dark int) {
	var lit, unlit []seam.Step
	near := c.kinOf(router)
	for _, addr := range near {
		for l := range c.gauges.from(addr).all {
			if l.Step.Far.IsValid() && l.lit() {
				lit = append(lit, l.Step)
			} else if l.Step.Far.IsValid() && l.Step.Gap == 0 {
				unlit = append(unlit, l.Step)
			}
		}
	}
	for _, d := range slices.Backward(c.gauges.Dark) {
		if slices.Contains(near, d.Step.Near) {
			unlit = append(unlit, d.Step)
		}
	}
	list := func(s seam.Step) {
		if !slices.ContainsFunc(links, func(l verdict.Link) bool { return l.Far == s.Far }) {
			links = append(links, verdict.Link{Near: s.Near, Far: s.Far, HiddenHops: int(s.Gap)})
		}
	}
	for _, s := range unlit {
		if !slices.ContainsFunc(lit, func(o seam.Step) bool { return o.Far == s.Far }) {
			list(s)
		}
	}
	dark = len(links)
	for _, s := range lit {
		list(s)
	}
	return links, dark
}

func (w *witness) dead() bool { return w.N >= 2 && w.K == w.N }

// stop returns the TTL of the last router that a dead flow's own traces reach, or 0 if none has shown that it stops short.
func (v *view) stop(w *witness) int {
	f := w.Flow
	if f.Traced == f.Since || f.Traced < min(v.Onset, v.now.Add(-deadTraced)) {
		return 0
	}
	for ttl := len(f.Hops); ttl > 0; ttl-- {
		if c := w.hopAt(ttl); f.Hops[ttl-1].Addr.IsValid() && (f.Hops[ttl-1].Fresh || c.K < c.N) {
			return ttl
		}
	}
	return 0
}

// stopsUnknown reports whether some flows die while others are spared, and traces have yet to show where they stop.
// Until then a dead branch cannot be told from the links of their old paths.
func (v *view) stopsUnknown() bool {
	return v.tracesMayStop() && v.p > 0.9 && !isEven(v.cell) && !v.waited(2*v.Patience) &&
		(v.now.Sub(v.Opened) < v.Patience || len(keep(v.panel, func(w *witness) bool { return w.dead() && v.stop(w) > 0 })) < leastAdrift)
}

// mayDieEarlier reports whether no probe for a dead target is seen to reach its last router. A filter before that may drop just this host.
func (v *view) mayDieEarlier(end *rival) bool {
	return v.tracesMayStop() && v.p >= 0.9 && !slices.ContainsFunc(end.on, func(c crossing) bool {
		last := len(c.Flow.Hops)
		replies := c.hopAt(last)
		return replies.K < replies.N || last > 0 && v.retraced(c.witness) && c.Flow.Hops[last-1].Fresh
	})
}

// findDeadEnd returns the router at which most of the panel's harm ends, if those flows may have left it by a branch that their paths do not show.
func (v *view) findDeadEnd() (router netip.Addr) {
	if !v.tracesMayStop() {
		return router
	}
	ends, stopped := map[netip.Addr]int{}, 0
	var lost, lostAll float64
	for _, w := range v.panel {
		if lost += w.K; !w.dead() {
			continue
		}
		lostAll += w.K
		if ttl := v.stop(w); ttl > 0 {
			kin := w.path[ttl].Kin
			if ends[kin], stopped = ends[kin]+1, stopped+1; ends[kin] > ends[router] {
				router = kin
			}
		}
	}
	if 2*lostAll <= lost || ends[router] < leastAdrift || 2*ends[router] <= stopped || v.repliesMayDie(router) || v.deadByOtherWays(router) || !v.adrift(router) {
		return netip.Addr{}
	}
	return router
}

// deadByOtherWays reports whether the suspect is a host whose flows all die, with or without passing a router.
// Their traces may then stop only because the next router is short of replies.
func (v *view) deadByOtherWays(router netip.Addr) bool {
	avoiding := keep(v.panel, func(w *witness) bool { return w.dead() && v.stop(w) > 0 && w.meet(router) < 0 })
	return v.Suspect.Kind == target && isEven(v.cell) && len(avoiding) >= leastAdrift
}

// repliesMayDie reports whether flows that kept their ways stop at or past the far router of a dead link.
// Their replies may cross that link backward, and their traces then stop wherever those first do.
func (v *view) repliesMayDie(router netip.Addr) bool {
	past := func(l verdict.Link) bool {
		return slices.ContainsFunc(v.panel, func(w *witness) bool {
			ttl := w.meet(v.router(l.Far).Kin)
			return w.dead() && ttl > 0 && ttl <= w.meet(router)
		})
	}
	return !v.rerouted() && !v.wasDeadEnd(router) && slices.ContainsFunc(v.faults, func(t *trial) bool {
		f := &t.Finding
		return t.Symptom == loss && !v.is(t) && (f.Rate > 0.9 || f.Bursts && v.bursts) && slices.ContainsFunc(f.Links, past)
	})
}

// An outlet counts the flows whose paths leave a router for one address. Of the dead ones, some are seen to stop at the router, and none to get past.
// Own counts those of the stopped that are on the panel.
type outlet struct{ well, dead, stopped, own int }

// adrift reports whether the flows that end at a router are not shown to die on the links that their paths have.
// A link on which all flows die is shown. One that spares some is too, unless there is a sign of a dead branch beside it.
func (v *view) adrift(router netip.Addr) bool {
	outlets := v.outlets(router)
	var certain, ownCertain, unsure, sick int
	for _, o := range outlets {
		if o.well < 2 || 16*o.well < o.dead {
			certain, ownCertain = certain+o.stopped, ownCertain+o.own
			continue
		}
		if unsure += o.stopped; o.dead >= 2 && 16*o.dead >= o.well {
			sick++
		}
	}
	// A dead link speaks only for a suspect whose flows cross it. Beside any other it is where they may have gone.
	if unsure < leastAdrift || certain > unsure && ownCertain > 0 {
		return false
	}
	for next, o := range outlets {
		if o.stopped >= leastAdrift && v.mayHaveGainedABranch(router, next) {
			return true
		}
	}
	_, dark := v.branches(router)
	return sick > 1 || dark > 0 || v.wasDeadEnd(router) || len(v.faultsOut[faultyRouter{loss, router}]) > 0 || v.mayHaveRehashed(router, outlets)
}

// wasDeadEnd reports whether an open verdict has flows that end at the router. A later trial would not see the moves that they began with.
func (s *Solver) wasDeadEnd(router netip.Addr) bool {
	return slices.ContainsFunc(s.Problems, func(in *problem) bool {
		return in.open() && slices.ContainsFunc(in.Harms, func(h *harm) bool { return h.Adrift && s.kin(h.Place.Far, router) })
	})
}

// mayHaveRehashed has the flows on a router's other branches traced again, and reports whether it has yet to be seen that they kept their ways.
// A new branch may take its flows from just one of the others, but that one then gets some of theirs.
func (v *view) mayHaveRehashed(router netip.Addr, outlets map[netip.Addr]outlet) bool {
	through := v.passing(router)
	dests := map[netip.Addr]bool{}
	for _, w := range through {
		dests[w.Flow.Tuple.Dst] = dests[w.Flow.Tuple.Dst] || w.dead()
	}
	if v.hasMovedFlows(router) {
		return true
	}
	beside := keep(through, func(w *witness) bool {
		next, _ := w.after(w.meet(router))
		return dests[w.Flow.Tuple.Dst] && !w.dead() && outlets[w.path[next].addr].stopped == 0
	})
	beside = beside[:min(len(beside), besideTraced)]
	untraced := keep(beside, func(w *witness) bool { return !v.retraced(w) })
	for i := 0; i < len(untraced) && v.mayTrace(); i++ {
		v.trace(untraced[i], 0)
	}
	return 4*len(untraced) > len(beside)
}

// passing returns the flows to targets that go on from a router to another.
func (v *view) passing(router netip.Addr) []*witness {
	return keep(slices.Concat(v.panel, v.others), func(w *witness) bool {
		ttl := w.meet(router)
		return w.Flow.Live && !w.Flow.Peer && ttl > 0 && ttl < len(w.Flow.Hops)
	})
}

// hasMovedFlows reports whether some flows through a router have changed their paths since about the onset.
func (v *view) hasMovedFlows(router netip.Addr) bool {
	moved := func(w *witness) bool { return w.Flow.Moved && w.Flow.Since >= v.Onset.Add(-v.Patience) }
	return len(keep(v.passing(router), moved)) >= leastAdrift
}

func (v *view) outlets(router netip.Addr) map[netip.Addr]outlet {
	outlets := map[netip.Addr]outlet{}
	for i, w := range slices.Concat(v.panel, v.others) {
		ttl := w.meet(router)
		if ttl <= 0 || ttl > len(w.Flow.Hops) {
			continue
		}
		next, _ := w.after(ttl)
		if next > len(w.Flow.Hops) {
			continue
		}
		o := outlets[w.path[next].addr]
		if w.N >= 2 && w.K == 0 {
			o.well++
		} else if stop := v.stop(w); w.dead() && (stop == 0 || stop == ttl) {
			o.dead, o.stopped = o.dead+1, o.stopped+int(oneIf(stop == ttl))
			o.own += int(oneIf(stop == ttl && i < len(v.panel)))
		}
		outlets[w.path[next].addr] = o
	}
	return outlets
}

// strand makes a harm one about flows that end at a router.
func (v *view) strand(w *harm) {
	w.Stranded, w.Outward, w.Sure, w.WayBack, w.Adrift = true, true, true, false, true
	// They lose every probe. The panel's loss rises and falls only with the turns that they get among the living.
	w.Bursts = false
	most, byAddr := 0, map[netip.Addr]int{}
	for _, x := range keep(v.panel, (*witness).dead) {
		// What joins a router's addresses may change while the flows are watched.
		if n := x.path[v.stop(x)]; n.Kin == v.endsAt {
			if byAddr[n.addr]++; byAddr[n.addr] > most {
				most, w.Place = byAddr[n.addr], place{Kind: arrival, Far: n.addr}
			}
		}
	}
}

// waysOn lists the branches on from a router as candidates, and then the router, since no trace may have shown the dead one.
func (v *view) waysOn(router netip.Addr) (places []verdict.Place) {
	behind := map[netip.Addr]bool{}
	for _, w := range keep(slices.Concat(v.panel, v.others), func(w *witness) bool { return !w.Flow.Peer }) {
		if ttl := w.meet(router); ttl > 1 {
			behind[w.path[ttl-1].Kin] = true
		}
	}
	links, dark := v.branches(router)
	for i, l := range links {
		if len(places) < maxOpen-1 && (i < dark || !behind[v.router(l.Far).Kin]) {
			places = append(places, verdict.Place{Scope: scopeOf([]verdict.Link{l}), Links: []verdict.Link{l}})
		}
	}
	return append(places, verdict.Place{Scope: verdict.ScopeRouter, Routers: v.aliasesOf(router)})
}

func linksOf(places []verdict.Place) (links []verdict.Link) {
	for _, p := range places {
		links = append(links, p.Links...)
	}
	return links
}
