package score

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAMergeIntoAnotherFaultsVerdictIsAFalseAllClear(t *testing.T) {
	for name, c := range map[string]struct {
		merged, heir verdict.Verdict
		want         int
	}{
		"a suspect, into another's name": {suspecting("v-2", onAE), naming("v-1", onAB1), 1},
		"a name, into another's suspect": {naming("v-2", onAE), suspecting("v-1", onAB1), 1},
		"a suspect, into its own name":   {suspecting("v-2", onAE), naming("v-1", onAE), 0},
		"into one that suspects both":    {suspecting("v-2", onAE), suspecting("v-1", onAB1, onAE), 0},
	} {
		closed := c.merged
		closed.Close(verdict.Merged, verdict.Closing{})
		closed.MergedInto = "v-1"
		report := judgeOf(t, lossy("ab1", "a"), lossy("ae", "a")).Score([]verdict.Line{at(110, c.heir, c.merged), at(150, c.heir, closed), at(190, c.heir)})
		if got := report.Summary().FalseAllClear; got != c.want {
			t.Errorf("%s: %d false all-clears, want %d: %v", name, got, c.want, report.Problems())
		}
	}
}
