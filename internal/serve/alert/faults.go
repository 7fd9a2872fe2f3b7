package alert

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// A fault that has cleared fires on for quietFor, so that trouble which comes back each minute pages once.
// One that has come back before gets as long as a solver keeps its id.
const quietFor, quietAgainFor = time.Minute, 90 * time.Second

// episode runs from when a verdict deserves an alert until it has cleared for good.
// Turning undetermined does not end it, since silence is no repair.
type episode struct {
	// stages are the versions that gave the alert its labels. Alertmanager knows an alert by
	// those, so new ones page again: that is right only if the fault has grown, or has come to be some other network's.
	stages []*verdict.Verdict
	// claim is the last named version, or else the last open one.
	claim, latest *verdict.Verdict
	// ends is 0 unless it has cleared, and may lie ahead.
	ends clock.Time
	// gone is when it was last listed, if it left without clearing.
	gone clock.Time
	// unseen says that nothing probed its place by then, so that no other fault can have taken it in.
	unseen bool
	listed bool
	// earlier counts the verdict's episodes before this one.
	earlier int
	// behind is an episode that covered it when it began.
	behind *episode
}

func (e *episode) starts() clock.Time { return e.stages[0].Watermark }

// follow takes the next version. One that is not logged among the changes has a time that moves with each answer.
func (e *episode) follow(v *verdict.Verdict, logged bool) {
	if v.State == verdict.Cleared {
		quiet := quietFor
		if v.Recurrences > 0 {
			quiet = quietAgainFor
		}
		e.ends, e.latest = cmp.Or(e.ends, v.Watermark.Add(quiet)), v
		return
	}
	if last := e.stages[len(e.stages)-1]; v.Graded().Above(last.Graded()) || otherParty(last, v) || logged && (firstParty(last, v) || leftSite(last, v)) {
		e.stages = append(e.stages, v)
	}
	if v.State == verdict.Named || e.claim.State != verdict.Named {
		e.claim = v
	}
	e.ends, e.latest = 0, v
}

