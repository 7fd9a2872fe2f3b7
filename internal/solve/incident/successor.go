package incident

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// An operator or a clock can end a verdict, but not its fault. No gauge rings for harm that is old, and only the witnesses
// still know how their flows were before it. So they go on under a new id, which is listed as soon as they suffer.

// outlive closes an incident's verdict, and returns what is listed of it from now on. The incident itself becomes its successor.
func (b *Book) outlive(in *Incident, code verdict.ReasonCode, how verdict.Closing, suffix string) *Incident {
	ended := *in
	ended.Close(code, how)
	in.Verdict.ID, in.Verdict.Record, in.Unlisted, in.Former = b.issue(suffix), nil, b.Now, nil
	return &ended
}

// closeDue ends the verdicts that an operator has closed, and those that have expired. Each is followed by its successor.
func (b *Book) closeDue(byHand []verdict.Verdict, suffix string) {
	for i := 0; i < len(b.Incidents); i++ {
		in := b.Incidents[i]
		at := slices.IndexFunc(byHand, func(v verdict.Verdict) bool { return v.ID == in.Verdict.ID })
		switch {
		case !in.Open():
		case at >= 0:
			b.Incidents = slices.Insert(b.Incidents, i, b.outlive(in, verdict.ClosedByHand, *byHand[at].Closed, suffix))
		case in.Listed() && in.expired(b.Now):
			b.Incidents = slices.Insert(b.Incidents, i, b.outlive(in, verdict.Expired, verdict.Closing{At: b.Now}, suffix))
		case !in.Listed() && (in.lossDrained() || b.Now.Sub(in.Unlisted) >= verdict.UnseenFor):
			in.Close(verdict.Expired, verdict.Closing{At: b.Now})
		}
	}
}

// lossDrained reports whether the witnesses of loss have left its place. Whatever they lose next is news to the gauges,
// and may lie on their new ways. A delay must be watched on, since flows that come back would take it for a longer way.
func (in *Incident) lossDrained() bool {
	return in.Verdict.Symptom == verdict.Loss && in.Verdict.ReasonCode == verdict.Drained
}

// list has answers hold a successor. Unless it suffers right at the close, nothing shows that the fault went on, so it takes the given date.
func (in *Incident) list(since clock.Time, unknown bool, now clock.Time) {
	if !in.Listed() && in.Unlisted < now {
		in.NotBefore, in.Former, in.Stale = in.Unlisted, nil, true
		in.Date(max(since, in.NotBefore), unknown || since < in.NotBefore)
		in.Verdict.Measured = max(in.Verdict.Measured, in.Verdict.Since)
	}
	in.Unlisted = 0
}

// Listed reports whether answers hold the verdict.
func (in *Incident) Listed() bool { return in.Unlisted == 0 }
