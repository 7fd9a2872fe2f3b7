package alert

import (
	"cmp"
	"fmt"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// faults returns the alerts about verdicts, firing or lately ended.
func faults(r Reading) (alerts []Alert) {
	h := readHistory(r)
	for _, e := range h.episodes {
		if ends := e.ended(r); ends == 0 || r.Now.Sub(ends) <= remember || len(e.rest) > 0 {
			alerts = append(alerts, e.alerts(r)...)
		}
	}
	for _, ev := range h.events {
		if ev.storm != nil {
			alerts = append(alerts, ev.alert(r))
		}
	}
	return slices.DeleteFunc(alerts, func(a Alert) bool { return a.doubt == nil && a.Ends != 0 && r.Now.Sub(a.Ends) > remember })
}

// ended goes by the watermark after a repair, and not by the clock, since a cluster that is behind would not have seen the fault return.
func (e *episode) ended(r Reading) clock.Time {
	if e.outcome == outcomeCleared && r.Answer.Watermark < e.ends || e.outcome == outcomeUnconfirmed && r.Now < e.ends {
		return 0
	}
	return e.ends
}

func (e *episode) alerts(r Reading) (alerts []Alert) {
	a := Alert{Name: Fault, Subject: e.claim.ID, Verdict: e.latest, Ends: e.ended(r)}
	for i, stage := range e.stages {
		if a.Labelled, a.Starts, a.Under = stage.Verdict, stage.Watermark, ""; stage.under != nil {
			a.Labelled, a.Under = new(*stage.Verdict), stage.under.key()
			a.Labelled.Severity = verdict.Warning
		}
		if i+1 < len(e.stages) {
			old := a
			old.Ends, old.Outcome, old.Summary = e.stages[i+1].Watermark, outcomeReplaced, "Goes on under other labels: "+report.Trouble(e.claim)
			alerts = append(alerts, old)
		}
	}
	if a.Summary = e.summary(a.Ends != 0); e.lost != 0 {
		return append(alerts, e.standFor(a, r)...)
	}
	if group, hurt := e.latest.FailedWith(r.Answer.Verdicts); e.listed && len(group) > 1 {
		a.Summary += fmt.Sprintf(" In all, %d prefixes with %.1f%% of traffic failed together.", hurt.Prefixes, 100*hurt.TrafficShare)
	}
	if a.Ends == 0 {
		a.news = fmt.Sprint(e.earlier, len(e.stages), e.claim.Place, e.claim.ASNs, e.latest.State == verdict.Undetermined && e.claim.State == verdict.Named)
	}
	return append(alerts, e.standFor(a, r)...)
}

// key is that of the page of an episode, or of a storm.
func (e *episode) key() string {
	page := Alert{Name: Fault, Subject: e.labelled().ID}
	if e == e.event.storm {
		page.Name = Storm
	}
	return page.key()
}

const lostFromSight = "Lost from sight with no proof of repair: "

// counted is the claim with the count of what it hurt. The history has it as it was named, before that was made.
func (e *episode) counted() *verdict.Verdict {
	was, is := e.claim.Impact, e.latest.Impact
	if was == nil || is == nil || !was.Sample || is.Sample {
		return e.claim
	}
	claim, impact := *e.claim, *was
	impact.Sites, impact.Prefixes, impact.Sample = is.Sites, is.Prefixes, false
	claim.Impact = &impact
	return &claim
}

func (e *episode) summary(ended bool) string {
	switch what, v := report.Trouble(e.counted()), e.latest; {
	case e.outcome == outcomeCleared && ended:
		return "Over: " + what
	case e.outcome == outcomeCleared:
		return "Stopped, and watched in case it comes back: " + what
	case e.outcome == outcomeMerged:
		return "Now part of " + cmp.Or(v.MergedInto, "another incident") + ": " + what
	case e.outcome == outcomeClosed:
		return fmt.Sprintf("Closed by %s, with no proof of repair (%s): %s", v.Closed.By, v.Closed.Note, what)
	case e.outcome == outcomeNoFault:
		return "No fault in the network after all: " + what
	case e.outcome == outcomeRefuted:
		return "No longer explains the harm, and what is left of that does not page: " + what
	case e.outcome == outcomeLongerRoute:
		return "Still slower, and taken for a longer route: " + what
	case e.outcome == outcomeMaintenance:
		return "Within planned work: " + what
	case e.outcome == outcomeReplaced:
		return "Seen again: " + what
	case e.outcome == outcomeUnconfirmed, e.lost != 0:
		return lostFromSight + what
	case v.State == verdict.Named:
		return what + ". Call " + report.Contact(e.claim) + report.Unsure(e.claim) + "."
	case e.claim.State == verdict.Named:
		return "Not known to be repaired, and no longer named: " + what + " (" + v.Reason + ")"
	default:
		return what + ". No culprit is named: " + v.Reason + "."
	}
}