// otherParty reports whether a network that was first named has given way to another. A silence on the first must not hide it.
func otherParty(first, now *verdict.Verdict) bool {
	lacks := func(these, those []uint32) bool {
		return slices.ContainsFunc(those, func(asn uint32) bool { return !slices.Contains(these, asn) })
	}
	named := parties(first)
	return lacks(now.ASNs, named) && lacks(named, now.ASNs)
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

func faults(r Reading) (alerts []Alert) {
	var episodes []*episode
	latest := map[string]*episode{}
	step := func(v *verdict.Verdict, logged bool) *episode {
		e := latest[v.ID]
		switch {
		case e != nil && (e.ends == 0 || v.Watermark < e.ends || v.State == verdict.Cleared):
			e.follow(v, logged)
		case v.Graded() != verdict.Info && (v.State != verdict.Cleared || logged):
			previous := e
			if e = (&episode{stages: []*verdict.Verdict{v}, claim: v, latest: v}); previous != nil {
				e.earlier = previous.earlier + 1
			}
			if logged && previous == nil {
				e.behind = covering(episodes, v)
			}
			// It begins with its end if the history has lost its start.
			e.follow(v, logged)
			episodes, latest[v.ID] = append(episodes, e), e
		}
		return e
	}
	for i := range r.Changes {
		step(&r.Changes[i], true)
	}
	for i := range r.Past {
		if v := &r.Past[i]; latest[v.ID] == nil {
			step(v, true)
		}
	}
	for i := range r.Answer.Verdicts {
		if e := step(&r.Answer.Verdicts[i], false); e != nil {
			e.listed = true
		}
	}
	for _, e := range episodes {
		if e.ends == 0 && !e.listed {
			last, _ := r.Last(e.claim.ID)
			e.gone, e.unseen = max(last.Watermark, e.latest.Watermark), last.OutOfSight()
		}
	}
	for _, e := range episodes {
		alerts = append(alerts, e.alerts(r, episodes)...)
	}
	return slices.DeleteFunc(alerts, func(a Alert) bool { return a.Ends != 0 && r.Now.Sub(a.Ends) > remember })
}

// outlived reports whether some other fault that could have taken it in was alerted by about then, and went on.
// If none was, a verdict that vanished then cannot have been merged: the engine lost it.
func (e *episode) outlived(episodes []*episode, then clock.Time) bool {
	for _, o := range episodes {
		if mayAbsorb(o.claim, e.claim) && o.starts() <= then.Add(patience) && (max(o.ends, o.gone) > then.Add(quietFor) || o.ends == 0 && o.listed) {
			return true
		}
	}
	return false
}

// mayAbsorb asks more for harm with no name, which can also go for other reasons: it must have begun with the other, or suspect its link.
func mayAbsorb(other, v *verdict.Verdict) bool {
	suspected := func(l verdict.Link) bool {
		return slices.ContainsFunc(v.Candidates, func(p verdict.Place) bool {
			return slices.ContainsFunc(p.Links, func(c verdict.Link) bool { return c.Far == l.Far })
		})
	}
	return other.Symptom == v.Symptom &&
		(v.State == verdict.Named || other.Since.Sub(v.Since).Abs() <= patience || slices.ContainsFunc(other.Links, suspected))
}

func (e *episode) alerts(r Reading, all []*episode) (alerts []Alert) {
	a := Alert{Name: Fault, Subject: e.claim.ID, Verdict: e.latest, Ends: e.gone}
	// It ends by the watermark and not by the clock, since a cluster that is behind would not have seen it return.
	if e.ends != 0 && r.Answer.Watermark >= e.ends {
		a.Ends = e.ends
	}
	if a.Ends != 0 && r.Now.Sub(a.Ends) > remember+unconfirmedFor {
		return nil
	}
	for i, stage := range e.stages {
		if a.Labelled, a.Starts = stage, stage.Watermark; i+1 < len(e.stages) {
			old := a
			old.Ends, old.Outcome, old.Summary = e.stages[i+1].Watermark, outcomeReplaced, "Goes on under other labels: "+report.Trouble(e.claim)
			alerts = append(alerts, old)
		}
	}
	a.Summary, a.Outcome = e.summary(a.Ends, all)
	if group, hurt := e.latest.FailedWith(r.Answer.Verdicts); e.listed && len(group) > 1 {
		a.Summary += fmt.Sprintf(" In all, %d prefixes with %.1f%% of traffic failed together.", hurt.Prefixes, 100*hurt.TrafficShare)
	}
	if e.held(r) && a.Outcome != outcomeUnconfirmed {
		return nil
	}
	if a.Ends == 0 {
		a.news = fmt.Sprint(e.earlier, len(e.stages), e.claim.Place, e.claim.ASNs, e.latest.State == verdict.Undetermined && e.claim.State == verdict.Named)
	}
	if a.Outcome == outcomeUnconfirmed {
		warning := a
		warning.Name, warning.Starts, warning.Ends, warning.Outcome = Unconfirmed, a.Ends, 0, ""
		if until := a.Ends.Add(unconfirmedFor); r.Now > until {
			warning.Ends, warning.Outcome = until, outcomeUnconfirmed
		}
		alerts = append(alerts, warning)
	}
	return append(alerts, a)
}

func (e *episode) summary(ended clock.Time, all []*episode) (summary, outcome string) {
	what := report.Trouble(e.claim)
	switch {
	case e.ends != 0 && ended != 0:
		return "Over: " + what, outcomeCleared
	case e.ends != 0:
		return "Stopped, and watched in case it comes back: " + what, ""
	case e.listed && e.latest.State == verdict.Named:
		return what + ". Call " + report.Contact(e.claim) + report.Unsure(e.claim) + ".", ""
	case e.listed && e.claim.State == verdict.Named:
		return "Not known to be repaired, and no longer named: " + what + " (" + e.latest.Reason + ")", ""
	case e.listed:
		return what + ". No culprit is named: " + e.latest.Reason + ".", ""
	case e.latest.State == e.claim.State && !e.unseen && e.outlived(all, ended):
		return "Now part of another incident: " + what, outcomeMerged
	}
	return "Lost from sight with no proof of repair: " + what, outcomeUnconfirmed
}
