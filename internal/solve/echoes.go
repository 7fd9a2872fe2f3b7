package solve

import (
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// No probe tells the replies that cross a named fault from another fault on their way back. Such harm
// goes without a page only while it is small beside the named faults that began with it.

const (
	// These are the most traffic that an echo is taken to hurt, for each part that its causes do. A link may carry
	// more replies than probes. But where several faults have begun together, one more is no surprise.
	echoOfOne, echoOfSeveral = 2, 1. / 3
	// A fault's share is counted within this of its naming.
	countedAfter = 2 * time.Second
)

// unmute lets the verdicts page whose harm is too much to put down to a named fault's echo, or is unlike a limit's.
func (s *Solver) unmute(verdicts []verdict.Verdict) []verdict.Verdict {
	for i := range verdicts {
		v := &verdicts[i]
		if v.Reason != verdict.MayBeEcho || v.Impact == nil {
			continue
		}
		var causes []*incident
		for _, w := range s.Worries {
			if w.Reason == verdict.MayBeEcho && verdictID(w.Incident) == v.ID {
				for _, in := range s.echoed(w) {
					causes = including(causes, in)
				}
			}
		}
		if len(causes) > 0 && v.Impact.TrafficShare > s.mostEcho(causes) {
			v.Reason = verdict.BesideFaults
		}
	}
	return s.doubtLimits(verdicts)
}

// echoed returns those of a worry's causes that it may be put down to. Only a site's own
// replies cross its uplink, so a fault there does not explain what other sites suffer.
func (s *Solver) echoed(w *worry) []*incident {
	return slices.DeleteFunc(s.causes(w), func(in *incident) bool {
		site, beyond := in.uplinkOf(), 0
		for _, f := range w.Sufferers {
			if f.Site != site && !f.Peer {
				beyond++
			}
		}
		return site != "" && 2*beyond > len(w.Sufferers)
	})
}

// uplinkOf returns the one site whose probes cross the fault, if that is on links out of its first router.
func (in *incident) uplinkOf() string {
	e := in.Verdict.Evidence
	if e == nil || len(e.Sites) != 1 || len(in.Links) == 0 || len(in.Routers) > 0 {
		return ""
	}
	for _, l := range in.Links {
		if l.HiddenHops > 0 || !slices.ContainsFunc(e.Flows, func(f verdict.FlowEvidence) bool { return f.Crosses && slices.Index(f.Path, l.Near) == 0 }) {
			return ""
		}
	}
	return e.Sites[0]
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
func (s *Solver) mostEcho(causes []*incident) float64 {
	var largest, sum float64
	for _, in := range causes {
		fresh := func(t *trial) bool { return t.Incident == in.ID && s.Now.Sub(t.Finding.At) < countedAfter }
		if in.Verdict.Impact == nil || slices.ContainsFunc(s.Trials, fresh) {
			return 1
		}
		largest, sum = max(largest, in.Verdict.Impact.TrafficShare), sum+in.Verdict.Impact.TrafficShare
	}
	if s.severalFaults(causes) {
		return echoOfSeveral * sum
	}
	return echoOfOne * largest
}
