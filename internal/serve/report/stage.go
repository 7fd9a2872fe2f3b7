package report

import (
	"strings"

	"hopscope/internal/model/verdict"
)

// Stage is where a verdict stands for a reader. Lists go in this order.
type Stage int

// The stages.
const (
	Named Stage = iota
	// Undetermined harm goes on, with no culprit.
	Undetermined
	// Unseen verdicts are open, but no probe shows how their place is.
	Unseen
	// Closed verdicts have ended with no proof of repair.
	Closed
	Cleared
)

// StageOf returns a verdict's stage.
func StageOf(v *verdict.Verdict) Stage {
	switch {
	case v.State == verdict.Cleared:
		return Cleared
	case !v.Open():
		return Closed
	case v.State == verdict.Named:
		return Named
	case v.OutOfSight() || v.Unconfirmed:
		return Unseen
	}
	return Undetermined
}

// State is the verdict's state, and what a reader must know besides.
func State(v *verdict.Verdict) string {
	switch {
	case StageOf(v) == Closed:
		return "closed"
	case v.Open() && v.Unconfirmed:
		return string(v.State) + ", unconfirmed"
	}
	return string(v.State)
}

// Kept returns the verdict with the place and networks that it last named, if it has lost those only for want of fresh proof.
// Otherwise it returns the verdict itself.
func Kept(v *verdict.Verdict) *verdict.Verdict {
	if v.State != verdict.Undetermined || !v.KeepsPlace() && (v.LastNamed == nil || v.Open() || v.ReasonCode == verdict.NoFault) {
		return v
	}
	kept := *v
	if kept.Place = v.LastNamed.Place; len(kept.ASNs) == 0 {
		kept.ASNs = v.LastNamed.ASNs
	}
	return &kept
}

// Reason says why a verdict is undetermined, or how it was closed.
func Reason(v *verdict.Verdict) string {
	switch {
	case v.MergedInto != "":
		return "it is part of the fault of " + v.MergedInto
	case v.Closed == nil || v.Closed.By+v.Closed.Note == "":
		return v.Reason
	}
	return v.Reason + " (" + strings.Trim(v.Closed.By+": "+v.Closed.Note, ": ") + ")"
}
