package incident

// CoveredLoss returns what the witnesses have lately lost, if another fault on most of them hides how the place is.
// The place loses no more than that.
func (in *Incident) CoveredLoss() (most float64, known bool) {
	const enough = 30
	if in.Phase != Unseen && in.Phase != HoldDown {
		return 0, false
	}
	for _, g := range in.Groups {
		ws := keep(g.Members, func(w *witness) bool { return w.Suffered && w.crosses() })
		c := sum(ws, (*witness).counts, in.ReadAt.Add(-holdoutsOver/2))
		if most = max(most, c.rate()); 2*len(keep(ws, func(w *witness) bool { return w.Cover > 0 })) > len(ws) && c.Sent >= enough && !in.IsDrained(g.ID) {
			known = true
		}
	}
	return most, known
}
