package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A finding is counted as it is made, but routes and weights change while it stands. What it has come to hurt
// is added only to the verdict that goes out: filing, and so probing, goes by the count that the finding began with.

// surveyEvery is how often the traffic across a named place, or to a named host, is counted again.
const surveyEvery = 10 * time.Second

// A toll is what an incident hurts beyond its findings' first count.
type toll struct {
	// Since is that of the spell that it is about.
	Since clock.Time
	// Across is the latest census of Holds that found any flow, and Asked is when one was last ordered.
	Holds  []place
	Across seam.Reach
	Asked  clock.Time
	// Site and BetweenSites are as in verdict.Evidence.
	Site         string
	BetweenSites bool
	// Replies holds the ends whose replies were seen to suffer, and that no census has.
	// Its Share is the most traffic that one echo was seen to hurt.
	Replies seam.Reach
	// Opposite is the traffic that crosses it the other way, if no flow to a prefix crosses it this way. It stands in until an echo is measured.
	Opposite float64
	// OnlyWayIn is set if all replies to that traffic cross it. An echo then shows only one suspect's part of them.
	OnlyWayIn bool
	// Fewest is how many sites the gauges show across it, until the first census is back.
	Fewest int
}

// share adds to the traffic that the findings first counted.
func (tl *toll) share(counted float64) float64 {
	return min(1, max(counted, tl.Across.Share, tl.Opposite*oneIf(tl.OnlyWayIn), cmp.Or(tl.Replies.Share, tl.Opposite)))
}

// tolled reports whether the incident has a place that a census can cover.
func (in *problem) tolled() bool { return in.InNetwork || in.atHost() }

// survey takes in the census that this cut has answered, and orders the next when it is due.
func (s *Solver) survey(in *problem) {
	defer in.noteNamedSize()
	in.noteLoss(s.Now)
	s.pairVersions(in)
	tl, found := &in.Toll, in.found
	if !in.tolled() || tl.Since != in.verdict().Since {
		*tl = toll{Since: in.verdict().Since}
	}
	if !in.tolled() || len(found) == 0 {
		return
	}
	var holds []place
	for _, t := range found {
		holds = append(holds, t.Finding.Holds...)
		if t.surveyed.Flows > 0 {
			tl.Across = t.surveyed
		}
	}
	if !slices.Equal(holds, tl.Holds) {
		// The findings' own census covers a new place.
		tl.Holds, tl.Across, tl.Asked = holds, seam.Reach{}, s.Now
	}
	if t := found[0]; s.Now.Sub(tl.Asked) >= surveyEvery && t.order.Census == nil {
		if t.Surveying, tl.Asked = true, s.Now; in.InNetwork {
			t.order.Census = s.atlas.through(holds)
		} else {
			t.order.CensusTo = in.Holds[0].Far
		}
	}
	if !in.InNetwork {
		// A host has one prefix, whatever the shards' parts in it add up to.
		*tl = toll{Since: tl.Since, Holds: holds, Asked: tl.Asked, Across: seam.Reach{Share: tl.Across.Share, Sites: tl.Across.Sites}}
		return
	}
	for _, w := range in.echoes {
		tl.Replies.Share = max(tl.Replies.Share, w.Reach.Share)
	}
	senders := s.senders(found, tl.Across)
	s.estimate(tl, in.Links, len(senders) > 0, found[0].Reach.Flows > 0)
	if len(senders) == 0 && found[0].Reach.Flows == 0 && tl.Site != "" {
		return // A new finding's panel may hold nothing but flows towards that site.
	}
	if found[0].Reach.Flows > 0 && len(in.echoes) > 0 {
		counted := in.shown().Evidence
		for _, w := range in.echoes {
			tl.hear(w, senders, counted)
		}
	}
	tl.Site, tl.BetweenSites = "", len(senders) == 0 && s.uplinkOf(in) == ""
	if len(senders) == 1 && tl.Fewest <= 1 && !s.joinsOthers(found[0], senders[0]) && !slices.ContainsFunc(tl.Replies.Sites, func(site string) bool { return site != senders[0] }) {
		tl.Site = senders[0]
	}
}

// hear notes the ends of an echo's flows that have not been counted. One or two may have lost a probe by chance.
func (tl *toll) hear(w *harm, senders []string, counted *verdict.Evidence) {
	const least = 3
	missed := slices.DeleteFunc(slices.Clone(w.Sufferers), func(f *seam.Flow) bool {
		return f.Peer || evidence.IsEgress(f.Agent) || counted == nil || slices.Contains(senders, f.Site) && (len(counted.Prefixes) < counted.PrefixCount || slices.Contains(counted.Prefixes, f.Prefix))
	})
	if len(missed) < least {
		return
	}
	for _, f := range missed {
		if tl.Replies.Sites = including(tl.Replies.Sites, f.Site); len(tl.Replies.Prefixes) < seam.MaxPrefixes {
			tl.Replies.Prefixes = including(tl.Replies.Prefixes, f.Prefix)
		}
	}
}

