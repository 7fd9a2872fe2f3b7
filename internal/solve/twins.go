package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// A fault on one of several parallel links that traces cannot tell apart has no siblings that are seen to avoid it.
// But one router's replies to one agent take one way back. So a fault there would fall on them by their number,
// and not on the flows that suffer end to end. A flow that suffers and a spared one between the same hosts are twins.

const (
	// A trial compares up to mostTwins. It calls for twinTries new flows beside each one that suffers.
	mostTwins, twinTries = 12, 3
	// So many routers past the suspect are asked on both, ahead of their other flows.
	twinRouters, twinFavour = 3, 3
)

func (v *view) needsTwins() bool {
	return !isEven(v.cell) && v.gain >= v.Hurt && v.Live && !v.Suspect.isEnd() && !v.holding(v.now) && v.uses(ruleTwins)
}

// A litter is a flow that suffers, and its agent's other flows that may be spared. Those to its target come first, then the likeliest.
type litter struct {
	*witness
	others []*witness
}

func (v *view) litters() (litters []litter) {
	askable := func(w *witness) bool { return w.Flow.Live && !w.Flow.Echo }
	// Those that have had their siblings called for keep their turn.
	for _, twinned := range [...]bool{true, false} {
		for _, w := range v.panel {
			if w.Twinned == twinned && askable(w) && v.grade(w) == 3 && w.rate() < 4*v.over(v.p) && len(litters) < mostTwins {
				litters = append(litters, litter{witness: w})
			}
		}
	}
	for _, ws := range [...][]*witness{v.panel, v.others} {
		for _, o := range ws {
			for i := range litters {
				if l := &litters[i]; o.Flow.Agent == l.Flow.Agent && askable(o) && v.grade(o) < 2 {
					l.others = append(l.others, o)
				}
			}
		}
	}
	for _, l := range litters {
		rank := func(o *witness) int { return v.grade(o) + 2*int(oneIf(o.Flow.Tuple.Dst != l.Flow.Tuple.Dst)) }
		slices.SortStableFunc(l.others, func(a, b *witness) int { return rank(a) - rank(b) })
	}
	return litters
}

// askTwins finds a twin for each flow that suffers, and asks the last routers that both meet past the suspect.
func (v *view) askTwins(q *questions, want prescription) {
	var unsure []*witness
	for _, l := range v.litters() {
		if len(l.others) == 0 || l.others[0].Flow.Tuple.Dst != l.Flow.Tuple.Dst {
			v.callTwins(l.witness)
		}
		q.ask(l.witness, len(l.Flow.Hops))
		for _, o := range l.others {
			asked := 0
			for ttl := len(l.Flow.Hops); ttl >= l.at.to && asked < twinRouters; ttl-- {
				if at := slices.IndexFunc(o.path, func(n *node) bool { return n.addr == l.path[ttl].addr }); at > 0 && !l.path[ttl].hole() {
					q.ask(l.witness, ttl)
					q.ask(o, at)
					q.favour[armKey{l.member, ttl}], q.favour[armKey{o.member, at}] = twinFavour, twinFavour
					asked++
				}
			}
			if asked > 0 {
				if v.grade(o) > 0 {
					unsure = append(unsure, o)
				}
				break
			}
		}
	}
	want.share(unsure, mostTwins, float64(len(unsure))*flowRate/2*v.plenty())
}

func (v *view) callTwins(w *witness) {
	called := keep(v.panel, func(o *witness) bool { return o.Twinned })
	if w.Twinned || w.Flow.Peer || len(called) >= 2*mostTwins || !v.mayTraceMany() {
		return
	}
	tag := slices.IndexFunc(v.Calls, func(c call) bool { return c.Purpose == forTwins })
	if tag < 0 {
		tag, v.Calls = len(v.Calls), append(v.Calls, call{Purpose: forTwins})
	}
	w.Twinned, v.order.Siblings = true, append(v.order.Siblings, seam.Siblings{Tag: uint32(tag), Flow: w.Flow.ID, Count: twinTries})
}

// twins is the evidence that the replies of routers past the suspect are lost on the flows that suffer end to end, and not on the rest.
func (v *view) twins(among map[*witness]bool) (evidence float64) {
	var ways errorWays
	add := func(w *witness, opens bool) {
		for _, h := range w.hops {
			agent, router := w.Flow.Tuple.Src, w.path[h.ttl].addr
			limited := h.rate() > 4*v.over(v.p) && h.K > 2
			if !limited && (opens && h.ttl >= w.at.to || !opens && ways.byEnds[[2]netip.Addr{agent, router}] != nil) {
				v.expose(ways.between(agent, router), h.count, w.suffers[v.cell])
			}
		}
	}
	for _, w := range v.panel {
		if among[w] {
			add(w, true)
		}
	}
	for _, w := range v.others {
		add(w, false)
	}
	return ways.outward()
}
