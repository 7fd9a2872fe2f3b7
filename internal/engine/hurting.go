package engine

import (
	"math"
	"slices"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// Hurting returns the verdict without those links of its segment whose other traffic plainly does not lose as the fault's does.
// A name must allow for every way of reading the routers' addresses, but a list of traffic need not.
// The links that it gave before for this name stand while none plainly suffers, as when traffic has been steered away.
func (l Lookup) Hurting(v *verdict.Verdict, before ...verdict.Link) *verdict.Verdict {
	const fewestFlows, nats, mostLinks, usualLoss = 16, 5, 64, 0.02
	bothWays := slices.ContainsFunc(v.Links, func(l verdict.Link) bool {
		return slices.Contains(v.Links, verdict.Link{Near: l.Far, Far: l.Near, HiddenHops: l.HiddenHops})
	})
	if v.State != verdict.Named || v.Scope != verdict.ScopeSegment || v.Symptom != verdict.Loss || v.Only != 0 || len(v.Links) > mostLinks || bothWays {
		return v
	}
	findings := l.Ask(&shard.Question{Topic: shard.AboutParts, Links: v.Links, Since: v.Since})
	sum := func(across, avoiding uint64) (sum shard.Part) {
		for _, f := range findings {
			for links, part := range f.Parts {
				if links&across != 0 && links&avoiding == 0 {
					sum = sum.Plus(part)
				}
			}
		}
		return sum
	}
	hurt := func(p shard.Part) float64 {
		const much, little = 0.8, 0.3
		return p.Lost*math.Log(much/little) + (p.Sent-p.Lost)*math.Log((1-much*v.Loss)/(1-little*v.Loss))
	}
	worst, most := -1, float64(nats)
	for i := range v.Links {
		if evidence := hurt(sum(1<<i, 0)); evidence > most {
			worst, most = i, evidence
		}
	}
	hurting := *v
	if worst < 0 {
		if before != nil {
			hurting.Links = before
		}
		return &hurting
	}
	hurting.Links = nil
	for i, link := range v.Links {
		// A parallel link may be listed for a fault of its own, which is too new for these counts.
		parallel := link.Near == v.Links[worst].Near
		if rest := sum(1<<i, 1<<worst); parallel || rest.Flows < fewestFlows || hurt(rest) > -nats || rest.Lost > usualLoss*rest.Sent {
			hurting.Links = append(hurting.Links, link)
		}
	}
	return &hurting
}
