package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// A claim ends where the next link is removed. The rivals' scores may remove one on the map's word, or on lost replies, and both can mislead.
// Flows that suffer or come back outrank those: a link stays open if it explains flows that the likeliest rival does not.

// unremoved returns the rivals that stay open beside the likeliest, whatever their scores.
func (v *view) unremoved(best *rival, all []*rival) (kept []*rival) {
	if best == nil || best.isEnd() {
		return nil
	}
	inlet := v.inletBefore(best, all)
	for _, r := range all {
		if v.uses(ruleLostReplies) {
			v.shareLostReplies(r, best)
		}
		fits := r != best && r.weighed && r.Kind < cable && r.outdone < v.Witness && r.byHops == 0
		if r == inlet || fits && r.cleared < v.Witness && v.uses(ruleHarmBeside) && (v.hurtsBeside(r, best) || v.mayNotFork(r, best)) {
			kept = append(kept, r)
		}
	}
	return kept
}

// shareLostReplies gives a rival before best, on the same flows, all that lost replies say for best. A reply that met best has met r first,
// so only the replies that come back from between the two can tell against r.
func (v *view) shareLostReplies(r, best *rival) {
	if !r.weighed || r.isEnd() || r.outdone >= v.Witness || r.byHops > 0 || r.cleared >= v.Sure || r.hops >= best.hops {
		return
	}
	v.shareOnwardReplies(r, best)
	// The link into silence carries replies first, too, if its router answers by the link out. Nothing shows which way that address faces.
	start, c := slices.Min(best.offsets), r.first()
	if slices.Max(r.offsets) >= start && (r.Kind != exit || r.offsets[0] != start+1 || c.path[c.ttl-1].Answers != seam.ByLinkOut) {
		return
	}
	var pooled count
	well := 0.0
	between := v.only(func(c crossing, ttl int) bool { return ttl >= c.ttl && ttl < c.anchor+start })
	v.testify(r.on, between, func(router int, evidence float64) {
		well += min(0, evidence)
		pooled.add(v.heard[router].all, oneIf(evidence != 0))
	})
	// Faults on most branches of a diamond hurt nearly all flows. Of many routers after it, some then answer mostly the spared ones.
	if pooled.versus(v.over(v.p/2), v.base) >= v.Margin {
		well = 0
	}
	r.hops = max(r.hops, best.hops+well)
}

// hurtsBeside reports whether the flows that come to r from some address, and avoid best, all suffer as the panel does.
func (v *view) hurtsBeside(r, best *rival) bool {
	var fars []int32
	for _, addr := range r.farAddrs() {
		fars = append(fars, v.chart.addrs.of(addr))
	}
	byNear := map[netip.Addr][]*witness{}
	for _, w := range v.others {
		if w.N == 0 {
			continue
		}
		ttl := slices.IndexFunc(w.path, func(n *node) bool { return slices.Contains(fars, n.number) })
		if ttl <= 0 || r.aliased && !slices.ContainsFunc(r.off, func(c crossing) bool { return c.witness == w }) {
			continue
		}
		if may, _ := v.crosses(best, w); !may {
			byNear[w.path[ttl-1].addr] = append(byNear[w.path[ttl-1].addr], w)
		}
	}
	for _, flows := range byNear {
		if sum := total(flows); sum[v.cell%len(rates)] >= v.Hurt && sum.evenness() > 0 {
			return true
		}
	}
	return false
}

func (r *rival) farAddrs() (fars []netip.Addr) {
	for _, c := range r.on {
		if far := c.path[c.ttl]; c.sure && !far.hole() {
			fars = including(fars, far.addr)
		}
	}
	return fars
}

// mayNotFork reports whether r is a link after best, and only seems to be several. Its far addresses all lead on to one,
// as those of a router that answers by its links out do. Lost replies do not remove it, since they may leave by that link.
func (v *view) mayNotFork(r, best *rival) bool {
	if r.Kind != fan || r.apart || r.offsets[0] <= best.offsets[0] {
		return false
	}
	fars, leadTo := r.farAddrs(), map[netip.Addr]int{}
	for _, far := range fars {
		if answers := v.router(far).Answers; answers == seam.ByLinkIn || answers == seam.ByOneAddress {
			continue
		}
		for _, next := range distinct(slices.Concat(v.after(far, 0), v.after(far, 1)), netip.Addr.Compare) {
			if leadTo[next]++; leadTo[next] > max(1, len(fars)/2) {
				return true
			}
		}
	}
	return false
}

// mayBeSeveral reports whether a few plain faults before and after a claim fit better than it does, or nearly as well if it spares some flows.
// Several faults often hurt a share of a link's flows. Only harm that follows no path is picked by a hash at that link.
func (v *view) mayBeSeveral(c *claim, all []*rival) bool {
	const mostFaults, faultCost = 3, 2
	if f := &v.Finding; f.TwoWay && slices.Equal(f.forward(), c.Links) {
		return false // These links are named already, and only their direction is in question.
	}
	outside := slices.DeleteFunc(slices.Clone(all), func(r *rival) bool {
		inside := func(x crossing) bool {
			return x.ttl-x.anchor > c.along.from-c.along.anchor && x.ttl-x.anchor <= c.along.to-c.along.anchor
		}
		return r.Kind >= fan || 10*len(r.on) > 9*len(v.panel) || slices.ContainsFunc(r.on, inside)
	})
	taken, fit := map[*witness]bool{}, 0.0
	for n := 1; n <= mostFaults; n++ {
		var next *rival
		most := float64(faultCost)
		for _, r := range outside {
			var sum gains
			for _, x := range r.on {
				if !taken[x.witness] {
					sum.add(&x.gain)
				}
			}
			if gain := sum.even(); gain > most {
				if v.weigh(r); r.cleared < v.Sure {
					next, most = r, gain
				}
			}
		}
		if next == nil {
			return false
		}
		for _, x := range next.on {
			taken[x.witness] = true
		}
		if fit += most - faultCost; n > 1 && fit > v.gain-v.Outward*oneIf(!isEven(v.cell)) {
			return true
		}
	}
	return false
}
