package score

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// Outage is a stretch of scenario time in which the cluster or all agents were away.
type Outage struct{ FromS, ToS float64 }

// Stray is a verdict that at no time named or suspected the place of anything that was wrong.
type Stray struct {
	ID  string  `json:"id"`
	AtS float64 `json:"at_s"`
	// Calm is set if nothing at all had been wrong in the minute before it appeared.
	Calm bool `json:"calm"`
	// Said is its first version, in the scenario's ids.
	Said string `json:"said"`
}

// judgeLives sets what each fault's verdicts did wrong after they appeared. faults has an entry for each of the scenario's events.
func (t *tracker) judgeLives(faults []Fault, endS float64) {
	for _, tr := range t.tracks {
		for i := 1; i < len(tr.versions); i++ {
			if last, next := &tr.versions[i-1], &tr.versions[i]; last.open() && !next.open() {
				t.judgeEnd(last, next, faults)
			}
		}
	}
	for _, ep := range t.episodes {
		if ep.isFault() {
			faults[ep.events[0]].SecondID, faults[ep.events[0]].Unmerged = t.secondID(ep)
			faults[t.eventAt(ep, ep.end())].Stuck = t.stuck(ep, endS)
			faults[ep.events[0]].Hidden = t.hidden(ep, endS)
		}
	}
}

// hidden says when a fault had gone on for DeadlineS with no open verdict that may be about it. Only the seconds count in which probes could see it.
func (t *tracker) hidden(ep *episode, endS float64) string {
	if !t.Watched || t.trafficAcross(ep.Event) < plainTraffic {
		return ""
	}
	unshownS := 0
	for atS := ep.AtS; atS < min(ep.end(), endS); atS++ {
		if slices.ContainsFunc(t.tracks, func(tr *track) bool { v := tr.at(atS); return v != nil && v.open() && slices.Contains(v.about, ep) }) {
			unshownS = 0
		} else if unshownS += count(ep.goesOn(atS) && !t.outOfSight(ep, atS)); unshownS >= DeadlineS {
			return fmt.Sprintf("no verdict in the %d s of harm up to %.1f s", DeadlineS, atS)
		}
	}
	return ""
}

func (t *tracker) outOfSight(ep *episode, atS float64) bool {
	return slices.ContainsFunc(t.Outages, func(o Outage) bool { return o.FromS <= atS && atS < o.ToS }) || t.isDrained(ep, atS)
}

// judgeEnd judges the end of a verdict against each fault that it was about.
func (t *tracker) judgeEnd(last, next *version, faults []Fault) {
	atS, how := next.read.from, "gone"
	switch v := next.Verdict; {
	case v == nil:
	case v.State == verdict.Cleared:
		how = "cleared"
	case v.ReasonCode == verdict.ClosedByHand, t.heir(v, atS).standsFor(last),
		v.ReasonCode == verdict.Expired && last.Unconfirmed:
		return
	case t.heir(v, atS) != nil:
		how = "merged into " + v.MergedInto + ", which is about another fault,"
	default:
		how = "closed as " + string(v.ReasonCode)
	}
	// Where something that it was about has ended, the verdict may have ended for that.
	unexplained := !slices.ContainsFunc(last.about, func(ep *episode) bool { return !ep.goesOn(atS) && ep.AtS+lagS <= atS })
	for _, ep := range last.about {
		f := &faults[t.eventAt(ep, atS)]
		if !ep.isFault() || last.tie < byName && (!last.only(ep) && (last.tie == byTime || !unexplained || t.hasSickEnd(last))) {
			continue
		}
		if !ep.goesOn(atS) {
			f.ClearedInPause = f.ClearedInPause || ep.spells[0].to <= atS && atS < ep.end() && !t.isShown(ep, atS)
			continue
		}
		// A verdict that named the fault resolves its page by ending, whatever else is open.
		wrong := last.tie == byName && unexplained || !t.isShown(ep, atS) && (how == "cleared" || !t.isOfLimitedHost(last.Verdict, ep.Event))
		if wrong && f.FalseAllClear == "" {
			f.FalseAllClear = fmt.Sprintf("%s was %s at %.1f s", last.ID, how, atS)
			if t.isShown(ep, atS) {
				f.FalseAllClear += ", though another stayed open"
			}
		}
	}
}

