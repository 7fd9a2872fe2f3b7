package incident

import (
	"cmp"
	"fmt"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Adopt replaces all incidents with those of some verdicts that were published before. They keep their ids and their states.
func (b *Book) Adopt(verdicts []verdict.Verdict, now clock.Time) {
	b.Now, b.Incidents = now, nil
	for _, v := range verdicts {
		var number int
		if _, err := fmt.Sscanf(v.ID, "v-%d", &number); err == nil {
			b.Issued = max(b.Issued, number)
		}
		b.Incidents = append(b.Incidents, adopt(v, now))
	}
}

func adopt(v verdict.Verdict, now clock.Time) *Incident {
	reopenUnheard(&v)
	onset := v.Since
	if v.Measured == 0 && v.Record == nil && v.Open() {
		// It is the first release's, whose map is rebuilt. No flow's usual round trip is from before the fault, however old its path.
		if v.Symptom == verdict.Delay {
			onset = 0
		}
		if v.Measured = v.Since; v.Evidence != nil {
			v.Measured = max(v.Since, v.Evidence.To)
		}
	}
	in := &Incident{Phase: Hurt, Entered: now, ReadAt: now, LastHurt: max(v.Measured, v.Since), ProvedAt: provedAt(&v), Inherited: true}
	in.Stale = v.Record != nil && v.Record.ProvedAt != in.ProvedAt
	// The cluster adds these to each answer.
	v.Severity, v.Shown, v.Site, v.Recurrences, v.Spells, v.Held = "", 0, "", 0, nil, nil
	if v.IsPlaced() {
		v.ASNs, v.Networks, v.Bystanders, v.Owners, v.Doubts = nil, nil, nil, nil, nil // They must go with the stretch.
	}
	if v.Migrate(); v.Closed == nil && (v.Record == nil || len(v.Record.Groups) == 0) {
		migrate(&v)
		in.Stale = true
	}
	switch in.Verdict = v; {
	case v.Closed != nil:
		in.Phase, in.Entered = Closed, v.Closed.At
		return in
	case v.State == verdict.Cleared:
		in.Phase, in.Entered = Cleared, min(now, max(v.Record.Revised, in.LastHurt))
	case v.OutOfSight() || v.ReasonCode == verdict.Unproven || v.Record.Unlisted != 0:
		if in.Phase = Unseen; v.Record.UnseenSince != 0 {
			in.Entered = v.Record.UnseenSince
		}
		if v.Unconfirmed {
			in.Idle = verdict.UnprobedFor
		}
	}
	in.Pause, in.Former = time.Duration(v.Record.PauseS*float64(time.Second)), v.Record.Cleared
	in.Unlisted = v.Record.Unlisted
	for _, r := range v.Record.Groups {
		g := &group{ID: r.ID, Placed: r.Placed, Recorded: r.Recorded, Baseline: r.Baseline, Rate: r.Rate, Share: r.Share, AddedMs: r.AddedMs, Unmoved: r.Unmoved, ShiftMs: r.ShiftMs, Onset: onset}
		g.BeganLight = r.AddedMs == 0 && r.Rate < light
		for _, w := range r.Witnesses {
			g.Members = append(g.Members, adoptWitness(w))
		}
		// The counts since the harm was last seen date its end, if that has come meanwhile.
		if g.restart(now, in.LastHurt.Add(-lately)); in.Phase == Unseen {
			g.Sight, g.Lost, g.Strong = readUnseen, true, cmp.Or(r.Strong, g.Strong)
		}
		in.Groups = append(in.Groups, g)
	}
	if in.Open() && v.Watermark != 0 {
		in.resume(now.Sub(v.Watermark), now)
	}
	return in
}

// reopenUnheard opens a verdict again that an operator closed before any solver heard of it. It still has its record.
// The cut tells of the close once more, which then leaves the witnesses to a successor.
func reopenUnheard(v *verdict.Verdict) {
	if v.ReasonCode != verdict.ClosedByHand || v.Record == nil {
		return
	}
	v.Closed = nil
	switch {
	case v.Record.UnseenSince != 0:
		v.Explain(verdict.Unprobed)
	case v.LastNamed != nil:
		v.Explain(verdict.Retesting)
	default:
		v.Explain(verdict.TooWeak)
	}
}

// record returns the witness as a verdict's record holds it.
func (w *witness) record() verdict.Witness {
	r := w.Witness
	r.Moves = verdict.Moves{UsualMs: w.Reverse.UsualMs, JitterMs: w.Reverse.JitterMs, Left: w.Left, Home: w.Home}
	return r
}

// adoptWitness is the inverse of record. One that was away is so until its replies show otherwise.
func adoptWitness(r verdict.Witness) *witness {
	m := r.Moves
	r.Moves = verdict.Moves{}
	return &witness{Witness: r, Rerouted: r.Estimated, Left: m.Left, Home: m.Home, Reverse: reverse{UsualMs: m.UsualMs, JitterMs: m.JitterMs, Shifted: m.Left != 0 && m.UsualMs > 0}}
}
