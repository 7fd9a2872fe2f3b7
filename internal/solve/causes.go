package solve

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// Besides a fault before it, a router loses replies to its limits, and to other faults: on its way back, or over by now.

// strayShare is the chance that a fifth or more of the probes for a last router expire elsewhere, as behind a per-packet balancer.
// They are lost at any pace, and nothing else tells its link from its lossy targets.
const strayShare = 0.02

// excuse works out how likely other causes are to hurt a router's replies.
func (v *view) excuse(h *hearing) {
	rate := max(h.all.rate(), v.base)
	h.trouble, h.p = steadyTrouble, max(v.least, min(rate-v.base, 2*v.p-v.least, 0.99))
	if v.p > 0.9 && h.all.K == h.all.N {
		h.p = 1 // A recording's panel holds a few probes from before the onset.
	}
	if v.Symptom == loss && rate < 0.98 {
		limit := limitTrouble
		if p := v.paceOf(h.router); p != nil && (p.From != 0 || len(p.Overrun) > 0) || v.Limits[h.router] > 0 {
			h.trouble, limit = limitTrouble, 0.5 // It has been short of replies before.
		}
		// A limit loses far fewer at the lower pace, if any.
		h.trouble += limit * math.Exp(-max(0, h.eased.versus(rate, v.over(max(0, 1-(1-rate)/0.7)+rate/8))))
		if p := v.paceOf(h.router); p != nil && p.Rationed && rate > heavy {
			h.trouble = max(h.trouble, 0.5) // Its ration sets the pace, so a lower order shows nothing.
		}
	}
	// A fault on its way back would hurt twice the replies that cross ours and then come back by way of it.
	doubled := h.through.versus(1-(1-rate)*(1-v.p), max(rate, v.over(v.p)))
	if v.Symptom == delay {
		// Late is late however often, so the size must tell. Only some of those replies may really take its way.
		doubled = max(-v.Witness, h.further.versus(0.25, 0.02))
	}
	chance := v.otherFaults(h.router)*math.Exp(min(doubled, v.Witness)) + h.trouble*occam(h.all.K, rate)*oneIf(rate < 0.98) // atAnyRate allows for trouble that takes all.
	if v.Live && !v.bursts {
		chance += stopped*math.Exp(-max(0, h.late.versus(rate, v.base))) + limitTrouble*math.Exp(min(v.Sure, v.inBursts(h)))
	}
	if h.last && v.Symptom == loss && rate > 0.18 && rate < 0.7 {
		chance += strayShare
	}
	h.otherCause = math.Log(min(1, chance))
	h.excused = h.otherCause
	for _, y := range h.ways {
		h.excused += either(math.Log(1-twice)+y.all.chance(v.over(h.p)), math.Log(twice)+y.all.chance(v.over(1-(1-h.p)*(1-v.p))))
	}
}

// inBursts is the evidence that a router loses its replies in a few seconds, as when traces take its ration, against evenly.
func (v *view) inBursts(h *hearing) (evidence float64) {
	const hot = 0.1
	if v.Symptom != loss || h.all.K < 4 {
		return math.Inf(-1)
	}
	var seconds []count
	for _, a := range h.arms {
		for _, s := range a.Slots {
			if i := int((s.At - v.since()) / int64(time.Second/slotLength)); v.wasActive(s.At) && i < 1000 {
				seconds = append(seconds, make([]count, max(0, i+1-len(seconds)))...)
				seconds[i].add(s.Both, 1)
			}
		}
	}
	rate := max(h.all.rate(), v.base)
	for _, c := range seconds {
		evidence += either(math.Log(1-hot)+c.versus(v.base, rate), math.Log(hot/2)+either(c.versus(4*rate, rate), c.versus(12*rate, rate)))
	}
	return evidence
}

type faultyRouter struct {
	symptom
	kin netip.Addr
}

func (c *court) noteFaulty(t *trial) {
	if c.faultsOut == nil {
		c.faultsOut = map[faultyRouter][][]verdict.Link{}
	}
	for _, l := range t.Finding.Links {
		key := faultyRouter{t.Symptom, c.router(l.Near).Kin}
		c.faultsOut[key] = append(c.faultsOut[key], t.Finding.Links)
	}
}

// otherFaults is the chance that another fault lies on the link by which a router's replies leave, going by those that are known.
func (v *view) otherFaults(id netip.Addr) float64 {
	other := func(links []verdict.Link) bool {
		return !slices.ContainsFunc(links, func(l verdict.Link) bool {
			return slices.ContainsFunc(v.Finding.Links, func(own verdict.Link) bool { return v.sameLink(l, own) })
		})
	}
	if p := v.paceOf(id); p != nil {
		if slices.ContainsFunc(v.faultsOut[faultyRouter{v.Symptom, v.router(id).Kin}], other) {
			p.Beside = v.now
		}
		if p.Beside != 0 && v.now.Sub(p.Beside) < v.Window {
			return 1
		}
	}
	// Few ways back are traced, so as many faults again go unnamed, and most links that a map lists are too idle to matter.
	others := max(len(v.faults)-int(oneIf(slices.ContainsFunc(v.faults, v.is))), v.listed-int(oneIf(v.Finding.placed())))
	return unknownFault + 4*float64(others)/float64(200+v.gauges.size())
}
