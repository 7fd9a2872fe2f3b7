package solve

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A fault on a way back, or at an end, falls alike on two flows between the same ends,
// whichever way out each takes. So if only the flows across the suspect suffer, it is the way out.

// A match is a pair of which one flow crosses the suspect and the other does not.
type match struct{ treated, control *witness }

// parts reports whether the control shows another way where the treated flow meets the suspect. A hole shows nothing.
func (m match) parts() bool {
	a, b := m.treated, m.control
	for ttl := a.at.from; ttl <= a.at.to; ttl++ {
		if ttl >= len(b.path)-1 {
			return len(a.path) != len(b.path)
		}
		switch mine, theirs := &a.path[ttl], &b.path[ttl]; {
		case ttl == 0 || theirs.hole():
		case mine.hole():
			return ttl <= len(a.Flow.Hops) && a.Flow.Hops[ttl-1].Unheard
		case mine.Kin != theirs.Kin, ttl == a.at.to && mine.addr != theirs.addr && mine.Answers != seam.ByLinkOut:
			return true
		}
	}
	return false
}

// pairUp pairs the blindly drawn flows that share a site and a target, or failing that a last router.
func (v *view) pairUp() {
	type ends struct {
		site string
		far  netip.Addr
	}
	for back := 1; back <= 2; back++ {
		of := func(w *witness) ends { return ends{w.Flow.Site, w.path[len(w.path)-back].ID} }
		free := func(w *witness) bool { return w.Fair && !w.Paired && !w.Flow.Peer && of(w).far.IsValid() }
		controls := map[ends][]*witness{}
		for _, w := range keep(v.others, free) {
			controls[of(w)] = append(controls[of(w)], w)
		}
		for _, w := range keep(v.panel, free) {
			waiting := controls[of(w)]
			if i := slices.IndexFunc(waiting, func(c *witness) bool { return match{w, c}.parts() }); i >= 0 {
				v.pair(w.member, waiting[i].member)
				controls[of(w)] = slices.Delete(waiting, i, i+1)
			}
		}
	}
}

// pairs returns the matches whose treated flow is among the given ones, or any if those are nil.
func (v *view) pairs(among map[*witness]bool) []match {
	var matches []match
	for _, p := range v.Couples {
		a, b := v.byID[p.A], v.byID[p.B]
		if a == nil || b == nil || a.crosses == b.crosses {
			continue
		}
		if b.crosses {
			a, b = b, a
		}
		// A younger flow may have had the delay from its first probe.
		if v.Symptom == delay && b.Flow.Since > max(a.Flow.Since.Add(v.Patience), v.Onset.Add(-time.Minute)) {
			continue
		}
		if m := (match{a, b}); !m.parts() {
			v.trace(b, min(a.at.to, len(b.Flow.Hops)))
		} else if among == nil || among[a] {
			matches = append(matches, m)
		}
	}
	return matches
}

// mute reports whether a pair shows nothing of the fault.
func (v *view) mute(m match) bool {
	return m.treated.N == 0 || m.control.N == 0 || v.otherwiseHurt(m.treated) || v.otherwiseHurt(m.control)
}

// otherwiseHurt reports whether a flow loses far more than the fault can do. It has another cause, such as a limit.
func (v *view) otherwiseHurt(w *witness) bool { return w.K >= 4 && w.rate() >= 4*v.over(v.p) }

// maxSpares is how many more flows one pair may get.
const maxSpares = 3

// spares adds flows between the same ends to pairs, if those are few: one odd flow in five proves more than one in two.
// A pair gets more controls if there are any, and else more flows that cross. They are listed by its treated flow.
func (v *view) spares() map[*witness][]*witness {
	pairs := v.pairs(nil)
	if len(pairs) > v.Pairs/2 {
		return nil
	}
	spares := map[*witness][]*witness{}
	for _, w := range keep(slices.Concat(v.others, v.panel), func(w *witness) bool { return w.Fair && !w.Paired && !w.Flow.Peer }) {
		var best *witness
		for _, m := range pairs {
			t, had := m.treated, spares[m.treated]
			switch {
			case !t.sharesEnds(w), len(had) >= maxSpares, len(had) > 0 && had[0].crosses != w.crosses, !w.crosses && !(match{t, w}).parts():
			case best == nil || len(had) < len(spares[best]):
				best = t
			}
		}
		if best != nil {
			spares[best] = append(spares[best], w)
		}
	}
	return spares
}

// sharesEnds reports whether two flows go from one site to one target, or to one last router.
func (w *witness) sharesEnds(o *witness) bool {
	last, other := &w.path[len(w.path)-2], &o.path[len(o.path)-2]
	return w.Flow.Site == o.Flow.Site && (w.Flow.Tuple.Dst == o.Flow.Tuple.Dst || !last.hole() && last.ID == other.ID)
}

