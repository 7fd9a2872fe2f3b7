package solve

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// No probe tells the replies that cross a named fault from another fault on their way back. Such harm
// goes without a page only while it is small beside the named faults that began with it.

const (
	// These are the most traffic that an echo is taken to hurt, for each part that its causes do. A link may carry
	// more replies than probes. But where several faults have begun together, one more is no surprise.
	echoOfOne, echoOfSeveral = 2, 1. / 3
	// Harm that spares some flows looks like their echo, and its share is only reckoned from a sample.
	scatteredEchoOfSeveral = 1
	// A fault's share is counted within this of its naming.
	countedAfter = 2 * time.Second
)

// unmute lets the verdicts page whose harm is too much to put down to a named fault's echo, or is unlike a limit's.
func (s *Solver) unmute(verdicts []verdict.Verdict) []verdict.Verdict {
	for i := range verdicts {
		v := &verdicts[i]
		if v.ReasonCode != verdict.MayBeEcho || v.Impact == nil {
			continue
		}
		var causes []*incident
		scattered := true
		for _, w := range s.Worries {
			if w.Reason == verdict.MayBeEcho && verdictID(w.Incident) == v.ID {
				scattered = scattered && w.scattered()
				for _, in := range s.echoed(w) {
					causes = including(causes, in)
				}
			}
		}
		if len(causes) > 0 && v.Impact.TrafficShare > s.mostEcho(causes, scattered) {
			v.ReasonCode = verdict.BesideFaults
		}
	}
	return s.doubtLimits(verdicts)
}

// echoed returns those of a worry's causes that it may be put down to.
func (s *Solver) echoed(w *worry) []*incident {
	return slices.DeleteFunc(s.causes(w), func(in *incident) bool { return s.beyond(w, in) || s.singledOut(w, in) })
}

// beyond reports whether the fault is on an uplink that most of a worry's replies avoid. Only those to its site and from it cross there.
func (s *Solver) beyond(w *worry, in *incident) bool {
	site := s.uplinkOf(in)
	if site == "" {
		return false
	}
	enters := s.entersBy(in, site)
	return w.mostly(func(f *seam.Flow) bool { return f.Site != site && !f.Peer && !enters(f) })
}

// hostedBehind reports whether the fault is on an uplink, and most of a worry's flows go to its site. All their replies leave by it.
func (s *Solver) hostedBehind(w *worry, in *incident) bool {
	site := s.uplinkOf(in)
	return site != "" && w.mostly(s.entersBy(in, site))
}

func (w *worry) mostly(is func(*seam.Flow) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(w.Sufferers), is)) < len(w.Sufferers)
}

// entersBy returns a test for the flows that come into a site against the direction of its faulty uplink.
// Where no address shows that, they pass the last router before the site's agents.
func (s *Solver) entersBy(in *incident, site string) func(*seam.Flow) bool {
	var agents, doors []netip.Addr
	t := s.finder(in)
	for i := 0; t != nil && i < len(t.Members); i++ {
		if f := t.Members[i].Flow; f.Site == site {
			agents = including(agents, f.Tuple.Src)
		}
	}
	for i := 0; t != nil && i < len(t.Members); i++ {
		if f := t.Members[i].Flow; f.Site != site && f.Reached && len(f.Hops) > 0 && slices.Contains(agents, f.Tuple.Dst) {
			doors = including(doors, f.Hops[len(f.Hops)-1].Addr)
		}
	}
	out := linksOut(in.Links, in.Verdict.Evidence)
	return func(f *seam.Flow) bool {
		for _, step := range f.Steps() {
			back := []verdict.Link{{Near: step.Near, Far: step.Far}}
			// The far end of the uplink passes for that last router if the site's own is silent.
			door := slices.Contains(doors, step.Far) && slices.ContainsFunc(out, func(l verdict.Link) bool { return !s.kin(l.Far, step.Far) })
			if f.Site != site && step.Far.IsValid() && (door || anyPair(out, back, s.opposite)) {
				return true
			}
		}
		return false
	}
}

// finder returns a trial that has placed the incident, if any has.
func (s *Solver) finder(in *incident) *trial {
	return first(s.Trials, func(t *trial) bool { return t.Incident == in.ID && t.Finding.placed() })
}

