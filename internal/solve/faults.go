package solve

// noteFaults gives the court each fault as it stands before any look. Looks run side by side,
// so one that read another trial itself would depend on their order, and copies of the solver would differ.
func (c *court) noteFaults(trials []*trial) {
	for _, t := range trials {
		if t.faulty() {
			c.faults = append(c.faults, &trial{ID: t.ID, Symptom: t.Symptom, Onset: t.Onset, Finding: t.Finding, Members: t.movedAndDead()})
			c.noteFaulty(t)
		}
	}
}

// is reports whether two are one trial, though either may be the court's record of it.
func (t *trial) is(other *trial) bool { return t.ID == other.ID }
