package incident

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// A name is as old as its proof. Only probes that show the harm at its place renew that: no handover, restart or upgrade does.

const (
	// A name outlasts its proof by nameFor while its witnesses suffer and trials could have renewed it.
	nameFor = 15 * time.Second
	// It never does by more than longestName, which covers the longest hold-down. So no link is named a minute after its repair.
	longestName = mostHold + 2*settling
	// recordProofEvery bounds how far a record's ProvedAt is behind.
	recordProofEvery = 5 * time.Second
)

// Prove notes that probes of the given time showed the harm at the incident's place.
func (in *Incident) Prove(at clock.Time) {
	if at <= in.ProvedAt {
		return
	}
	in.ProvedAt, in.Inherited = at, false
	if r := in.Verdict.Record; r != nil && at.Sub(r.ProvedAt) >= recordProofEvery {
		in.Stale = true
	}
}

// proofIsOld reports whether the name must be withdrawn.
func (in *Incident) proofIsOld(now clock.Time) bool {
	if now.Sub(in.ProvedAt) > longestName && (in.Inherited || !in.isRecorded()) {
		return true
	}
	// A handover loses all trials, and new ones need longer.
	return in.Phase == Hurt && !in.Inherited && now.Sub(max(in.ProvedAt, in.Entered, in.Excused)) > nameFor
}

func (in *Incident) isRecorded() bool {
	return slices.ContainsFunc(in.Groups, func(g *group) bool { return g.Recorded })
}

// provedAt returns when a published verdict's place was last proved. Earlier releases recorded only when they made its evidence.
func provedAt(v *verdict.Verdict) clock.Time {
	switch {
	case v.Record != nil && v.Record.ProvedAt != 0:
		return v.Record.ProvedAt
	case v.State != verdict.Named && !v.IsPlaced():
		return 0
	case v.Evidence != nil:
		return v.Evidence.To
	}
	return max(v.Measured, v.Since)
}