// compare weighs a pair with its spares.
func (v *view) compare(m match, spares []*witness) float64 {
	odd, rest, sign := m.treated, []count{m.control.count}, 1.0
	if len(spares) > 0 && spares[0].crosses {
		odd, rest, sign = m.control, []count{m.treated.count}, -1
	}
	for _, w := range spares {
		if 2*w.N >= min(m.treated.N, m.control.N) {
			rest = append(rest, w.count)
		}
	}
	return v.contrast(v.cell, sign, odd.count, rest...)
}

// tellingPairs puts first the pairs of which either flow seems to suffer. Which of the two does must play no part.
func (v *view) tellingPairs() []match {
	pairs := v.pairs(nil)
	if !isEven(v.cell) && v.gain >= v.Witness {
		grade := func(m match) int { return max(v.grade(m.treated), v.grade(m.control)) }
		slices.SortStableFunc(pairs, func(a, b match) int { return grade(b) - grade(a) })
	}
	return pairs
}

// meeting returns the TTLs of a router past the suspect that both flows meet, by one address if there is such a one.
func (m match) meeting() (treated, control int, ok bool) {
	a, b := m.treated, m.control
	for i, j := len(a.Flow.Hops), len(b.Flow.Hops); i >= a.at.to && j > 0; i, j = i-1, j-1 {
		if !a.path[i].hole() && a.path[i].addr == b.path[j].addr {
			return i, j, true
		}
		if !ok && !a.path[i].hole() && a.path[i].ID == b.path[j].ID {
			treated, control, ok = i, j, true
		}
	}
	return treated, control, ok
}

func (w *witness) hopAt(ttl int) (sum count) {
	for _, h := range w.hops {
		if h.ttl == ttl {
			sum.add(h.count, 1)
		}
	}
	return sum
}

// A bearing is the evidence that probes suffer on their way out.
type bearing struct {
	// siblings compares pairs end to end. Routers that hash a flow and its reply alike can fool it.
	// They fool neither oneWay, which counts at the far agent, nor hops, which compares the pairs' hop replies.
	siblings, oneWay, hops float64
	// twins is the part of siblings that compares the hop replies of suffering and spared flows.
	twins float64
	// controls is the evidence that the pairs' other flows suffer too.
	controls float64
	// without is the least that is left of all this without the flows that one rival, blocker, could explain.
	without float64
	blocker *rival
}

func (b bearing) outward() float64 { return b.siblings + b.oneWay + max(0, b.hops) }

func (b bearing) second() float64 { return b.oneWay + b.hops }

// A unit is one pair's part in a bearing, or that of one flow with one-way counts.
type unit struct {
	match
	evidence float64
}

// direction weighs the way out of the flows across a claim.
func (v *view) direction(claim *claim, all, open []*rival) bearing {
	var b bearing
	var units []unit
	among, asked := map[*witness]bool{}, map[[2]netip.Addr]bool{}
	for _, c := range claim.ends {
		if among[c.witness] = true; c.oneWay {
			b.oneWay, units = b.oneWay+c.gain[v.cell], append(units, unit{match{treated: c.witness}, c.gain[v.cell]})
		}
	}
	b.oneWay += v.bySize()
	spares := v.spares()
	for _, m := range v.pairs(among) {
		if claim.Scope == verdict.ScopeRouter && v.surelyOn(open[0], m.control) || claim.holdsAll(m.control) {
			continue
		}
		if b.controls += m.control.gain[v.cell]; v.mute(m) {
			continue
		}
		u := unit{m, v.compare(m, spares[m.treated])}
		b.siblings += u.evidence
		if i, j, ok := m.meeting(); ok {
			// Replies from two addresses may take two ways back, and then one agent's pairs are one draw.
			asker := [2]netip.Addr{m.treated.path[0].addr, m.treated.path[i].addr}
			if m.treated.path[i].addr == m.control.path[j].addr || !asked[asker] {
				e := v.contrast(v.cell, 1, m.treated.hopAt(i), m.control.hopAt(j))
				asked[asker], b.hops, u.evidence = true, b.hops+e, u.evidence+e
			}
		}
		units = append(units, u)
	}
	if !isEven(v.cell) {
		// Linux may hash an error as the probe that it quotes, so this needs a second witness as siblings do.
		b.twins = max(0, v.twins(among))
		b.siblings += b.twins
	}
	if b.without = b.outward(); b.without >= v.Witness {
		v.findBlocker(&b, units, claim.along, all, open)
	}
	return b
}