// linksOut returns those of the links that lead out of the first router of a flow in the evidence.
func linksOut(links []verdict.Link, e *verdict.Evidence) []verdict.Link {
	return slices.DeleteFunc(slices.Clone(links), func(l verdict.Link) bool {
		return e == nil || !plain(l) || !slices.ContainsFunc(e.Flows, func(f verdict.FlowEvidence) bool { return f.Crosses && slices.Index(f.Path, l.Near) == 0 })
	})
}

// singledOut reports whether a worry takes every flow to a few of the prefixes that a named link serves, by whichever way.
// That link is one of several between those ends, so its echo would spare most flows, and fall on all its prefixes alike.
func (s *Solver) singledOut(w *worry, in *incident) bool {
	e := in.Verdict.Evidence
	if !w.total() || e == nil || len(in.Routers) > 0 || s.sameWire(w, in) {
		return false
	}
	return 2*len(w.Reach.Prefixes) <= e.PrefixCount && mostlyAmong(w.Reach.Sites, e.Sites) && mostlyAmong(w.Reach.Prefixes, e.Prefixes)
}

// total reports whether it spares no flow of a place that leads to several prefixes.
func (w *worry) total() bool { return w.Whole && len(w.Reach.Prefixes) > 1 }

// scattered reports whether it has been seen to spare some flows of its place, and still does.
func (w *worry) scattered() bool { return w.Partial != 0 && !w.Even }

// keepShape keeps what an earlier look has shown of the flows that the harm spares.
func (w *worry) keepShape(old *worry) {
	w.Whole, w.Partial = w.Whole || old.Whole && w.Even && old.Harm.Place == w.Harm.Place, max(w.Partial, old.Partial)
}

// outweighs reports whether a worry is too large to go without a verdict beside its causes. Their figures may count it, so it asks their trials.
func (s *Solver) outweighs(w *worry, causes []*incident) bool {
	var sum float64
	for _, in := range causes {
		var share float64
		for _, t := range s.Trials {
			if t.Incident == in.ID && t.Finding.placed() {
				share = max(share, t.Reach.Share)
			}
		}
		sum += cmp.Or(share, 1)
	}
	return w.total() && w.Own > echoOfOne*sum
}

// uplinkOf returns the one site whose probes cross the fault, if that is on links out of its first router.
func (s *Solver) uplinkOf(in *incident) string {
	e := in.Verdict.Evidence
	if e == nil || len(in.Links) == 0 || len(in.Routers) > 0 {
		return ""
	}
	out := linksOut(in.Links, e)
	for _, l := range in.Links {
		if !slices.Contains(out, l) && !anyPair(out, []verdict.Link{l}, s.opposite) {
			return ""
		}
	}
	// The census counts the other sites' flows to this one's agents too.
	sites := e.Sites
	if t := s.finder(in); t != nil && len(sites) > 1 {
		sites = s.sendersAmong(t.Members, in.Holds)
	}
	if len(sites) != 1 {
		return ""
	}
	return sites[0]
}

// severalFaults reports whether two of the incidents lie apart, so that no one router could be behind both.
func (s *Solver) severalFaults(causes []*incident) bool {
	return slices.ContainsFunc(causes, func(a *incident) bool {
		return slices.ContainsFunc(causes, func(b *incident) bool {
			return a.ID < b.ID && !anyPair(a.Links, b.Links, s.meet) && !s.atRouter(a.Links, b.Routers) && !s.atRouter(b.Links, a.Routers)
		})
	})
}

// mostEcho returns the largest share of traffic that is put down to the faults' replies. It is all, until each has been counted.
func (s *Solver) mostEcho(causes []*incident, scattered bool) float64 {
	var largest, sum float64
	for _, in := range causes {
		fresh := func(t *trial) bool { return t.Incident == in.ID && s.Now.Sub(t.Finding.At) < countedAfter }
		if in.Verdict.Impact == nil || slices.ContainsFunc(s.Trials, fresh) {
			return 1
		}
		largest, sum = max(largest, in.Verdict.Impact.TrafficShare), sum+in.Verdict.Impact.TrafficShare
	}
	switch {
	case !s.severalFaults(causes):
		return echoOfOne * largest
	case scattered:
		return scatteredEchoOfSeveral * sum
	}
	return echoOfSeveral * sum
}
