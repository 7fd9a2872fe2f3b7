package solve

import (
	"slices"

	"hopscope/internal/base/parallel"
)

// noteFaults gives the court each fault as it stands before any look. Looks run side by side,
// so one that read another trial itself would depend on their order, and copies of the solver would differ.
func (c *court) noteFaults(trials []*trial) {
	faulty := slices.DeleteFunc(slices.Clone(trials), func(t *trial) bool { return !t.faulty() })
	for _, t := range faulty {
		c.faults = append(c.faults, &trial{ID: t.ID, Symptom: t.Symptom, Onset: t.Onset, Finding: t.Finding})
		c.noteFaulty(t)
	}
	parallel.Each(parallel.Cores(), len(faulty), func(_, i int) { c.faults[i].Members = faulty[i].movedAndDead() })
}

// is reports whether two are one trial, though either may be the court's record of it.
func (t *trial) is(other *trial) bool { return t.ID == other.ID }
