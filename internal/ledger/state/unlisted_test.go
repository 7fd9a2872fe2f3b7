package state

import (
	"bytes"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestANewEngineInheritsTheWatchOnAClosedVerdictsPlace(t *testing.T) {
	s := New()
	watch := []verdict.Verdict{{ID: "v-2", Record: &verdict.Record{Revised: at(1), Unlisted: at(1)}}}
	for i, c := range []struct {
		offered            []verdict.Verdict
		disputed, isLogged bool
		inherited          int
	}{{watch, false, true, 1}, {watch, false, false, 1}, {nil, true, false, 1}, {nil, false, false, 0}} {
		s.LastCut = at(float64(i + 1))
		entry := must(answerEntry(Solved{Cut: Cut{Time: s.LastCut}, Unlisted: c.offered}, s.Committed, c.disputed))
		if out := s.applyAnswer(entry[bytes.IndexByte(entry, '{'):]); !out.Took || bytes.Contains(entry, []byte("v-2")) != c.isLogged {
			t.Fatalf("answer %d gives %+v: %s", i, out, entry)
		}
		if got := restored(s).Bequeath(1).Verdicts; len(got) != c.inherited || len(s.Committed.Verdicts) > 0 {
			t.Errorf("after answer %d, %v is inherited and %v listed", i, got, s.Committed.Verdicts)
		}
	}
}
