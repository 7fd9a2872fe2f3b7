package solve

// Loss that has eased is tried anew, since what is left may be another fault's. The heavier loss must not stay in the counts:
// beside it the lighter one passes for a calm between bursts, and the flows that were probed meanwhile count for nothing.

// forgetHeavier drops the counts from before the witnesses' loss fell, once the finding is being tried anew for that.
func (t *trial) forgetHeavier() {
	if r := &t.reading; t.Live && t.Symptom == loss && t.testing() && r.Size > 0 && r.Pause == 0 && r.Changed <= t.Fell {
		t.forget(r.Changed.Add(slotLength))
	}
}
