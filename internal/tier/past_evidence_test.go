package tier

import (
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/verdict"
)

func TestAChangeGoesIntoTheHistoryWithItsEvidence(t *testing.T) {
	s, work := state.New(), state.Work{Versions: []verdict.Verdict{{ID: "v-1", State: verdict.Cleared}}}
	s.Apply(state.CutEntry(1))
	s.Committed.Verdicts = []verdict.Verdict{{ID: "v-1", State: verdict.Cleared, Evidence: &verdict.Evidence{}}}
	if a := new(Book).addition(s, &work, &Item{}); a.Verdicts[0].Evidence == nil || work.Versions[0].Evidence != nil {
		t.Errorf("%+v is added for %+v", a.Verdicts, work.Versions)
	}
}