func (t *tracker) hasSickEnd(v *version) bool {
	return slices.ContainsFunc(v.about, func(ep *episode) bool { return !ep.isFault() })
}

// isShown reports whether some open verdict is about an episode: by its place, or because nothing else is wrong.
func (t *tracker) isShown(ep *episode, atS float64) bool {
	return slices.ContainsFunc(t.tracks, func(tr *track) bool {
		v := tr.at(atS)
		return v != nil && v.open() && (v.only(ep) || v.tie > byTime && slices.Contains(v.about, ep))
	})
}

// isOfLimitedHost reports whether a verdict suspects only one host, which limits its replies and loses far more than an even fault could take.
func (j *Judge) isOfLimitedHost(v *verdict.Verdict, e *scenario.Event) bool {
	if e.Kind != scenario.LinkLoss || e.BurstMs > 0 || e.FlowShare > 0 || v.State != verdict.Undetermined || v.Loss < 10*e.Loss || len(v.Candidates) != 1 {
		return false
	}
	suspect := &v.Candidates[0]
	if suspect.Scope != verdict.ScopeDestination || len(suspect.Prefixes) != 1 {
		return false
	}
	host := j.hosts.prefixes[suspect.Prefixes[0]]
	return host != nil && host.ReplyRate > 0
}

// secondID lists the verdicts whose place covered this fault and no other, if there were several.
// unmerged is set if more than one of them was never merged into another. One that was closed by hand is owed a successor.
func (t *tracker) secondID(ep *episode) (ids string, unmerged bool) {
	var said []string
	apart, closed := 0, 0
	for _, tr := range t.tracks {
		i := slices.IndexFunc(tr.versions, func(v version) bool {
			return v.open() && v.tie > byTime && v.only(ep) && v.read.from >= ep.AtS && v.read.from <= ep.end()
		})
		// One that was there before, and has no name, came of something else.
		if i < 0 || tr.versions[0].read.from < ep.AtS && tr.versions[i].tie < byName {
			continue
		}
		said = append(said, fmt.Sprintf("%s %s at %.1f s", tr.id, tr.versions[i].State, tr.versions[i].read.from))
		closed += count(slices.ContainsFunc(tr.versions, func(v version) bool { return v.Verdict != nil && v.ReasonCode == verdict.ClosedByHand }))
		if slices.ContainsFunc(tr.versions, func(v version) bool { return v.Verdict != nil && v.MergedInto != "" }) {
			said[len(said)-1] += ", later merged"
		} else {
			apart++
		}
	}
	if len(said) < 2+closed {
		return "", false
	}
	return strings.Join(said, "; "), apart > 1+closed
}

// stuck says which verdict was still open when probes had had graceS to see a fault's repair.
func (t *tracker) stuck(ep *episode, endS float64) string {
	for _, tr := range t.tracks {
		if v := tr.at(ep.end() + graceS); v == nil || !v.open() || !slices.Contains(v.about, ep) {
			continue
		}
		due := t.inSightFrom(ep) + graceS
		v := tr.at(due)
		if due >= endS || !v.open() || !slices.Contains(v.about, ep) || t.hasExcuse(v, ep, span{due - graceS, due}) {
			continue
		}
		until := "the end"
		if i := slices.IndexFunc(tr.versions, func(o version) bool { return o.read.from > due && !o.open() }); i >= 0 {
			until = fmt.Sprintf("%.1f s", tr.versions[i].read.from)
		}
		return fmt.Sprintf("%s was still %s at %.1f s, %d s after the repair could be seen, and until %s", tr.id, strings.TrimSpace(fmt.Sprint(v.State, " ", v.ReasonCode)), due, graceS, until)
	}
	return ""
}

