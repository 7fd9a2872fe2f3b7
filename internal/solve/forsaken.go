package solve

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// When a link is drained, its flows that live are traced elsewhere. Those that die elsewhere keep their paths, and make it look dead.
// So once its router has moved flows, dead ones are no proof against a link until some flow is seen to reach its far end.

// A forsakenLink is the far address of such a link, and when the flows were seen to move. That is 0 once the link is shown to be in use.
type forsakenLink struct {
	Far netip.Addr
	At  clock.Time
}

// forsakenAt returns the router of a stretch that may send nothing by the stretch's next link, if the flows that suffer lose everything.
func (v *view) forsakenAt(b bounds) netip.Addr {
	if v.Symptom != loss || !v.Live || b.witness == nil || v.p < 0.9 {
		return netip.Addr{}
	}
	for ttl := max(1, b.from); ttl < min(b.to, len(b.Flow.Hops)); ttl++ {
		if !b.path[ttl].hole() && v.forsaken(b.witness, ttl) {
			return b.path[ttl].Kin
		}
	}
	return netip.Addr{}
}

// forsaken reports whether the link that a flow's path takes from a TTL may have been drained.
func (v *view) forsaken(w *witness, ttl int) bool {
	_, next := w.after(ttl)
	router, far := w.path[ttl].Kin, next.Addr
	if !far.IsValid() {
		return false
	}
	on, beside := v.parted(router, far)
	at := v.deserted(w, router, on, beside)
	// A name that has stood is a likelier end for the flows than a second fault.
	if v.testing() || v.now.Sub(v.Finding.At) < v.Patience {
		at = max(at, v.movedAsTheyDied(router, far, on))
	}
	if i := slices.IndexFunc(v.gauges.Forsaken, func(l forsakenLink) bool { return l.Far == far }); i >= 0 {
		at = max(at, v.gauges.Forsaken[i].At)
	}
	if at == 0 {
		return false
	}
	if reachedSince(far, on, at) {
		at = 0
	}
	v.Finding.Forsaken = forsakenLink{far, at}
	return at != 0
}

// deadLink returns the link at which most of the panel's dead flows stop, on one of them, if there is one.
func (v *view) deadLink() bounds {
	traced, ends := v.deadAndTraced(), map[[2]netip.Addr]int{}
	for _, w := range traced {
		ttl := v.stop(w)
		to, next := w.after(ttl)
		end := [2]netip.Addr{w.path[ttl].Kin, next.Addr}
		if ends[end]++; 2*ends[end] > len(traced) {
			return bounds{w, stretch{ttl, to}}
		}
	}
	return bounds{}
}

// parted returns the flows whose paths leave a router for an address, and those that were seen to leave it for another.
func (v *view) parted(router, far netip.Addr) (on, beside []*witness) {
	for _, w := range slices.Concat(v.panel, v.others) {
		ttl := w.meet(router)
		if ttl <= 0 || ttl >= len(w.Flow.Hops) {
			continue
		}
		// A dead flow whose agent withdrew a hop has not been seen elsewhere.
		if next, hop := w.after(ttl); hop.Addr == far {
			on = append(on, w)
		} else if next == ttl+1 || w.Missed == 0 {
			beside = append(beside, w)
		}
	}
	return on, beside
}

// deserted returns when flows left a flow's link out of a router, if it has kept much less than the even share that a rehash would leave it.
func (v *view) deserted(along *witness, router netip.Addr, on, beside []*witness) clock.Time {
	var ways []netip.Addr
	var moves []clock.Time
	for _, w := range beside {
		// A backlog can bring moves from long before the harm, which may since have been undone.
		if w.Flow.Since > v.Onset.Add(-2*v.Patience) && v.drawnAs(w, along, false) {
			_, hop := w.after(w.meet(router))
			ways, moves = including(ways, hop.Addr), append(moves, w.Flow.Since)
		}
	}
	kept := len(keep(on, func(w *witness) bool { return v.drawnAs(w, along, true) }))
	if 3*kept*(len(ways)+1) >= 2*(kept+len(moves)) {
		return 0
	}
	return dateOf(moves)
}

// drawnAs reports whether a live flow was drawn across a place that another crosses, and whether it still crosses that is as wanted.
func (v *view) drawnAs(w, other *witness, stays bool) bool {
	return w.Flow.Live && slices.ContainsFunc(w.Calls, func(i int) bool {
		if i >= len(v.Calls) || v.Calls[i].Purpose != forPanel {
			return i < len(v.Calls) && v.Calls[i].Purpose == forRevival
		}
		if !stays && !w.Flow.Moved {
			return false
		}
		d := v.selector(v.Calls[i].Place)
		_, still := locate(&d, w.Flow)
		_, crosses := locate(&d, other.Flow)
		return crosses && still == stays
	})
}

// movedAsTheyDied returns when a router moved flows onto its other branches, if that was about when those on one link died.
func (v *view) movedAsTheyDied(router, far netip.Addr, on []*witness) clock.Time {
	died := max(v.Onset, lastAnswered(keep(on, (*witness).dead)))
	onward := map[netip.Addr]bool{}
	for _, w := range on {
		for _, n := range w.path[w.meet(router)+1 : len(w.Flow.Hops)+1] {
			onward[n.Kin] = !n.hole()
		}
	}
	// Only a branch that meets the link's flows again can have taken them.
	rejoins := func(h seam.Hop) bool { return h.Addr.IsValid() && onward[v.router(h.Addr).Kin] }
	moves := map[seam.FlowID]clock.Time{}
	note := func(f *seam.Flow) {
		// An agent takes some seconds to notice a move.
		if lag := f.Since.Sub(died); f.Moved && lag > -2*v.Patience && lag < 3*v.Patience && v.turnsOff(f, router, far) && slices.ContainsFunc(f.Hops, rejoins) {
			moves[f.ID] = f.Since
		}
	}
	for _, m := range v.Members {
		note(m.Flow)
	}
	for _, f := range v.moved {
		note(f)
	}
	if 16*len(moves) <= len(on) {
		return 0 // Among hundreds, a few have always just moved.
	}
	return dateOf(slices.Collect(maps.Values(moves)))
}

// dateOf returns the middle one of some moves, or 0 if they are too few.
func dateOf(moves []clock.Time) clock.Time {
	if len(moves) < leastAdrift {
		return 0
	}
	slices.Sort(moves)
	return moves[len(moves)/2]
}

// reachedSince reports whether an address has answered some flows since a time. Their paths all hold it.
func reachedSince(far netip.Addr, flows []*witness, since clock.Time) bool {
	return len(keep(flows, func(w *witness) bool {
		f := w.Flow
		hop := f.Hops[slices.IndexFunc(f.Hops, func(h seam.Hop) bool { return h.Addr == far })]
		return hop.Fresh && f.Traced > since || hop.Back > 0 && f.Since > since
	})) >= leastAdrift
}

// noteForsaken keeps what the last looks have found, since a later trial draws only the flows that are left.
func (s *Solver) noteForsaken() {
	var links []forsakenLink
	for _, l := range s.Gauges.Forsaken {
		if s.Now.Sub(l.At) <= darkFor {
			links = append(links, l)
		}
	}
	for _, t := range s.Trials {
		if l := t.Finding.Forsaken; l.Far.IsValid() {
			if links = slices.DeleteFunc(links, func(o forsakenLink) bool { return o.Far == l.Far }); l.At != 0 {
				links = append(links, l)
			}
		}
		t.Finding.Forsaken = forsakenLink{}
	}
	s.Gauges.Forsaken = append([]forsakenLink(nil), links[max(0, len(links)-mostDark):]...)
}
