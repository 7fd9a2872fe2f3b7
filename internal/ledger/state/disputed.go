package state

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// offeredAnswer is an answer as the log holds it.
type offeredAnswer struct {
	Solved
	Disputed bool `json:"disputed,omitempty"`
	// SameUnlisted stands for those of the committed answer, since their records are large.
	SameUnlisted bool `json:"same_unlisted,omitempty"`
}

// DisputedAnswerEntry is AnswerEntry for an answer that may come from a spoilt copy. It names nothing new, and ends nothing.
func DisputedAnswerEntry(a, committed Solved) ([]byte, error) { return answerEntry(a, committed, true) }

// guarded returns what may be believed of a disputed answer's verdicts.
func (s *State) guarded(offered []verdict.Verdict) (kept []verdict.Verdict) {
	committed := byID(s.Committed.Verdicts)
	for _, v := range offered {
		old := committed[v.ID]
		switch {
		case v.Open() && v.State == verdict.Undetermined, old != nil && old.Standing() == v.Standing():
		case v.State == verdict.Named:
			unname(&v, verdict.Disputed)
		case old == nil:
			continue
		default:
			v = *old
		}
		kept = append(kept, v)
	}
	for _, old := range s.Committed.Verdicts {
		if old.Open() && !slices.ContainsFunc(offered, func(v verdict.Verdict) bool { return v.ID == old.ID }) {
			kept = append(kept, old)
		}
	}
	return kept
}

// unname makes a named place only a suspect.
func unname(v *verdict.Verdict, reason verdict.ReasonCode) {
	v.Explain(reason)
	v.State, v.Owners, v.Doubts = verdict.Undetermined, nil, nil
	v.Place, v.Candidates, v.ASNs, v.Bystanders, v.Networks = verdict.Place{}, []verdict.Place{v.Place}, nil, nil, nil
}
