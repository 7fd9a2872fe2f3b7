package solve

import (
	"net/netip"
	"time"

	"hopscope/internal/model/seam"
)

// No trace shows the way that a reply takes, but the hops that it has travelled and its round trip hint at it.

// borrowWaysBack fills in the hops whose replies a flow has not seen itself. One address answers one site by one way, as a rule.
func (v *view) borrowWaysBack(ws []*witness) {
	if len(ws) == 0 {
		return
	}
	known := v.scratch.waysBack
	clear(known)
	var lacking addrBits
	for _, w := range ws {
		for i := range w.Flow.Hops {
			if hop := &w.Flow.Hops[i]; hop.Back == 0 {
				lacking.add(hop.Addr)
			}
		}
	}
	for _, from := range [...][]*witness{v.panel, ws} {
		for _, w := range from {
			for i := range w.Flow.Hops {
				if hop := &w.Flow.Hops[i]; hop.Back > 0 && hop.RTT > 0 && lacking.has(hop.Addr) {
					known[asking{w.Flow.Site, hop.Addr}] = hop
				}
			}
		}
	}
	for _, w := range ws {
		w.ownRoute = append(w.ownRoute[:0], w.Flow.Hops...)
		w.route = w.ownRoute
		for i := range w.route {
			hop := &w.route[i]
			if hop.Back != 0 {
				continue
			}
			if lent := known[asking{w.Flow.Site, hop.Addr}]; lent != nil {
				hop.Back, hop.RTT, hop.Tunnel = lent.Back, max(hop.RTT, lent.RTT), hop.Tunnel || lent.Tunnel
			}
		}
	}
}

// An asking is one site's questions to one address.
type asking struct {
	site string
	addr netip.Addr
}

// wayBack returns how many hops the replies from a TTL travel, if that is known.
func (w *witness) wayBack(ttl int) (hops int, ok bool) {
	if ttl > len(w.Flow.Hops) {
		return int(w.Flow.Back), w.Flow.Reached && w.Flow.Back > 0 && w.Flow.Usual > 0
	}
	hop := &w.route[ttl-1]
	// A gateway is next door, whether or not it was asked.
	return max(1, int(hop.Back)), ttl == 1 || hop.Back > 0 && hop.RTT > 0
}

// reach returns the last TTL on the flow's path that the replies of the hop at ttl seem to go on to before they turn back, and the last that they may.
// A router may answer from its next link's own address. A tunnel's routers send replies on too, and those take as long as the next hop's.
func (w *witness) reach(ttl int, s symptom, retraces bool) (likely, possible int) {
	likely = ttl
	for goesOn := true; ttl <= len(w.Flow.Hops); retraces = false {
		hop := &w.route[ttl-1]
		to, next := w.after(ttl)
		sameLink := netip.PrefixFrom(hop.Addr, hop.Addr.BitLen()-2).Contains(next.Addr) && w.path[ttl].Answers == seam.ByLinkOut
		flat := hop.RTT == 0 || next.RTT < hop.RTT+max(next.RTT/100, 300*time.Microsecond)+2*w.Flow.Jitter
		longer := mayBeLonger(hop, &next, retraces)
		if unknown := hop.Back == 0 || next.Back == 0; unknown && !retraces && !hop.Tunnel && !sameLink {
			// Other flows may tell, and until then this one must not outvote them.
			if goesOn && to > ttl+1 {
				likely = to - 1
			}
			return likely, w.furthest(ttl, to, flat)
		}
		if !hop.Tunnel && !sameLink && !longer && (s == loss || !flat) {
			// A silent router shows no way back of its own, but the next one that answers does.
			if retraces && int(next.Back)-int(hop.Back) == to-ttl {
				return likely, ttl
			}
			if goesOn && !retraces {
				likely = to - 1
			}
			return likely, to - 1
		}
		// Replies that are as long as they would be by either way may take either.
		if goesOn = goesOn && (hop.Tunnel || sameLink || !retraces || longer && int(hop.Back-next.Back) == to-ttl); goesOn {
			likely = to
		}
		ttl = to
	}
	return likely, ttl
}

// mayBeLonger reports whether a hop's way back may be longer than the next one's.
// A tunnel's router answers by a longer way than it forwards by, so a shorter way than that shows nothing.
func mayBeLonger(hop, next *seam.Hop, retraces bool) bool {
	return hop.Back > next.Back && next.Back > 0 || next.Tunnel && !retraces
}

// furthest returns the last TTL that replies of unknown length may go on to, given the next that answers and whether it takes no longer.
func (w *witness) furthest(ttl, next int, flat bool) int {
	switch {
	case w.Flow.Live:
		return min(len(w.path)-1, next+2)
	case next == ttl+1 && !flat:
		return ttl // No more will be known, and a reply that went on would take as long as the next hop's.
	}
	return min(len(w.path)-1, next)
}

// after returns the next TTL that answers, with its hop. The target counts as one.
func (w *witness) after(ttl int) (int, seam.Hop) {
	for ttl++; w.path[ttl].hole(); {
		ttl++
	}
	if ttl > len(w.Flow.Hops) {
		return ttl, seam.Hop{Back: w.Flow.Back, RTT: w.Flow.Usual}
	}
	return ttl, w.route[ttl-1]
}

// retraces reports whether the replies of the hop at ttl seem to come back by the router before it, if that can be told.
func (w *witness) retraces(ttl int) (retraces, known bool) {
	from := ttl - 1
	for w.path[from].hole() {
		from--
	}
	if from == 0 {
		return true, true
	}
	before, ok := w.wayBack(from)
	own, known := w.wayBack(ttl)
	return ok && known && own-before == ttl-from, ok && known
}
