package alert

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// A faulty router is often named a link at a time, and only then as a router. Once one of its
// links has paged, the next waits for holdFor, and never pages if it is merged meanwhile.
const holdFor, sameOnset = 20 * time.Second, 3 * time.Second

// covering returns one of the episodes, which are in order of their starts, that covers v, or nil.
func covering(episodes []*episode, v *verdict.Verdict) *episode {
	for _, e := range slices.Backward(episodes) {
		if v.Watermark.Sub(e.starts()) >= quietFor {
			break
		}
		if e.covers(v) {
			return e
		}
	}
	return nil
}

// covers reports whether the episode has already told on-call of a router at which v began at the same moment.
func (e *episode) covers(v *verdict.Verdict) bool {
	told := e.latest
	return e.ends == 0 && e.lost == 0 && e.behind == nil && told.Symptom == v.Symptom && !v.Graded().Above(told.Graded()) &&
		told.Since.Sub(v.Since).Abs() <= sameOnset && anyAdjoin(addrsOf(told), addrsOf(v))
}

// held reports whether the episode has had no need to fire.
func (e *episode) held(r Reading) bool {
	until := e.starts().Add(holdFor)
	switch first := e.behind; {
	case first == nil, len(e.stages) > 1:
		return false
	case e.gone() != 0:
		return e.gone() < until && (first.gone() == 0 || first.gone() > e.gone())
	default:
		return r.Answer.Watermark < until && first.gone() == 0
	}
}

func addrsOf(v *verdict.Verdict) []netip.Addr {
	addrs := slices.Clone(v.Routers)
	for _, l := range v.Links {
		addrs = append(addrs, l.Near, l.Far)
	}
	return addrs
}

// anyAdjoin reports whether two sets have one address in common, or the two ends of one link.
func anyAdjoin(some, others []netip.Addr) bool {
	return slices.ContainsFunc(some, func(a netip.Addr) bool {
		return a.IsValid() && (slices.Contains(others, a) || slices.Contains(others, verdict.Mates(a)[0]))
	})
}
