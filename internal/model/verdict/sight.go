package verdict

// Open reports whether the verdict has neither cleared nor been closed.
func (v *Verdict) Open() bool { return v.State != Cleared && v.Closed == nil }

// OutOfSight reports whether the verdict is open only because no probe shows how its place is.
func (v *Verdict) OutOfSight() bool {
	switch v.ReasonCode {
	case Drained, Unwatched, Unprobed, Covered:
		return true
	}
	return false
}

// KeepsPlace reports whether the verdict has lost its name only for want of fresh proof, so that LastNamed is still where the fault was.
func (v *Verdict) KeepsPlace() bool {
	return v.LastNamed != nil && (v.OutOfSight() || v.ReasonCode == Unproven || v.ReasonCode == Retesting)
}

// IsPlaced reports whether the verdict has had no name, and its fault was shown to lie on its first candidate.
func (v *Verdict) IsPlaced() bool {
	return v.ReasonCode == Placed && v.LastNamed == nil && len(v.Candidates) > 0
}

// Close ends an open verdict with no proof of repair.
func (v *Verdict) Close(code ReasonCode, how Closing) {
	if v.State == Named {
		v.LastNamed = &LastNamed{Place: v.Place, ASNs: v.ASNs, At: how.At}
		v.Candidates = []Place{v.Place}
	}
	v.State, v.Place, v.Closed, v.Record = Undetermined, Place{}, &how, nil
	v.ASNs, v.Networks, v.Bystanders, v.Owners, v.Doubts = nil, nil, nil, nil, nil
	v.Explain(code)
}
