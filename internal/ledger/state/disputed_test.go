package state

import (
	"maps"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestADisputedAnswerNamesNothingNewAndEndsNothing(t *testing.T) {
	const named, open, cleared = verdict.Named, verdict.Undetermined, verdict.Cleared
	type states = map[string]verdict.State
	list := func(all states) (verdicts []verdict.Verdict) {
		for id, state := range all {
			verdicts = append(verdicts, verdict.Verdict{ID: id, State: state})
		}
		return verdicts
	}
	l := &timeline{State: New()}
	l.solve(1, list(states{"same": named, "clears": named, "goes": named, "narrows": open, "doubted": named, "over": cleared})...)
	offered := states{"same": named, "clears": cleared, "narrows": named, "doubted": open, "new": named, "worry": open, "brief": cleared}
	l.Apply(CutEntry(at(2)))
	entry, err := DisputedAnswerEntry(Solved{Cut: Cut{Time: at(2)}, Verdicts: list(offered)}, l.Latest())
	if err != nil || !l.Apply(entry).Took {
		t.Fatal("it was not taken: ", err)
	}
	got := states{}
	for _, v := range l.Latest().Verdicts {
		got[v.ID] = v.State
	}
	if want := (states{"same": named, "clears": named, "goes": named, "narrows": open, "doubted": open, "new": open, "worry": open}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
