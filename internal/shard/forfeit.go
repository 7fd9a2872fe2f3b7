package shard

// Forfeit is for a shard that has missed some of the log. Of so many probes in all, it counts those that it lacks as unplaced.
func (s *Shard) Forfeit(probes uint64) {
	s.rollup.Forget()
	if t := s.tally; probes > t.Probes {
		t.Probes, t.Unplaced = probes, t.Unplaced+probes-t.Probes
	}
}
