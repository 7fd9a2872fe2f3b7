package state

import (
	"hopscope/internal/model/affected"
	"hopscope/internal/model/verdict"
)

// countedSince is the first version of the log whose verdicts are counted by their records.
const countedSince = 7

// countImpact gives a verdict the sites and prefixes of its record, so that all readers have one count. The solver
// knows only those that it probes. Severity is graded before this, and so does not wait for a survey.
func (s *State) countImpact(v *verdict.Verdict) {
	if s.Version < countedSince || v.Impact == nil {
		return
	}
	impact, record := *v.Impact, s.Affected[v.ID]
	switch {
	case affected.AtHosts(v):
		impact.Sample = affected.Untraceable(v)
	case record == nil:
		impact.Sample = true
	case v.Open() && affected.Suspected(v), record.Sample:
		// Whether it hurts one prefix or several decides how it pages, and is for the solver to say.
		if impact.Sample = true; record.Sample && min(impact.Prefixes, record.Measured) > 1 {
			impact.Sites, impact.Prefixes = len(record.Sufferers), record.Measured
		}
	default:
		impact.Sites, impact.Prefixes, impact.Sample = len(record.Sites), record.Prefixes, v.Scope == verdict.ScopeReturnPath
	}
	v.Impact = &impact
}
