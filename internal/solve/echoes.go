package solve

import (
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// No probe tells the replies that cross a named fault from another fault on their way back. Such harm
// goes without a page only where one fault is by far the likelier: it alone began then, and is large enough.

const (
	// A link may carry more replies than probes, and a worry's share is rough.
	echoMargin = 2
	// A fault's share is counted within this of its naming.
	countedAfter = 2 * time.Second
)

// unmute lets the verdicts page whose harm is too much to put down to a named fault's echo.
func (s *Solver) unmute(verdicts []verdict.Verdict) []verdict.Verdict {
	for i := range verdicts {
		v := &verdicts[i]
		if v.Reason != verdict.MayBeEcho || v.Impact == nil {
			continue
		}
		var causes []*incident
		for _, w := range s.Worries {
			if w.Reason == verdict.MayBeEcho && verdictID(w.Incident) == v.ID {
				for _, in := range s.causes(w) {
					causes = including(causes, in)
				}
			}
		}
		if s.severalFaults(causes) || len(causes) > 0 && !slices.ContainsFunc(causes, func(in *incident) bool { return s.mayEcho(in, v.Impact) }) {
			v.Reason = verdict.BesideFaults
		}
	}
	return verdicts
}

// severalFaults reports whether two of the incidents lie apart, so that no one router could be behind both.
func (s *Solver) severalFaults(causes []*incident) bool {
	return slices.ContainsFunc(causes, func(a *incident) bool {
		return slices.ContainsFunc(causes, func(b *incident) bool {
			return a.ID < b.ID && !anyPair(a.Links, b.Links, s.meet) && !s.atRouter(a.Links, b.Routers) && !s.atRouter(b.Links, a.Routers)
		})
	})
}

// mayEcho reports whether a fault is large enough for the harm to be its replies, or may yet be counted so.
func (s *Solver) mayEcho(in *incident, harm *verdict.Impact) bool {
	own := in.Verdict.Impact
	return own == nil || harm.TrafficShare <= echoMargin*own.TrafficShare ||
		slices.ContainsFunc(s.Trials, func(t *trial) bool { return t.Incident == in.ID && s.Now.Sub(t.Finding.At) < countedAfter })
}
