package score

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

const (
	// A fault that hurts plainTraffic must have a verdict of some kind in noticeS.
	plainTraffic = 0.0001
	noticeS      = 30
)

// Ceiling is the narrowest claim about a fault that the truth allows.
type Ceiling struct {
	// Nameable is set if some claim is right for every fault that would look the same, and Single if that is one link.
	Nameable bool `json:"nameable"`
	Single   bool `json:"single_link"`
	// Cause says why it has no name, or else what is hardest about it.
	Cause string `json:"cause"`
	// Claim is that claim in the scenario's ids.
	Claim string `json:"claim,omitempty"`
	// Traffic is the share of all traffic that the fault lies in the way of.
	Traffic float64 `json:"traffic"`
}

// Covers judges a place against one event, whenever that happens.
func (j *Judge) Covers(p *verdict.Place, e *scenario.Event) Outcome {
	outcome, _ := j.weigh(j.resolve(p, span{e.AtS, end(e)}), e, e.AtS)
	return outcome
}

// trafficAcross returns the largest share of traffic that any of a fault's links carries as it starts, out or back.
func (j *Judge) trafficAcross(e *scenario.Event) (share float64) {
	view := j.surveyAt(e.AtS)
	for _, l := range j.view.Affected(e) {
		share = max(share, view.Use(l).Traffic, view.Use(l).Replies)
	}
	return share * cmp.Or(e.FlowShare, 1)
}

// Causes counts the faults by their ceiling's cause, one line each, most misses first.
func (r *Report) Causes() []string {
	type tally struct{ faults, misses int }
	tallies := map[string]tally{}
	for _, f := range r.Faults {
		if f.Ceiling != nil {
			cause := f.Ceiling.String()
			tallies[cause] = tally{tallies[cause].faults + 1, tallies[cause].misses + count(!f.InTime())}
		}
	}
	causes := slices.SortedFunc(maps.Keys(tallies), func(a, b string) int {
		return cmp.Or(count(strings.HasPrefix(a, noName))-count(strings.HasPrefix(b, noName)), tallies[b].misses-tallies[a].misses, cmp.Compare(a, b))
	})
	for i, cause := range causes {
		causes[i] = fmt.Sprintf("%d of %d missed: %s", tallies[cause].misses, tallies[cause].faults, cause)
	}
	return causes
}

const noName = "no name, "

func (c *Ceiling) String() string {
	if c.Nameable {
		return c.Cause
	}
	return noName + c.Cause
}
