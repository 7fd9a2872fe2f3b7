// Package score judges a verdict history against the scenario that caused it.
package score

import (
	"cmp"
	"math"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

const (
	// graceS is how long after a fault's end a claim may still be read.
	graceS = 60
	// DeadlineS is the time that a fault has to be named in.
	DeadlineS = 90
)

// Outcome is the judgement of a claim.
type Outcome string

// The outcomes.
const (
	Right      Outcome = "right"
	Vague      Outcome = "vague"
	FalseBlame Outcome = "false_blame"
)

// Claim is one named verdict naming one place.
type Claim struct {
	Verdict verdict.Verdict `json:"verdict"`
	AtS     float64         `json:"at_s"`
	Outcome Outcome         `json:"outcome"`
	// Names is the place in the scenario's own ids.
	Names string `json:"names"`
	// Why explains any outcome but Right.
	Why   string `json:"why,omitempty"`
	reads []span
}

// Fault is an event that hurts traffic inside the network.
type Fault struct {
	Event scenario.Event `json:"event"`
	// What describes the fault with its addresses.
	What string `json:"what"`
	// Found is false for a miss.
	Found bool    `json:"found"`
	TimeS float64 `json:"time_to_verdict_s"`
	// Placed is set for a miss that an undetermined verdict of its own put in a few routers and one or two networks, after PlacedS.
	Placed  bool    `json:"placed,omitempty"`
	PlacedS float64 `json:"time_to_place_s,omitempty"`
	// Single is set if a right claim listed one link and no other.
	Single bool `json:"single_link"`
	// ClearS runs from the repair until the last right claim was withdrawn, or
	// the history ended. It is below 0 if the claim went while the fault lasted.
	ClearS float64 `json:"time_to_clear_s"`
	// IDs are the verdicts that were right about it. There should be one.
	IDs []string `json:"ids,omitempty"`
	// Why explains a miss.
	Why string `json:"why,omitempty"`
	// Unnoticed is set if it lay in the way of 0.01% of traffic, and had no verdict of any kind in its first 30 s.
	Unnoticed bool `json:"unnoticed,omitempty"`
	// FalseAllClear says which verdict was cleared, or went, while it lasted.
	FalseAllClear string `json:"false_all_clear,omitempty"`
	// Hidden says when it hurt traffic for DeadlineS, in sight of probes, with no open verdict. It is judged only in a watched run.
	Hidden string `json:"hidden,omitempty"`
	// Stuck says which verdict was still open 60 s after its repair, though probes crossed it.
	Stuck string `json:"stuck,omitempty"`
	// ClearedInPause is set if it flaps, and had no open verdict left as this spell paused.
	ClearedInPause bool `json:"cleared_in_pause,omitempty"`
	// SecondID lists its verdicts if it had several, and Unmerged is set unless they were all merged into one.
	// These and the times are set on the first event of a fault that changes or flaps.
	SecondID string `json:"second_id,omitempty"`
	Unmerged bool   `json:"unmerged,omitempty"`
	// Since and Ended are set if a verdict named it alone, and Ended only if that cleared.
	Since *Stamp `json:"since,omitempty"`
	Ended *Stamp `json:"ended,omitempty"`
	// Ceiling is set where it has been worked out.
	Ceiling *Ceiling `json:"ceiling,omitempty"`
}

// Report is the score of one run, or of several pooled.
type Report struct {
	Faults []Fault `json:"faults"`
	Claims []Claim `json:"claims"`
	Strays []Stray `json:"strays,omitempty"`
	// OpenInCalm are the verdicts that were open while nothing was wrong, and StalePages those that paged after all that they were about.
	OpenInCalm []Overstay `json:"open_in_calm,omitempty"`
	StalePages []Overstay `json:"stale_pages,omitempty"`
	// Seconds is the time that the history covers.
	Seconds float64 `json:"seconds"`
}

// span is a stretch of scenario time, both ends included.
type span struct{ from, to float64 }

// Judge scores histories of one scenario. It is not safe for concurrent use.
type Judge struct {
	// NoMirrors says that agents did not trace each other, so links that only
	// such traces would cross count as unseen.
	NoMirrors bool
	// Watched says that agents probed and reported throughout, except in Outages. Otherwise a verdict
	// which says that nobody watches its place is believed, and may stay open.
	Watched bool
	Outages []Outage

	view     *survey.Map
	surveys  map[float64]*survey.Survey
	hosts    *hosts
	crossed  crossedLinks
	settings map[string]*setting
}

// NewJudge prepares to score a scenario.
func NewJudge(sc *scenario.Scenario) *Judge {
	view := survey.NewMap(sc)
	return &Judge{view: view, surveys: map[float64]*survey.Survey{}, hosts: newHosts(view.Graph), crossed: crossedLinks{}, settings: map[string]*setting{}}
}

// Restage moves the judge to a scenario that differs from its first only in duration, and in events that change no route.
func (j *Judge) Restage(sc *scenario.Scenario) { j.view.Scenario = sc }

// Score judges every claim in a history, and times every fault.
func (j *Judge) Score(history []verdict.Line) Report {
	report := Report{Claims: claimsOf(history)}
	if len(history) > 0 {
		report.Seconds = history[len(history)-1].AtS
	}
	events := j.view.Scenario.Events
	faults := make([]Fault, len(events))
	for i := range report.Claims {
		j.judge(&report.Claims[i], faults, report.Seconds)
	}
	t := j.track(history)
	t.judgeLives(faults, report.Seconds)
	t.judgePlaced(faults)
	t.judgeTimes(faults, startOf(history))
	report.Claims, report.Strays = t.judgeNetworks(report.Claims), t.strays()
	report.OpenInCalm, report.StalePages = t.overstays()
	for i, fault := range faults {
		if !survey.IsFault(&events[i]) || events[i].AtS >= j.view.Scenario.DurationS {
			continue
		}
		fault.Event, fault.What = events[i], j.Describe(&events[i])
		fault.Unnoticed = (!fault.Found || fault.TimeS > noticeS) && !t.noticed(i) && j.trafficAcross(&events[i]) >= plainTraffic
		if !fault.Found {
			fault.Why = j.whyMissed(&events[i], history)
		}
		report.Faults = append(report.Faults, fault)
	}
	return report
}

// claimsOf lists the claims, each with the spans in which it could be read:
// from its line until a later line changes it.
func claimsOf(history []verdict.Line) []Claim {
	var claims []Claim
	index := map[[2]string]int{}
	for n, line := range history {
		read := span{line.AtS, history[min(n+1, len(history)-1)].AtS}
		for _, v := range line.Verdicts {
			if v.State != verdict.Named {
				continue
			}
			key := [2]string{v.ID, v.Claim()}
			i, seen := index[key]
			if !seen {
				i, index[key] = len(claims), len(claims)
				claims = append(claims, Claim{Verdict: v, AtS: line.AtS})
			}
			c := &claims[i]
			if last := len(c.reads) - 1; seen && c.reads[last].to == read.from {
				c.reads[last].to = read.to
			} else {
				c.reads = append(c.reads, read)
			}
		}
	}
	return claims
}

// judge sets a claim's outcome, and credits the faults that it is right about.
func (j *Judge) judge(c *Claim, faults []Fault, endS float64) {
	place := j.resolve(&c.Verdict.Place, span{c.AtS - graceS, c.reads[len(c.reads)-1].to})
	c.Names, c.Outcome = place.String(), Vague
	var excused []span
	var covered []int
	for i := range j.view.Scenario.Events {
		e := &j.view.Scenario.Events[i]
		window := span{e.AtS, j.nextRead(end(e) + graceS)}
		if symptom(e) != c.Verdict.Symptom || !slices.ContainsFunc(c.reads, window.meets) {
			continue
		}
		outcome, why := j.weigh(place, e, c.AtS)
		if outcome == FalseBlame {
			continue
		}
		excused = append(excused, window)
		if outcome == Right {
			c.Outcome, c.Why = Right, ""
			covered = append(covered, i)
		} else if c.Outcome != Right {
			c.Why = why
		}
	}
	if at, ok := firstOutside(c.reads, excused); ok {
		c.Outcome, c.Why = FalseBlame, j.whyFalse(c, at)
		// A guess that was false when it was made finds nothing by coming true.
		if at == c.AtS {
			return
		}
	}
	for _, i := range covered {
		e := &j.view.Scenario.Events[i]
		faults[i].credit(c, span{e.AtS, min(end(e), max(endS, e.AtS))})
	}
}

// nextRead returns the first time from atS on at which a claim could have been withdrawn. That takes a second after an outage.
func (j *Judge) nextRead(atS float64) float64 {
	for _, o := range j.Outages {
		if o.FromS <= atS {
			atS = max(atS, o.ToS+1)
		}
	}
	return atS
}

func (f *Fault) credit(c *Claim, active span) {
	for _, read := range c.reads {
		if !read.meets(span{active.from, active.to + graceS}) {
			continue
		}
		took, cleared := max(0, read.from-active.from), min(read.to-active.to, graceS)
		if !f.Found {
			f.Found, f.TimeS, f.ClearS = true, took, cleared
		}
		f.TimeS = min(f.TimeS, took)
		// A claim made after the repair may be about a relapse.
		if read.from <= active.to {
			f.ClearS = max(f.ClearS, cleared)
		}
	}
	f.Single = f.Single || len(c.Verdict.Links) == 1
	if !slices.Contains(f.IDs, c.Verdict.ID) {
		f.IDs = append(f.IDs, c.Verdict.ID)
	}
}

func (s span) meets(other span) bool { return s.from <= other.to && other.from <= s.to }

// firstOutside returns the first moment of the reads that no window holds.
func firstOutside(reads, windows []span) (at float64, ok bool) {
	slices.SortFunc(windows, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, read := range reads {
		at, held := read.from, false
		for _, w := range windows {
			if w.from <= at && at <= w.to {
				at, held = w.to, true
			}
		}
		if !held || at < read.to {
			return at, true
		}
	}
	return 0, false
}

func end(e *scenario.Event) float64 {
	if e.UntilS == 0 {
		return math.Inf(1)
	}
	return e.UntilS
}

// symptom returns what an event does to traffic, or "" if it is harmless.
func symptom(e *scenario.Event) verdict.Symptom {
	switch e.Kind {
	case scenario.LinkLoss, scenario.RouterLoss, scenario.TargetLoss:
		return verdict.Loss
	case scenario.LinkDelay:
		return verdict.Delay
	}
	return ""
}
