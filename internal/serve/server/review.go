package server

import (
	"context"
	"slices"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/tier/host"
)

const (
	// An ended verdict's record is in order once no evidence of its time has come for backlogPause.
	backlogPause = 3 * time.Second
	// Shards may have forgotten the paths that late evidence showed reviewWithin ago.
	reviewWithin = 90 * time.Second
)

// owed is a record that late evidence may have outdated. An open verdict's has no Until.
type owed struct {
	id string
	affected.End
}

// reviewNext reviews one record, if any is due. tried holds the watermark of each one's last try.
func (n *Node) reviewNext(ctx context.Context, v *View, tried map[string]clock.Time) (cost time.Duration, due bool) {
	next, due := v.dueForReview(tried)
	if !due {
		return 0, false
	}
	tried[next.id] = v.Time
	crossed := &affected.Set{Partial: true}
	if open := v.lastOpenVersion(next.id); open != nil {
		until := next.Until
		if until == 0 && open.OutOfSight() {
			until = open.Measured
		}
		looking, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		var err error
		cost, err = n.host.Look(looking, v.Time, host.AtLeisure, func(e engine.Lookup) { crossed = e.Crossed(v.Affected[next.id].AsSurveyed(open), until) })
		if err != nil {
			n.log.Debug("could not review what an incident hurt", "verdict", next.id, "cause", err)
			return cost, true
		}
		crossed.Partial = crossed.Partial || next.Until != 0 && v.Time.Sub(next.Late) > reviewWithin
	}
	through := v.Time
	if next.Until != 0 {
		through = through.Add(-backlogPause)
	}
	updates := affected.Review(next.id, v.Affected[next.id], crossed, through)
	n.logAffected(ctx, updates, 1)
	return cost, true
}

// dueForReview returns the record that has waited longest. It forgets those that owe nothing.
func (v *View) dueForReview(tried map[string]clock.Time) (next owed, due bool) {
	consider := func(o owed) {
		record, quiet := v.Affected[o.id], v.Time.Sub(o.Late) >= backlogPause
		if !record.Owes(o.Late) {
			delete(tried, o.id)
			return
		}
		// While late evidence keeps coming, each waits as long as a survey.
		ready := quiet && v.Time.Sub(tried[o.id]) >= resurveyAfter || v.Time.Sub(max(tried[o.id], record.Reviewed, record.Began, o.Until)) >= surveyPeriod(record)
		if ready && (!due || tried[o.id] < tried[next.id]) {
			next, due = o, true
		}
	}
	for id, end := range v.Arrears.Ends {
		consider(owed{id, end})
	}
	for i := range v.Verdicts {
		if open := &v.Verdicts[i]; affected.Grows(open) {
			consider(owed{open.ID, affected.End{Late: v.Arrears.LateFor(open)}})
		}
	}
	return next, due
}

// lastOpenVersion is nil if the state has forgotten it.
func (v *View) lastOpenVersion(id string) *verdict.Verdict {
	found, known := v.Verdict(id)
	if !known {
		return nil
	} else if found.Open() {
		return &found
	}
	open, _ := lastOpen(v.Changes, &found)
	return open
}

// isFinal reports whether an ended verdict's record has taken in all evidence of its time, and none of the sites still owes any. No sites stands for all.
func (v *View) isFinal(id string, sites []string) bool {
	record, end := v.Affected[id], v.Arrears.Ends[id]
	return !record.Pending && !record.Owes(end.Late) && v.heardSince(end.Until, sites)
}

func (v *View) heardSince(at clock.Time, sites []string) bool {
	return !slices.ContainsFunc(v.Lagging, func(lags state.SiteTime) bool {
		return lags.Newest < at && (sites == nil || slices.Contains(sites, lags.Site))
	})
}
