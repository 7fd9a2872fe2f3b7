package engine

// KeepRecorded keeps recorded flows over any pause, since a file cannot be asked for their paths again.
// It is for an engine that ends with its files. Call it before the first batch.
func (e *Engine) KeepRecorded() {
	for _, s := range e.shards {
		s.KeepRecorded()
	}
}
