package solve

import "hopscope/internal/model/verdict"

// Unlisted returns the verdicts that only watch a closed one's place. A solver that starts afresh must inherit them with those of the last Step.
func (s *Solver) Unlisted() (unlisted []verdict.Verdict) {
	for _, in := range s.Book.Incidents {
		if in.Open() && !in.Listed() {
			unlisted = append(unlisted, in.Verdict)
		}
	}
	return unlisted
}
