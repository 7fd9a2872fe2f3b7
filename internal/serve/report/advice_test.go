package report

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestEveryReasonSaysWhatToDo(t *testing.T) {
	given := map[string]bool{adviceBySuspect(&verdict.Verdict{}): true}
	for _, code := range verdict.ReasonCodes() {
		next := Advice(&verdict.Verdict{State: verdict.Undetermined, ReasonCode: code})
		if given[next] {
			t.Errorf("%q has no advice of its own", code)
		}
		given[next] = true
	}
	if len(given) != len(advice)+1 {
		t.Errorf("%d reasons for %d pieces of advice", len(given)-1, len(advice))
	}
}
