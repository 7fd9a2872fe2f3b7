package server

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestAVerdictIsSurveyedOnceMoreAsItEnds(t *testing.T) {
	v, now := lossy(), time.Now()
	records := diamond(t).view(v).Affected
	cleared, drained := v, v
	cleared.State, drained.ReasonCode = verdict.Cleared, verdict.Drained
	surveys := func(versions ...verdict.Verdict) (states []verdict.State) {
		last := map[string]surveyed{v.ID: surveyed{at: now}.logged(&v, &v, 1)}
		for _, version := range versions {
			for _, due := range dueForSurvey([]verdict.Verdict{version}, records, last, now.Add(2*time.Second)) {
				states, last[v.ID] = append(states, due.State), last[v.ID].logged(due, due, 2)
			}
		}
		return states
	}
	if got := surveys(v, cleared, cleared); len(got) != 1 || got[0] != v.State {
		t.Errorf("it is surveyed as %v", got)
	}
	if got := surveys(drained, cleared); got != nil {
		t.Errorf("traffic that came back to a repaired link is surveyed, as %v", got)
	}
}

func TestAnEndedVerdictsListIsWholeOnlyOnceItsLastSurveyIsIn(t *testing.T) {
	for name, c := range map[string]struct {
		sameLeader, drained bool
		endedFor            time.Duration
		grows, whole        bool
	}{
		"the same leader":   {sameLeader: true, grows: true, whole: true},
		"a new leader":      {grows: true, whole: true},
		"a late new leader": {endedFor: time.Minute, grows: true},
		"after a drain":     {drained: true, whole: true},
	} {
		t.Run(name, func(t *testing.T) {
			m, v, now, last := diamond(t), lossy(), time.Now(), map[string]surveyed{}
			node, before := m.cluster[0], m.view(v)
			if c.sameLeader {
				last[v.ID] = surveyed{at: now}.logged(&v, &v, before.Time)
			}
			cleared := v
			if cleared.State = verdict.Cleared; before.Reach(&cleared).Whole {
				t.Error("it is whole before the last survey")
			}
			if c.drained {
				v.ReasonCode = verdict.Drained
			}
			m.paths["lon"] = append(m.paths["lon"], "0.5 1.1 2.1 9.1 6")
			eventually(t, "lon to cross the fault", func() bool {
				view := m.view()
				view.Verdicts, view.Affected = []verdict.Verdict{lossy()}, before.Affected
				answer, _ := view.Filtered(t.Context(), api.Query{Site: "lon"})
				return answer.Health == api.Faulty
			})
			view := m.view()
			cleared.Watermark = view.Time.Add(-c.endedFor)
			view.Verdicts = []verdict.Verdict{cleared}
			for range 2 {
				node.surveyNext(t.Context(), &view.Solved, []verdict.Verdict{v, cleared}, last, now.Add(2*time.Second))
			}
			if reach := m.view().Reach(&cleared); reach.Whole != c.whole || slices.Contains(reach.Sites, "lon") != c.grows {
				t.Errorf("got %+v", reach)
			}
		})
	}
}

func TestSuspectsWaitOutTheirCostAndANameDoesNot(t *testing.T) {
	named, suspected, now := lossy(), lossy(), time.Now()
	suspected.State = verdict.Undetermined
	for _, c := range []struct {
		v     verdict.Verdict
		after time.Duration
		due   bool
	}{{suspected, 30 * time.Second, false}, {suspected, 2 * time.Minute, true}, {named, 2 * time.Second, true}} {
		last := map[string]surveyed{c.v.ID: {at: now, rest: time.Minute}}
		if due := dueForSurvey([]verdict.Verdict{c.v}, nil, last, now.Add(c.after)); (due != nil) != c.due {
			t.Errorf("%s after %v: %d are due", c.v.State, c.after, len(due))
		}
	}
}
