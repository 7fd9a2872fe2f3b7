package score

import (
	"fmt"
	"slices"

	"hopscope/internal/lab/scenario"
)

// judgeNetworks makes false blame of each verdict whose asns hold no network of anything that it could be about.
// Named verdicts that are false anyway are left as they are.
func (t *tracker) judgeNetworks(claims []Claim) []Claim {
	for _, tr := range t.tracks {
		i := slices.IndexFunc(tr.versions, t.blamesOtherNetworks)
		if i < 0 {
			continue
		}
		v := &tr.versions[i]
		at := slices.IndexFunc(claims, func(c Claim) bool { return c.Verdict.ID == v.ID && c.Verdict.Claim() == v.Claim() })
		if at < 0 {
			at, claims = len(claims), append(claims, Claim{Verdict: *v.Verdict, AtS: v.read.from, Names: fmt.Sprint("the networks ", v.ASNs)})
		}
		if c := &claims[at]; c.Outcome != FalseBlame {
			c.Outcome, c.Why = FalseBlame, fmt.Sprintf("no fault lies in %v; %s", v.ASNs, t.whyFalse(c, v.read.from))
		}
	}
	return claims
}

func (t *tracker) blamesOtherNetworks(v version) bool {
	if !v.open() || len(v.ASNs) == 0 {
		return false
	}
	return !slices.ContainsFunc(t.episodes, func(ep *episode) bool {
		if !slices.Contains(v.about, ep) && (v.tie == byName || !ep.mayCause(v.Symptom, v.read)) {
			return false
		}
		return t.liesIn(ep, v.ASNs)
	})
}

// liesIn reports whether an episode is in one of some networks. A router with no AS number may be anyone's.
func (j *Judge) liesIn(ep *episode, asns []uint32) bool {
	return slices.ContainsFunc(j.routersOf(ep.Event), func(r int) bool {
		asn := j.view.Scenario.Routers[r].ASN
		return asn == 0 || slices.Contains(asns, asn)
	})
}

// routersOf returns the routers that an event lies at or between.
func (j *Judge) routersOf(e *scenario.Event) []int {
	switch {
	case e.Link != "":
		near, far := j.view.Ends(j.view.Affected(e)[0])
		return []int{near, far}
	case e.Router != "":
		return []int{j.view.Router(e.Router)}
	case e.Agent.IsValid():
		return []int{j.hosts.routers[e.Agent]}
	}
	return []int{j.view.Router(j.hosts.prefixes[e.Prefix].Router)}
}
