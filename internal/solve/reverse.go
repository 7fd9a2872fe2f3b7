package solve

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// Harm is put on a way back only once every place on the way out has evidence against it, and its hosts are seen to be well.

// speaksForWayOut reports whether any test with a fixed way back points to the panel's way out.
func (v *view) speaksForWayOut() bool {
	return max(v.split(v.panel).out, v.clearedWaysBack(), v.bearing.twins, v.bearing.datagrams) >= v.Bracket
}

// onlyRepliesSuffer reports whether probes have shown the panel's harm to lie on its way back.
// A place that hurts all of its own flows may be a fault that the other flows' replies cross.
func (v *view) onlyRepliesSuffer(open []*rival) bool {
	if !v.Live || v.Leaning || v.speaksForWayOut() {
		return false
	}
	whole := func(r *rival) bool { return r.fit >= v.Hurt && r.cleared < v.Witness && unevenBy(r.on) <= -v.Witness }
	return v.split(v.panel).onlyBack(v.Params) || !isEven(v.cell) && !slices.ContainsFunc(open, whole) && v.clearedWaysOut() >= v.Outward
}

// clearedWaysOut is the evidence that the flows which suffer get well to their last routers. This is the fixed way back turned round:
// a hop probe keeps its flow's way out, and its reply takes another way back, which misses a bad branch about half of the time.
func (v *view) clearedWaysOut() (evidence float64) {
	// A flow may have left its traced path, or suffer past its last router.
	const surest = 0.95
	// One router's replies to one agent are one draw of a way back.
	type draw struct{ hurt, onWayOut float64 }
	var draws []draw
	var ends [][2]netip.Addr
	index := map[[2]netip.Addr]int32{}
	for _, w := range v.panel {
		last := len(w.Flow.Hops)
		if !w.Flow.Reached || w.hopAt(last).N == 0 || v.grade(w) < 3 || v.otherwiseHurt(w) || !v.uses(ruleInverse) {
			continue
		}
		i, hurt := number(&ends, index, [2]netip.Addr{w.Flow.Tuple.Src, w.path[last].addr}), w.hopAt(last).versus(v.over(v.least), v.base)
		draws = append(draws, make([]draw, len(ends)-len(draws))...)
		draws[i] = draw{draws[i].hurt + hurt, draws[i].onWayOut + mixed(min(surest, w.suffers[v.cell]), hurt)}
	}
	for _, d := range draws {
		evidence += min(hopWeight, mixed(0.5, d.hurt)-d.onWayOut)
	}
	return evidence
}

// mayBeOnWayOut reports whether a place on the way out still explains the harm. That some of its flows are spared does not clear it,
// and siblings that suffer alike do not if they may cross it too, or if the replies of its own routers point to it.
func (v *view) mayBeOnWayOut(open []*rival) bool {
	if out := v.speaksForWayOut(); out || v.onlyRepliesSuffer(open) {
		return out
	}
	pairs := v.pairs(nil)
	return slices.ContainsFunc(open, func(r *rival) bool {
		// The claim's last router speaks only for the claim, and yields to the rival's own routers.
		unrefuted := v.harmAround(r, pairs) < v.Witness && (min(v.far, r.hops) > -v.Bracket || r.hops >= v.Witness)
		return !r.isEnd() && (unrefuted || isEven(r.cell) && max(r.beside, r.hops) >= v.Witness)
	})
}

// harmAround is the evidence that the siblings and borrowed flows suffer which surely go round a rival.
func (v *view) harmAround(r *rival, pairs []match) (harm float64) {
	for _, m := range pairs {
		if may, _ := v.crosses(r, m.control); !may {
			harm += m.control.gain[v.cell]
		}
	}
	for _, l := range v.loans(func(w *witness) bool { return v.surelyOn(r, w) }) {
		if at := slices.IndexFunc(r.on, func(c crossing) bool { return c.witness == l.owner }); at >= 0 && v.goesRound(l, r.on[at].within) {
			harm += v.flow(l.count, false).gain[v.cell]
		}
	}
	return harm
}

// inside returns flows that suffer though their own agent and target are well, so that the fault lies between.
func (v *view) inside() []*witness {
	if v.listen(); len(v.heard) == 0 {
		return nil // Senders that take no plans have given nothing to clear a way out with.
	}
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

// mayBeRehash reports whether a delay may be replies that were moved onto a longer way, which no trace shows.
// Others then move off it and get quicker, or some flow by the same way out was as slow well before.
func (v *view) mayBeRehash(sufferers []*witness) bool {
	if v.Symptom != delay || !v.uses(ruleRehash) {
		return false
	}
	alike := func(d time.Duration) bool { return (d - v.Excess).Abs() < v.Excess/8 }
	timed := keep(slices.Concat(v.panel, v.others), func(w *witness) bool { return len(w.Usual) > 0 && w.Usual[0] > 0 })
	signs := keep(timed, func(o *witness) bool {
		return alike(-o.arm(0).Late) || o.Flow.Since <= v.Onset.Add(-4*v.Patience) && slices.ContainsFunc(sufferers, func(w *witness) bool {
			return len(w.Usual) > 0 && alike(o.Usual[0]-w.Usual[0]) && w.Flow.Tuple.Dst == o.Flow.Tuple.Dst && slices.EqualFunc(w.path[1:len(w.path)-1], o.path[1:len(o.path)-1], sameNode)
		})
	})
	return len(signs) > 1
}

// misdatedBy is how far an echo's onset may be from its fault's. Each is read from a few flows' steady probes.
const misdatedBy = 45 * time.Second

// mayHurtReplies reports whether a harm may be the replies that cross a named fault, though their onsets are not seen to meet.
func (p *problem) mayHurtReplies(h *harm) bool {
	if !p.InNetwork || !p.open() || p.Symptom != h.Symptom || !within(h.Symptom, h.Rate, h.Excess, p.Rate, p.Excess) {
		return false
	}
	// An older verdict may have taken in a new fault.
	near := func(at clock.Time) bool { return at.Sub(h.Began.At).Abs() <= misdatedBy }
	return h.Rerouted || near(p.Began.At) || slices.ContainsFunc(p.found, func(t *trial) bool { return near(t.Finding.At) })
}

// losesOut reports whether far agents or listeners miss the probes of some of the panel's flows, however few.
func (v *view) losesOut() bool {
	oneWay := total(keep(v.panel, func(w *witness) bool { return w.oneWay }))
	_, gain := oneWay.best()
	return !v.Suspect.isEnd() && max(0, gain)+max(0, v.split(v.panel).out) >= v.Bracket
}

// awaitWayOut holds a way back's name down while probes are lost on their way out at a router that its flows pass.
// Their replies may leave that router by the same link, whose few flows take long to convict it.
func (s *Solver) awaitWayOut(p *problem, h *harm) {
	var passed addrBits
	for _, f := range h.Sufferers {
		passed.addFlow(f)
	}
	for _, t := range s.Trials {
		if !t.LosesOut || !t.testing() || t.Symptom != p.Symptom {
			continue
		}
		router := s.atlas.everyKin(cmp.Or(t.Suspect.Far, t.Suspect.Near))
		passes := func(f *seam.Flow) bool {
			return slices.ContainsFunc(f.Hops, func(hop seam.Hop) bool { return hop.Addr.IsValid() && slices.Contains(router, hop.Addr) })
		}
		if slices.ContainsFunc(router, passed.has) && slices.ContainsFunc(h.Sufferers, passes) {
			p.Forward = s.Now.Add(s.params.Window)
		}
	}
}
