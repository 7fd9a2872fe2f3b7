package server

import (
	"testing"
	"time"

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
