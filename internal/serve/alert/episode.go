package alert

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// A fault that has cleared fires on for quietFor, so that trouble which comes back each minute pages once.
// One that has come back before gets as long as a solver keeps its id.
const quietFor, quietAgainFor = time.Minute, 90 * time.Second

// episode is one page: it runs from when a verdict deserves an alert until it has ended, or is seen again after it was lost from sight.
// Turning undetermined does not end it, since silence is no repair.
type episode struct {
	// stages are the versions that gave the alert its labels. Alertmanager knows an alert by
	// those, so new ones page again: that is right only if the fault has grown, or has come to be some other network's.
	stages []stage
	// claim is the last named version, or else the last open one.
	claim, latest *verdict.Verdict
	// lost is when it stopped paging for want of evidence, or 0.
	lost clock.Time
	// ends and outcome are unset while it lasts. After a repair, ends may lie ahead.
	ends    clock.Time
	outcome string
	listed  bool
	// earlier counts the verdict's episodes before this one.
	earlier int
	// event is set once it is critical, and rest holds the other faults that its page stands for.
	event *event
	rest  []*episode
}

// A stage that is under another's page alerts only as a warning.
type stage struct {
	*verdict.Verdict
	under *episode
}

// closings gives the outcome for each way in which a verdict is closed.
var closings = map[verdict.ReasonCode]string{
	verdict.Merged: outcomeMerged, verdict.ClosedByHand: outcomeClosed, verdict.NoFault: outcomeNoFault, verdict.Expired: outcomeUnconfirmed,
	verdict.LongerRoute: outcomeLongerRoute,
}

func (e *episode) starts() clock.Time { return e.stages[0].Watermark }

func (e *episode) labelled() *verdict.Verdict { return e.stages[len(e.stages)-1].Verdict }

func (e *episode) fires(at clock.Time) bool { return e.lost == 0 && (e.ends == 0 || e.ends > at) }

// gone is when it stopped paging with no proof of repair, or 0.
func (e *episode) gone() clock.Time {
	if e.outcome == outcomeCleared {
		return e.lost
	}
	return cmp.Or(e.lost, e.ends)
}

// takes reports whether a version belongs to this episode, and does not begin another.
func (e *episode) takes(v *verdict.Verdict) bool {
	switch {
	case v.RefutedAt > e.labelled().RefutedAt:
		return false
	case !v.Open(), v.Maintenance != "":
		return true
	case e.ends != 0:
		return e.gone() == 0 && v.Watermark < e.ends
	}
	return e.lost == 0 || v.Unconfirmed
}

// isOfRefuted reports whether the episode still pages for a name that a version has given up.
func (e *episode) isOfRefuted(v *verdict.Verdict) bool {
	return v.RefutedAt > e.labelled().RefutedAt && (e.ends == 0 || e.ends > v.RefutedAt)
}

// follow takes the next version. One that is not logged among the changes has a time that moves with each answer.
func (e *episode) follow(v *verdict.Verdict, logged bool) {
	if e.latest != nil && e.latest.Closed != nil {
		return // A solver that has yet to hear of a close may still clear it.
	}
	switch e.latest = v; {
	case v.Closed != nil:
		e.end(v.Closed.At, cmp.Or(closings[v.ReasonCode], outcomeUnconfirmed))
	case v.State == verdict.Cleared && e.lost != 0:
		e.end(v.Watermark, outcomeCleared)
	case v.State == verdict.Cleared && v.Recurrences > 0:
		e.end(v.Watermark.Add(quietAgainFor), outcomeCleared)
	case v.State == verdict.Cleared:
		e.end(v.Watermark.Add(quietFor), outcomeCleared)
	case v.Maintenance != "":
		if e.fires(v.Watermark) {
			e.ends = 0 // It has come back before its repair was told.
		}
		e.end(v.Watermark, outcomeMaintenance)
	case v.Unconfirmed:
		e.lost, e.ends, e.outcome = cmp.Or(e.lost, v.Watermark), 0, ""
	default:
		// A storm's page has no labels to silence it by, so the pages before it need no new ones.
		frozen := e.event != nil && e.event.storm != nil && slices.Contains(e.event.pages, e)
		if last := e.labelled(); !frozen && (v.Graded().Above(last.Graded()) || otherParty(last, v) || logged && (firstParty(last, v) || leftSite(last, v))) {
			e.stages = append(e.stages, stage{Verdict: v})
		}
		if v.State == verdict.Named || e.claim.State != verdict.Named {
			e.claim = v
		}
		e.ends, e.outcome = 0, ""
	}
}

// end keeps the first end. None precedes the last start, which Alertmanager would refuse.
func (e *episode) end(at clock.Time, outcome string) {
	if e.ends == 0 {
		e.ends, e.outcome = max(at, e.labelled().Watermark, e.lost), outcome
	}
}

// otherParty reports whether a network that was first named has no part after all, or one that was not even suspected has.
// A silence on the first must not hide the fault, and the other's route must hear of it. A lost name says neither.
func otherParty(first, now *verdict.Verdict) bool {
	if len(first.ASNs) == 0 || len(now.ASNs) == 0 && now.State != verdict.Named {
		return false
	}
	return lacks(now.ASNs, parties(first)) || lacks(first.ASNs, parties(now))
}

func lacks(these, those []uint32) bool {
	return slices.ContainsFunc(those, func(asn uint32) bool { return !slices.Contains(these, asn) })
}

// leftSite reports whether harm that was one site's alone is no longer. A silence on that site must not hide it.
func leftSite(first, now *verdict.Verdict) bool { return first.Site != "" && now.Site != first.Site }

// firstParty reports whether a fault that was nobody's now has a network, by which it can be routed or silenced.
func firstParty(first, now *verdict.Verdict) bool {
	return len(first.ASNs) == 0 && len(parties(now)) > 0
}

// parties returns the numbers of the networks that surely have a part in the fault.
// An alert keeps its first labels, so a silence on any other would hide it for good.
func parties(v *verdict.Verdict) (asns []uint32) {
	sure, _ := report.Parties(v)
	for _, o := range sure {
		asns = append(asns, o.ASN)
	}
	return asns
}
