package alert

import (
	"strings"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestARepairedFaultsSummaryKeepsItsWholeCount(t *testing.T) {
	e := episode{
		claim:   &verdict.Verdict{State: verdict.Named, Impact: &verdict.Impact{TrafficShare: 0.1, Sites: 2, Prefixes: 7, Sample: true}},
		latest:  &verdict.Verdict{State: verdict.Cleared, Impact: &verdict.Impact{TrafficShare: 0.1, Sites: 3, Prefixes: 900}},
		outcome: outcomeCleared,
	}
	if got := e.summary(true); !strings.Contains(got, "900 prefixes") || strings.Contains(got, "sample") {
		t.Error(got)
	}
}
