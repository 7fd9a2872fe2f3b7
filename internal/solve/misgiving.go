package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// Loss that may be a limit on probes waits a minute to page. That is for a test that is still to come, and not for one that has shown no limit.

// fairSwings is how many changes of load a limit takes to show itself.
const fairSwings = 6

// doubtLimits gives another reason to the verdicts that a limit is unlikely to explain.
func (s *Solver) doubtLimits(verdicts []verdict.Verdict) []verdict.Verdict {
	for i := range verdicts {
		v := &verdicts[i]
		if v.ReasonCode == mayBeLimit && slices.ContainsFunc(s.Worries, func(w *worry) bool { return verdictID(w.Incident) == v.ID && s.unlikeALimit(w) }) {
			v.ReasonCode = verdict.UnlikeALimit
		}
	}
	return verdicts
}

// unlikeALimit reports whether loss on flows that were well has been shown to be a fault's, or has not followed their load in a fair test.
func (s *Solver) unlikeALimit(w *worry) bool {
	t := first(s.Trials, func(t *trial) bool { return t.ID == w.Trial })
	if t == nil || !w.wide() || !w.Harm.News {
		return false
	}
	return t.Dosed || t.Unloaded && !t.Chronic && len(t.Swing.Doubted) == 0 && len(t.Swing.Turns) >= fairSwings
}
