package state

import (
	"reflect"
	"testing"

	"hopscope/internal/model/verdict"
)

// Version 1 kept verdicts as they were logged, and nodes have its checkpoints from different places.
func TestReplayingOldAnswersAddsNothingToThem(t *testing.T) {
	s, v := New(), linkVerdict(verdict.Named, "100.64.0.2", 1)
	v.Evidence = nil
	for second := range 3 {
		now := at(float64(second))
		v.Watermark, v.ASNs = now, []uint32{uint32(second)}
		for _, entry := range [][]byte{CutEntry(now), must(AnswerEntry(Solved{Cut: Cut{Time: now}, Verdicts: []verdict.Verdict{v}}, Solved{}))} {
			entry[0] = version1
			s.Apply(entry)
		}
	}
	if got := s.Apply(CutEntry(at(9))).Work.Heritage.Verdicts; !reflect.DeepEqual(got, []verdict.Verdict{v}) || len(s.Changes) != 1 {
		t.Errorf("%+v became %+v, with %d changes", v, got, len(s.Changes))
	}
}

// A provider's report would charge it for the time up to the upgrade.
func TestAVerdictThatVersion1ClearedDoesNotEndAtTheUpgrade(t *testing.T) {
	s := New()
	answer := func(second float64, version byte, state verdict.State) {
		v := linkVerdict(state, "100.64.0.2", 1)
		v.Watermark = at(second)
		for _, entry := range [][]byte{CutEntry(v.Watermark), must(AnswerEntry(Solved{Cut: Cut{Time: v.Watermark}, Verdicts: []verdict.Verdict{v}}, Solved{}))} {
			entry[0] = version
			s.Apply(entry)
		}
	}
	answer(1, version1, verdict.Named)
	answer(30, version1, verdict.Cleared)
	answer(40, version1, verdict.Cleared)
	answer(900, entryVersion, verdict.Cleared)
	if v := s.Committed.Verdicts[0]; v.Watermark != at(900) || v.Ended != at(30) || s.Changes[1].Ended != at(30) {
		t.Errorf("it is %+v, after %+v", v, s.Changes)
	}
}
