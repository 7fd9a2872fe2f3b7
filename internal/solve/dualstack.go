package solve

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A dual-stack link has an address of each version, and without a list of aliases no probe proves that they are one link.
// So each version keeps its verdict and its exact name, and says which other it resembles. The two then share a page.

// A sighting is where a site's flow arrives at the far end of a suspected link.
type sighting struct {
	site string
	ttl  int
	seam.Hop
}

// pairVersions gives a problem its counterpart, once it has one. Each has at most one, so a third fault is never taken in.
func (s *Solver) pairVersions(p *problem) {
	single := func(o *problem) bool { return o.open() && o.life.Listed() && s.problem(o.Counterpart) == nil }
	if o := s.problem(p.Counterpart); o == nil {
		p.Counterpart = ""
	} else if p.proved() && o.proved() && !p.resembles(o) {
		p.Counterpart, o.Counterpart = "", ""
	}
	if !single(p) {
		return
	}
	for _, o := range s.Problems {
		if single(o) && p.resembles(o) {
			p.Counterpart, o.Counterpart = o.ID, p.ID
			return
		}
	}
}

// resembles reports whether two problems in different versions of IP are alike in onset, size and place.
func (p *problem) resembles(o *problem) bool {
	if p.inIPv6() == o.inIPv6() || p.Symptom != o.Symptom || !beganTogether(p, o) || !p.couldCause(o.Rate, o.Excess) || !o.couldCause(p.Rate, p.Excess) {
		return false
	}
	some, others := p.sightings(), o.sightings()
	return agree(some, others) || agree(others, some)
}

// agree reports whether two claims have hops in common, and match at each. Two branches may be alike at their first.
func agree(some, others []sighting) bool {
	met := map[netip.Addr]bool{}
	for _, a := range some {
		for _, b := range others {
			if a.site == b.site && a.ttl == b.ttl && a.Addr.Is4() != b.Addr.Is4() {
				met[a.Addr] = met[a.Addr] || (a.RTT-b.RTT).Abs() <= time.Millisecond+min(a.RTT, b.RTT)/20
			}
		}
	}
	return len(met) > 0 && !slices.Contains(slices.Collect(maps.Values(met)), false)
}

func (p *problem) inIPv6() bool {
	return slices.ContainsFunc(p.suspectedLinks(), func(l verdict.Link) bool { return l.Far.Is6() })
}

// inOtherVersion reports whether a flow's version of IP keeps it off a place. An agent or a site has flows of both.
func (p place) inOtherVersion(f *seam.Flow) bool {
	addr := cmp.Or(p.Far, p.Near)
	return !p.isEnd() && addr.IsValid() && addr.Is6() != f.Tuple.Dst.Is6()
}

// mayBeCounterpart reports whether a harm is in the other version of IP than a problem, and its trial may yet find it on a way out.
// It must not join that verdict's list meanwhile: traffic that is moved on the list takes the trial's flows along.
func (s *Solver) mayBeCounterpart(w *harm, p *problem) bool {
	other := w.mostly(func(f *seam.Flow) bool { return f.Tuple.Dst.Is6() != p.inIPv6() })
	return other && !w.WayBack && slices.ContainsFunc(s.Trials, func(t *trial) bool { return t.ID == w.Trial && t.end == notYet })
}

func beganTogether(a, b *problem) bool { return a.Began.meets(b.Began) || a.Began.atOnce(b.Began) }

// suspectedLinks are those that it names, or else its likeliest candidate's.
func (p *problem) suspectedLinks() []verdict.Link {
	v := p.verdict()
	if len(v.Links) == 0 && len(v.Candidates) > 0 {
		return v.Candidates[0].Links
	}
	return v.Links
}

// sightings has one for each site, hop and address.
func (p *problem) sightings() (all []sighting) {
	var flows []*seam.Flow
	for _, t := range p.found {
		for _, m := range t.Members {
			flows = append(flows, m.Flow)
		}
	}
	for _, h := range p.Harms {
		flows = append(flows, h.Sufferers...)
	}
	links, seen := p.suspectedLinks(), map[sighting]bool{}
	for _, f := range flows {
		for ttl, hop := range f.Hops {
			key := sighting{f.Site, ttl, seam.Hop{Addr: hop.Addr}}
			if hop.RTT > 0 && hop.Addr.IsValid() && slices.ContainsFunc(links, func(l verdict.Link) bool { return l.Far == hop.Addr }) && !seen[key] {
				all, seen[key] = append(all, sighting{f.Site, ttl, hop}), true
			}
		}
	}
	return all
}
