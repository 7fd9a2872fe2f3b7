package gate

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// The link before a fault and the link after it suffer too, and more than most controls do. So a claim must beat each other step by itself.

// otherFault is the chance that an arm suffers by some third cause. It keeps any one arm from giving over 2.3 nats.
const otherFault = 0.1

// A rival is a step that the claim does not list, by its very addresses or, if joined, by the routers that may hold them.
type rival struct {
	near, far netip.Addr
	joined    bool
}

func rivalOf(s seam.Step, joined bool, g *seam.Globals) rival {
	if !joined || g == nil {
		return rival{s.Near, s.Far, joined}
	}
	return rival{cmp.Or(g.Routers[s.Near].Kin, s.Near), cmp.Or(g.Routers[s.Far].Kin, s.Far), true}
}

// rivalsOn returns the rivals that a flow crosses, with the TTL by which it has.
func (c *Claim) rivalsOn(f *flow, g *seam.Globals) map[rival]int {
	met := map[rival]int{}
	for _, l := range slices.Backward(f.legs) {
		isCable := !l.Far.IsValid() && l.Gap == 0 // A target's own cable is no link.
		if c.lists(l.Step) || isCable {
			continue
		}
		met[rivalOf(l.Step, false, g)] = l.farTTL()
		if l.Far.IsValid() {
			met[rivalOf(l.Step, true, g)] = l.farTTL()
		}
	}
	return met
}

// A witness is a flow with its arms' evidence. It has crossed the claim by the TTL own, unless that is 0.
type witness struct {
	own      int
	rivals   map[rival]int
	evidence []float64
}

// lead returns the evidence for a fault at a place in the claim, against one at the likeliest rival.
func (c *Claim) lead(flows []*flow, at place, h fault, g *seam.Globals) float64 {
	witnesses, rivals := make([]witness, len(flows)), map[rival]bool{}
	for i, f := range flows {
		w := witness{own: at.meets(f), rivals: c.rivalsOn(f, g)}
		for _, a := range f.arms {
			w.evidence = append(w.evidence, h.evidence(a.count, otherFault))
		}
		for r := range w.rivals {
			rivals[r] = rivals[r] || w.own > 0
		}
		witnesses[i] = w
	}
	least := math.Inf(1)
	for r, shared := range rivals {
		if shared {
			least = min(least, leadOver(r, witnesses))
		}
	}
	return least
}

// leadOver adds the harm to arms that meet only the claim, and the health of those that meet only the rival.
// If the latter suffer, that is not held against the claim: they may take its link under another address, or meet a second fault.
func leadOver(r rival, witnesses []witness) float64 {
	var hurt, well float64
	for _, w := range witnesses {
		met := w.rivals[r]
		for ttl, evidence := range w.evidence {
			switch own, other := reaches(ttl, w.own), reaches(ttl, met); {
			case own && !other:
				hurt += evidence
			case other && !own:
				well -= evidence
			}
		}
	}
	return hurt + max(0, well)
}

// reaches reports whether an arm's probes cross a step that ends at the TTL met, which is 0 if it is not on their flow.
func reaches(ttl, met int) bool { return met > 0 && (ttl == 0 || ttl >= met) }
