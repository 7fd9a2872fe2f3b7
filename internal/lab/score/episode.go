package score

import (
	"cmp"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// lagS is how long a fault must have been there before it is wrong to have cleared it.
const lagS = 10

// An episode is one fault's whole life: the events at one place that follow each other within graceS, as it eases, worsens
// or flaps. Sick targets and agents make episodes too, since a verdict may be about them.
type episode struct {
	// Event is the first.
	*scenario.Event
	// events has their places in the scenario, and spells the times of unbroken harm. Both rise by time.
	events []int
	spells []span
}

func episodesOf(events []scenario.Event) (all []*episode) {
	order := make([]int, len(events))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(events[a].AtS, events[b].AtS) })
	for _, i := range order {
		e := &events[i]
		if symptom(e) == "" && e.Kind != scenario.AgentLoss {
			continue
		}
		at := slices.IndexFunc(all, func(ep *episode) bool { return samePlace(ep.Event, e) && e.AtS <= ep.end()+graceS })
		if at < 0 {
			all = append(all, &episode{e, []int{i}, []span{{e.AtS, end(e)}}})
			continue
		}
		ep := all[at]
		if ep.events = append(ep.events, i); e.AtS <= ep.end() {
			ep.spells[len(ep.spells)-1].to = max(ep.end(), end(e))
		} else {
			ep.spells = append(ep.spells, span{e.AtS, end(e)})
		}
	}
	return all
}

func samePlace(a, b *scenario.Event) bool {
	return a.Kind == b.Kind && a.Link == b.Link && a.From == b.From && a.Router == b.Router && a.Prefix == b.Prefix && a.Agent == b.Agent
}

func (ep *episode) end() float64 { return ep.spells[len(ep.spells)-1].to }

func (ep *episode) isFault() bool { return survey.IsFault(ep.Event) }

// mayCause reports whether the episode could be behind a verdict of that symptom which is read during a span.
func (ep *episode) mayCause(s verdict.Symptom, during span) bool {
	return cmp.Or(symptom(ep.Event), verdict.Loss) == s && during.meets(span{ep.AtS, ep.end() + graceS})
}

// goesOn reports whether the harm is there at a time, and has been for lagS.
func (ep *episode) goesOn(atS float64) bool {
	return slices.ContainsFunc(ep.spells, func(s span) bool { return s.from+lagS <= atS && atS < s.to })
}

// eventAt returns the place in the scenario of the last event to have begun by a time, or else of the first.
func (j *Judge) eventAt(ep *episode, atS float64) int {
	found := ep.events[0]
	for _, i := range ep.events {
		if j.view.Scenario.Events[i].AtS <= atS {
			found = i
		}
	}
	return found
}
