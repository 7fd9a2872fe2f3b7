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

// forsakenAt returns the router at which the panel's dead flows stop, if it may send nothing by the link that their paths have.
func (v *view) forsakenAt() netip.Addr {
	dead := v.typicalDead()
	if dead == nil {
		return netip.Addr{}
	}
	router, far := v.outletOf(dead)
	on, beside := v.parted(router, far)
	at := v.deserted(dead, on, beside)
	// A name that has stood is a likelier end for the flows than a second fault.
	if v.testing() || v.now.Sub(v.Finding.At) < v.Patience {
		at = max(at, v.movedAsTheyDied(router, far, on))
	}
	if i := slices.IndexFunc(v.gauges.Forsaken, func(l forsakenLink) bool { return l.Far == far }); i >= 0 {
		at = max(at, v.gauges.Forsaken[i].At)
	}
	if at == 0 {
		return netip.Addr{}
	}
	if reachedSince(far, on, at) {
		at, router = 0, netip.Addr{}
	}
	v.Finding.Forsaken = forsakenLink{far, at}
	return router
}

// typicalDead returns a flow that stops where most of the panel's dead flows do, and whose path goes on as theirs do, or nil.
func (v *view) typicalDead() *witness {
	traced := v.deadAndTraced()
	ends := map[[2]netip.Addr]int{}
	for _, w := range traced {
		router, far := v.outletOf(w)
		end := [2]netip.Addr{router, far}
		if ends[end]++; far.IsValid() && 2*ends[end] > len(traced) {
			return w
		}
	}
	return nil
}

// outletOf returns the router at which a dead flow stops, and the next address on its path.
func (v *view) outletOf(w *witness) (router, far netip.Addr) {
	ttl := v.stop(w)
	_, hop := w.after(ttl)
	return w.path[ttl].Kin, hop.Addr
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

// deserted returns when flows left a dead flow's link, if it has kept much less than the even share that a rehash would leave it.
func (v *view) deserted(dead *witness, on, beside []*witness) clock.Time {
	router, _ := v.outletOf(dead)
	var ways []netip.Addr
	var moves []clock.Time
	for _, w := range keep(beside, func(w *witness) bool { return w.Flow.Live && v.drawnOff(w, dead) }) {
		_, hop := w.after(w.meet(router))
		ways, moves = including(ways, hop.Addr), append(moves, w.Flow.Since)
	}
	if kept := len(keep(on, func(w *witness) bool { return w.Flow.Live })); 3*kept*(len(ways)+1) >= 2*(kept+len(moves)) {
		return 0
	}
	return dateOf(moves)
}

// drawnOff reports whether a flow was drawn across a place which it has since left, and which another still crosses.
func (v *view) drawnOff(w, other *witness) bool {
	return slices.ContainsFunc(w.Calls, func(i int) bool {
		if i >= len(v.Calls) || v.Calls[i].Purpose != forPanel {
			return i < len(v.Calls) && v.Calls[i].Purpose == forRevival
		}
		d := v.selector(v.Calls[i].Place)
		_, still := locate(&d, w.Flow)
		_, crosses := locate(&d, other.Flow)
		return w.Flow.Moved && crosses && !still
	})
}

// movedAsTheyDied returns when a router moved flows onto its other branches, if that was about when those on one link died.
func (v *view) movedAsTheyDied(router, far netip.Addr, on []*witness) clock.Time {
	died := max(v.Onset, lastAnswered(keep(on, (*witness).dead)))
	moves := map[seam.FlowID]clock.Time{}
	note := func(f *seam.Flow) {
		// An agent takes some seconds to notice a move.
		if lag := f.Since.Sub(died); f.Moved && lag > -2*v.Patience && lag < 3*v.Patience && v.turnsOff(f, router, far) {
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