// hasExcuse reports whether something other than the episode may have kept a verdict open through a span.
func (t *tracker) hasExcuse(v *version, ep *episode, during span) bool {
	if !t.Watched && (v.ReasonCode == verdict.Unwatched || v.ReasonCode == verdict.Unprobed) {
		return true
	}
	return slices.ContainsFunc(t.episodes, func(other *episode) bool {
		if other == ep || other.end() <= during.from || other.AtS > during.to {
			return false
		}
		return slices.Contains(v.about, other) || v.ReasonCode == verdict.Covered || v.State != verdict.Named && other.mayCause(v.Symptom, during)
	})
}

// inSightFrom returns the first time after a repair from which probes crossed the place, and were heard of, for graceS.
func (t *tracker) inSightFrom(ep *episode) float64 {
	changes := []float64{ep.end()}
	for _, o := range t.Outages {
		changes = append(changes, o.FromS, o.ToS)
	}
	for _, e := range t.view.Scenario.Events {
		if e.Kind == scenario.LinkCost {
			changes = append(changes, e.AtS, end(&e))
		}
	}
	slices.Sort(changes)
	from := math.Inf(1)
	for _, atS := range changes {
		switch {
		case atS < ep.end():
		case atS >= from+graceS || math.IsInf(atS, 1):
			return from
		case t.outOfSight(ep, atS):
			from = math.Inf(1)
		default:
			from = min(from, atS)
		}
	}
	return from
}

// isDrained reports whether the routes at a time take the probes, or the replies, that crossed a fault elsewhere.
func (t *tracker) isDrained(ep *episode, atS float64) bool {
	if t.routedSince(atS) == t.routedSince(ep.AtS) {
		return false
	}
	was, is := t.surveyAt(ep.AtS), t.surveyAt(atS)
	return !slices.ContainsFunc(t.view.Affected(ep.Event), func(l survey.Link) bool {
		return is.Use(l).Probes > 0 || was.Use(l).Probes == 0 && is.Use(l).Replies+is.Use(l).BetweenSites > 0
	})
}

// strays lists the verdicts that were never tied to anything by their place, unless a sick target or agent may have caused them.
func (t *tracker) strays() (all []Stray) {
	for _, tr := range t.tracks {
		first := &tr.versions[0]
		var around []*episode
		for _, ep := range t.episodes {
			if first.open() && ep.mayCause(first.Symptom, span{first.read.from, first.read.from}) {
				around = append(around, ep)
			}
		}
		placed := slices.ContainsFunc(tr.versions, func(v version) bool { return v.tie > byTime })
		if first.open() && (len(around) == 0 || !placed && !t.hasSickEnd(&version{about: around})) {
			all = append(all, Stray{tr.id, first.read.from, len(around) == 0, t.summarise(first.Verdict, first.read.from)})
		}
	}
	return all
}

// noticed reports whether an event had a verdict of any kind within noticeS.
func (t *tracker) noticed(event int) bool {
	e := &t.view.Scenario.Events[event]
	ep := t.episodes[slices.IndexFunc(t.episodes, func(ep *episode) bool { return slices.Contains(ep.events, event) })]
	early := span{e.AtS, e.AtS + noticeS}
	return slices.ContainsFunc(t.tracks, func(tr *track) bool {
		return slices.ContainsFunc(tr.versions, func(v version) bool {
			if !v.open() || !v.read.meets(early) || !v.only(ep) && v.tie == byTime {
				return false
			}
			// One from before the fault, that only happens to be open, tells nobody of it.
			return slices.Contains(v.about, ep) && cmp.Or(v.tie > byTime, tr.versions[0].read.from >= ep.AtS)
		})
	})
}
