package engine

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// subjectsPerQuestion lets inference go on between the parts of a long look.
const subjectsPerQuestion = 64

// Exposure is that of a query's traffic.
func (l Lookup) Exposure(q api.Query, places []verdict.Place) *api.Exposure {
	return l.Exposures([]api.Subject{{Query: q, Traffic: true}}, places, nil)[0]
}

// Exposures finds what measures each subject, how fresh that is, what it loses, and which of the places it runs into.
// The blind agents, whose names are in order, vouch for nothing.
func (l Lookup) Exposures(subjects []api.Subject, places []verdict.Place, blind []string) (all []*api.Exposure) {
	question := shard.Question{Topic: shard.AboutExposures, Places: places, Blind: blind}
	if slices.ContainsFunc(subjects, func(s api.Subject) bool { return s.ASN != 0 }) {
		question.Owners = l.Atlas.movedOwners()
	}
	for some := range slices.Chunk(slices.Clone(subjects), subjectsPerQuestion) {
		for i, s := range some {
			if s.Traffic && s.Addr.IsValid() {
				some[i].Query = l.widened(s.Query)
			}
		}
		found := l.expose(question, some)
		// A prefix that holds no probed address stands for the watched one around it.
		var wider []api.Subject
		var at []int
		for i, s := range some {
			if !s.Prefix.IsValid() || len(found[i].Sites) > 0 {
				continue
			}
			if around := l.Atlas.lists.Around(s.Prefix.Addr()); around.Bits() < s.Prefix.Bits() {
				s.Prefix = around
				wider, at = append(wider, s), append(at, i)
			}
		}
		for i, x := range l.expose(question, wider) {
			found[at[i]] = x
		}
		all = append(all, found...)
	}
	return all
}

func (l Lookup) expose(question shard.Question, subjects []api.Subject) []*api.Exposure {
	if question.Subjects = subjects; len(subjects) == 0 {
		return nil
	}
	findings := l.Ask(&question)
	answers, all := l.answering(findings), make([]*api.Exposure, len(subjects))
	for i, subject := range subjects {
		var parts []*shard.Exposed
		for _, f := range findings {
			if i < len(f.Exposures) {
				parts = append(parts, &f.Exposures[i])
			}
		}
		all[i] = joinExposure(subject, parts, len(question.Places))
		if !all[i].AtHop {
			all[i].PrefixesUnseen = l.Atlas.unseen(subject, parts, answers)
		}
		if len(parts) < len(findings) {
			all[i].Heard = 0
		}
	}
	return all
}

func joinExposure(subject api.Subject, parts []*shard.Exposed, places int) *api.Exposure {
	x, links := api.NewExposure(places), map[uint32]bool{}
	exact := slices.ContainsFunc(parts, func(p *shard.Exposed) bool { return p.Exact })
	for _, part := range parts {
		if exact && !part.Exact {
			part.Heard, part.Through = 0, 0
		}
		x.Add(&part.Exposure)
		for name, fresh := range part.Links {
			links[name] = links[name] || fresh
		}
	}
	for _, fresh := range links {
		// Two addresses ask about one link, however many ways traces show it.
		if !fresh && (!subject.Near.IsValid() || !subject.Far.IsValid()) {
			x.LinksUnseen++
		}
	}
	slices.Sort(x.Sites)
	x.Sites, x.Prefix = slices.Compact(x.Sites), subject.Prefix
	return x
}

// answering tells, of the prefixes that some site has no reply from, which have answered any site.
func (l Lookup) answering(findings []*shard.Finding) map[netip.Prefix]bool {
	answers := map[netip.Prefix]bool{}
	for _, f := range findings {
		for i := range f.Exposures {
			for _, prefix := range f.Exposures[i].Dark {
				answers[prefix] = false
			}
		}
	}
	if len(answers) == 0 {
		return nil
	}
	for _, f := range l.Ask(&shard.Question{Topic: shard.AboutAnswering, Prefixes: slices.Collect(maps.Keys(answers))}) {
		for _, prefix := range f.Answering {
			answers[prefix] = true
		}
	}
	return answers
}

// unseen counts the subject's prefixes that lack fresh replies. One that has never answered anyone counts only if it was asked about, since a large fleet always has some.
func (a *Atlas) unseen(subject api.Subject, parts []*shard.Exposed, answers map[netip.Prefix]bool) int {
	unseen := map[netip.Prefix]bool{}
	// An AS or an agent's address carries the traffic of only some of the prefixes.
	if subject.Prefix.IsValid() && subject.ASN == 0 && !subject.Addr.IsValid() {
		for _, prefix := range a.lists.ListedIn(subject.Prefix) {
			unseen[prefix] = true
		}
	}
	for _, part := range parts {
		for _, dest := range part.Fresh {
			for _, prefix := range a.lists.Watched(dest.Addr()) {
				delete(unseen, prefix)
			}
		}
	}
	for _, part := range parts {
		for _, prefix := range part.Dark {
			if answers[prefix] {
				unseen[prefix] = true
			}
		}
	}
	return len(unseen)
}
