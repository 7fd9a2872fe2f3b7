package shard

// KeepRecorded stops the shard from forgetting recorded flows. A snapshot does not hold it.
func (s *Shard) KeepRecorded() { s.tally.KeepRecorded = true }
