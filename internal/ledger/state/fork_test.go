package state

import (
	"testing"
)

func TestOnlyTheFirstCutOfAnotherHistoryIsForked(t *testing.T) {
	s := New()
	for i, step := range []struct {
		history uint64
		forked  bool
	}{{0, false}, {7, false}, {7, false}, {8, true}, {8, false}} {
		if cut := s.Apply(CutEntryOf(step.history, at(float64(i+1)))).Work.Cut; cut.Forked != step.forked {
			t.Errorf("cut %d: forked is %v", i, cut.Forked)
		}
	}
}
