package verdict

// OutOfSight reports whether the verdict is open only because nothing probes its place.
func (v *Verdict) OutOfSight() bool {
	return v.Reason == Drained || v.Reason == Unwatched || v.Reason == Unprobed
}
