package tier

import (
	"bytes"
	"slices"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Addition is what one entry adds to the history that outlives the log.
type Addition struct {
	// Stamp names it, and Follows is the stamp of the one before. Stamps are cluster times, made to rise, so two
	// histories of a cluster do not share later ones.
	Stamp, Follows clock.Time
	// Series holds blocks of package series.
	Series []byte
	// Verdicts are versions that have changed, or have left the answer.
	Verdicts []verdict.Verdict
}

func (b *Book) addition(s *state.State, w *state.Work, it *Item) *Addition {
	a := Addition{Stamp: max(b.Stamp+1, s.Time()), Follows: b.Stamp, Verdicts: withEvidence(w.Versions, s.Committed.Verdicts)}
	if it.Output != nil {
		a.Series = bytes.Clone(it.Output.series())
	}
	// Nodes begin their history from different checkpoints, and so replay different entries from before it.
	if len(a.Series)+len(a.Verdicts) == 0 || s.BeforeHistory() {
		return nil
	}
	b.Stamp = a.Stamp
	return new(a)
}

// withEvidence gives changes the evidence that the state's list of them leaves out. A spell's is gone once the fault recurs.
func withEvidence(versions, answer []verdict.Verdict) []verdict.Verdict {
	versions = slices.Clone(versions)
	for i := range versions {
		for j := range answer {
			if answer[j].ID == versions[i].ID && answer[j].Recurrences == versions[i].Recurrences {
				versions[i].Evidence = answer[j].Evidence
			}
		}
	}
	return versions
}
