package alert

import (
	"cmp"
	"fmt"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// stopsPaging returns when and how an episode's alert ended, or 0 while it fires.
func (e *episode) stopsPaging(r Reading) (clock.Time, string) {
	if e.lost != 0 {
		return e.lost, outcomeUnconfirmed
	}
	return e.settled(r)
}

// settled is stopsPaging, but waits for the end of a fault that was lost from sight.
func (e *episode) settled(r Reading) (clock.Time, string) { return e.ended(r), e.outcome }

// jointEnd returns how several faults have ended, or 0 while any has not. It is a repair only if each that ended by itself was one.
func jointEnd(faults []*episode, r Reading, end func(*episode, Reading) (clock.Time, string)) (ends clock.Time, outcome string) {
	rank := func(outcome string) int {
		return slices.Index([]string{outcomeReplaced, outcomeMerged, outcomeNoFault, outcomeCleared, outcomeLongerRoute, outcomeRefuted, outcomeMaintenance, outcomeClosed, outcomeUnconfirmed}, outcome)
	}
	for _, e := range faults {
		at, how := end(e, r)
		if at == 0 {
			return 0, ""
		}
		if ends = max(ends, at); rank(how) > rank(outcome) {
			outcome = how
		}
	}
	return ends, outcome
}

// goingOn returns the latest versions of the faults that are open and in sight, the widest first.
func goingOn(faults []*episode) (open []*verdict.Verdict) {
	for _, e := range faults {
		if e.ends == 0 && e.lost == 0 {
			open = append(open, e.latest)
		}
	}
	share := func(v *verdict.Verdict) float64 { return cmp.Or(v.Impact, &verdict.Impact{}).TrafficShare }
	slices.SortStableFunc(open, func(a, b *verdict.Verdict) int { return cmp.Compare(share(b), share(a)) })
	return open
}

func idsOf(verdicts []*verdict.Verdict) string {
	ids := make([]string, len(verdicts))
	for i, v := range verdicts {
		ids[i] = v.ID
	}
	return report.List(ids)
}

// alert is the page of an event that has become a storm. It carries the widest verdict that has no page of its own, if there is one.
func (ev *event) alert(r Reading) Alert {
	first, open := ev.storm.labelled(), goingOn(ev.faults)
	a := Alert{Name: Storm, Subject: first.ID, Starts: first.Watermark, Labelled: first, Verdict: ev.faults[0].latest}
	a.Summary = fmt.Sprintf("%d faults began together at %s.", ev.count(ev.faults), report.Time(ev.since))
	// No warning shares its labels, so only the storm itself can hold the pager's incident open.
	if a.Ends, a.Outcome = jointEnd(ev.faults, r, (*episode).settled); len(open) == 0 {
		a.Summary += " None is still seen." + unrepaired(ev.faults)
		return a
	}
	unpaged := slices.DeleteFunc(slices.Clone(ev.faults), func(e *episode) bool { return slices.Contains(ev.pages, e) })
	a.Verdict, a.news = append(goingOn(unpaged), open...)[0], fmt.Sprint(len(ev.faults))
	a.Summary += fmt.Sprintf(" These go on: %s. Among them: %s.", idsOf(open), report.Trouble(a.Verdict))
	return a
}

// unrepaired words which of the faults were lost from sight and not seen again, or returns "".
func unrepaired(faults []*episode) string {
	var lost []*verdict.Verdict
	for _, e := range faults {
		if e.lost != 0 && e.outcome != outcomeCleared && e.outcome != outcomeReplaced {
			lost = append(lost, e.latest)
		}
	}
	if lost == nil {
		return ""
	}
	return " No repair was seen of " + idsOf(lost) + "."
}

// standFor has an episode's page fire until the faults under it have stopped too. A warning then holds its incident open while any is unconfirmed.
func (e *episode) standFor(a Alert, r Reading) []Alert {
	faults, warning := append([]*episode{e}, e.rest...), a
	warning.Name = Unconfirmed
	warning.Ends, warning.Outcome = jointEnd(faults, r, (*episode).settled)
	if a.Ends, a.Outcome = jointEnd(faults, r, (*episode).stopsPaging); e.lost != 0 {
		a.Summary = lostFromSight + report.Trouble(e.claim)
	}
	if open := goingOn(e.rest); len(open) > 0 {
		a.Summary += " This page also stands for these, which began with it: " + idsOf(open) + "."
	} else if lost := unrepaired(e.rest); lost != "" && a.Ends != 0 {
		a.Summary = "Not all that this page stands for is known to be over." + lost
		warning.Summary = a.Summary
	}
	if e.lost == 0 && (a.Ends == 0 || warning.Ends == a.Ends) {
		a.Outcome = warning.Outcome
		return []Alert{a}
	}
	if warning.Starts, warning.news = cmp.Or(e.lost, a.Ends), ""; a.Ends != 0 {
		a.doubt = &warning
	}
	return []Alert{warning, a}
}