// joinsOthers reports whether a flow between two other sites' agents is seen to cross the finding.
func (s *Solver) joinsOthers(t *trial, site string) bool {
	others := map[netip.Addr]bool{}
	for _, m := range t.Members {
		if m.Flow.Site != site {
			others[m.Flow.Tuple.Src] = true
		}
	}
	return slices.ContainsFunc(t.Members, func(m *member) bool {
		return m.Flow.Site != site && others[m.Flow.Tuple.Dst] && s.acrossAny(m.Flow, t.Finding.Holds)
	})
}

func (s *Solver) acrossAny(f *seam.Flow, places []place) bool {
	return slices.ContainsFunc(places, func(p place) bool { return s.mostlyAcross([]*seam.Flow{f}, p) })
}

// senders returns the sites whose flows to prefixes cross the findings. Until a census is back, that goes by the panel.
func (s *Solver) senders(found []*trial, latest seam.Reach) []string {
	sites := slices.Clone(latest.Senders)
	for _, t := range found {
		if sites = append(sites, t.Reach.Senders...); t.Reach.Flows == 0 {
			sites = append(sites, s.sendersAmong(notToAgents(t.Members), t.Finding.Holds)...)
		}
	}
	return distinct(sites, cmp.Compare)
}

// notToAgents also leaves out the flows that are too new to be known as Peer.
func notToAgents(members []*member) []*member {
	agents := map[netip.Addr]bool{}
	for _, m := range members {
		if agents[m.Flow.Tuple.Src] = true; m.Flow.Peer {
			agents[m.Flow.Tuple.Dst] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return agents[m.Flow.Tuple.Dst] })
}

func (s *Solver) sendersAmong(members []*member, places []place) (sites []string) {
	for _, m := range members {
		if !m.Flow.Peer && s.acrossAny(m.Flow, places) {
			sites = including(sites, m.Flow.Site)
		}
	}
	return sites
}

// through picks the flows that cross any of the places.
func (at *atlas) through(places []place) (matches []seam.Match) {
	for _, p := range places {
		matches = append(matches, at.selector(p).Through...)
	}
	return matches
}

// takeCensus sums the shards' answers, if the cut has any. All answer a census in one cut, but in a cluster that
// may be any number of cuts after the order. So an answer replaces the last, and a finding that has no count takes it.
func (t *trial) takeCensus(panels []*seam.Panel) {
	t.surveyed, t.Surveying = seam.Reach{}, t.Surveying && t.Reach.Flows > 0
	var sum seam.Reach
	answered := false
	for _, p := range panels {
		if p.Reach != nil {
			addReach(&sum, p.Reach)
			answered = true
		}
	}
	if t.Surveying {
		t.surveyed = sum
	} else if answered {
		t.Reach = sum
	}
}

func addReach(sum, r *seam.Reach) {
	sum.Flows, sum.Share, sum.PrefixCount = sum.Flows+r.Flows, sum.Share+r.Share, sum.PrefixCount+r.PrefixCount
	sum.Sites, sum.Senders, sum.Prefixes = append(sum.Sites, r.Sites...), append(sum.Senders, r.Senders...), append(sum.Prefixes, r.Prefixes...)
}

// shown returns the verdict with its toll. That only adds to it, since a census misses the flows that a dead link cuts short.
func (in *problem) shown() verdict.Verdict {
	v, tl := in.sized(), &in.Toll
	if v.Counterpart = in.Counterpart; !in.tolled() || v.Impact == nil || v.Evidence == nil {
		return v
	}
	hurt, e := *v.Impact, *v.Evidence
	sites := distinct(slices.Concat(e.Sites, tl.Across.Sites, tl.Replies.Sites), cmp.Compare)
	prefixes := distinct(slices.Concat(e.Prefixes, tl.Across.Prefixes, tl.Replies.Prefixes), netip.Prefix.Compare)
	hurt.TrafficShare, hurt.Sites = tl.share(hurt.TrafficShare), max(hurt.Sites, len(sites), tl.Fewest)
	hurt.Prefixes = max(hurt.Prefixes, len(prefixes), int(math.Ceil(tl.Across.PrefixCount-1e-6)))
	e.Sites, e.Prefixes, e.PrefixCount = sites, prefixes[:min(len(prefixes), seam.MaxPrefixes)], hurt.Prefixes
	e.Site, e.BetweenSites, e.Echoed = tl.Site, tl.BetweenSites, len(tl.Replies.Sites) > 0
	v.Impact, v.Evidence = &hurt, &e
	return v
}