// findBlocker looks for the rival that could explain most of a bearing, as a second fault.
func (v *view) findBlocker(b *bearing, units []unit, along bounds, all, open []*rival) {
	for _, r := range all {
		claimed := func(c crossing) bool { return c.witness == along.witness && c.ttl > along.from && c.ttl <= along.to }
		if r.cleared >= v.Sure || slices.Contains(open, r) || r.isWhole() && !r.isEnd() && slices.ContainsFunc(r.on, claimed) {
			continue
		}
		left := b.outward()
		for _, u := range units {
			if may, _ := v.crosses(r, u.treated); may && (u.control == nil || !v.surelyOn(r, u.control)) {
				left -= u.evidence
			}
		}
		if left < v.Outward {
			v.weigh(r)
		}
		hops := max(0, open[0].hops-r.hops)
		if r.outdone >= v.Witness && (r.Kind == router || r.Kind >= exit && r.Kind <= void) && !slices.ContainsFunc(r.on, claimed) {
			hops = min(hops, v.Bracket) // A router, silent or not, may hurt the other flows on their way back, and their hop replies too.
		}
		if left += max(0, r.cleared) + hops; left < b.without {
			b.without, b.blocker = left, r
		}
	}
}

// holdsAll reports whether a flow shows every address of the claim, and so is no control for it.
func (c *claim) holdsAll(w *witness) bool {
	for _, n := range c.along.path[c.along.from : c.along.to+1] {
		if !n.hole() && !slices.ContainsFunc(w.path, func(o node) bool { return o.addr == n.addr }) {
			return false
		}
	}
	return c.along.steps() == c.along.to-c.along.from
}

func (v *view) surelyOn(r *rival, w *witness) bool {
	_, sure := v.crosses(r, w)
	return sure
}

// ends returns the flow's site and the area of its target.
func (w *witness) ends() [2]place {
	area := w.area()
	if !area.Near.IsValid() {
		area = place{Kind: target, Far: w.Flow.Tuple.Dst}
	}
	return [2]place{{Kind: site, Site: w.Flow.Site}, area}
}

// mayBeOnWayOut reports whether a place on the way out still explains the harm. That some of its flows are spared does not clear it,
// and siblings that suffer alike do not if they may cross it too, or if the replies of its own routers point to it.
func (v *view) mayBeOnWayOut(open []*rival) bool {
	pairs := v.pairs(nil)
	return slices.ContainsFunc(open, func(r *rival) bool {
		// The claim's last router speaks only for the claim, and yields to the rival's own routers.
		unrefuted := v.harmAround(r, pairs) < v.Witness && (min(v.far, r.hops) > -v.Bracket || r.hops >= v.Witness)
		return !r.isEnd() && (unrefuted || isEven(r.cell) && max(r.beside, r.hops) >= v.Witness)
	})
}

// harmAround is the evidence that the siblings suffer which surely go round a rival.
func (v *view) harmAround(r *rival, pairs []match) (harm float64) {
	for _, m := range pairs {
		if may, _ := v.crosses(r, m.control); !may {
			harm += m.control.gain[v.cell]
		}
	}
	return harm
}

// inside returns flows that suffer though their own agent and target are well, so that the fault lies between.
func (v *view) inside() []*witness {
	sufferers := spread(keep(v.panel, func(w *witness) bool { return w.gain[v.cell] > 2 }), len(v.panel))
	for _, w := range sufferers[:min(3, len(sufferers))] {
		v.Open = including(including(v.Open, agentOf(w.Flow)), place{Kind: target, Far: w.Flow.Tuple.Dst})
	}
	gainOf := map[netip.Addr]float64{}
	for _, w := range slices.Concat(v.panel, v.others) {
		if even := w.gain[v.cell%len(rates)]; even < 0 && !w.oneWay {
			gainOf[w.Flow.Tuple.Src] += even
			gainOf[w.Flow.Tuple.Dst] += even
		} else if !w.oneWay {
			// Where a host is sick, its flows that seem well are the few that were lucky.
			gainOf[w.Flow.Tuple.Src] += min(even, 0.3)
			gainOf[w.Flow.Tuple.Dst] += min(even, 0.3)
		}
	}
	var on []crossing
	for _, w := range sufferers {
		on = append(on, crossing{witness: w})
	}
	hops := map[netip.Addr]float64{}
	atEnds := v.only(func(c crossing, ttl int) bool { return ttl == 1 || ttl == len(c.Flow.Hops) })
	v.testify(on, atEnds, func(i int, evidence float64) { hops[v.heard[i].router] = evidence })
	return keep(sufferers, func(w *witness) bool {
		first, last := hops[w.path[1].ID], hops[w.path[len(w.path)-2].ID]
		return min(gainOf[w.Flow.Tuple.Src], first) <= -v.Witness*1.5 && (gainOf[w.Flow.Tuple.Dst] <= -v.Witness*1.5 || last >= v.Witness)
	})
}
