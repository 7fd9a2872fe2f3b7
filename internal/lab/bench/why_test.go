package bench

import (
	"math"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/solve"
)

// studied runs a fault on the ceiling's test network, and says why it was or was not named.
func studied(t *testing.T, link, from string, off ...solve.Rule) (score.Fault, Why) {
	t.Helper()
	sc, err := scenario.Load("../ceiling/testdata/network.yaml")
	if err != nil {
		t.Fatal(err)
	}
	sc.DurationS, sc.Events = 60, []scenario.Event{{AtS: 25, Kind: scenario.LinkLoss, Link: link, From: from, Loss: 0.1}}
	cfg, looks := Config{Size: "tiny", Why: true, Without: off}, new(diary)
	history, err := cfg.closedLoop(t.Context(), sc, nil, looks)
	if err != nil {
		t.Fatal(err)
	}
	judge := score.NewJudge(sc)
	report := judge.Score(history)
	return report.Faults[0], looks.explain(sc, judge, &report)[0]
}

func TestTheStagesAddUpToTheTimeToVerdict(t *testing.T) {
	t.Parallel()
	f, why := studied(t, "ab1", "a")
	sum := 0.0
	for _, s := range why.Seconds {
		sum += s
	}
	if !f.Found || why.Cause != "" || math.Abs(sum-f.TimeS) > 1e-6 || slices.Contains(why.Seconds[:2], 0) {
		t.Errorf("%+v has the stages %+v", f, why)
	}
}

func TestTheRuleBehindAMissCanBeSwitchedOff(t *testing.T) {
	t.Parallel()
	f, why := studied(t, "ae", "a")
	if f.Found || !strings.HasPrefix(why.Cause, "the rule ") && !strings.HasPrefix(why.Cause, "direction") {
		t.Fatalf("%+v has the cause %q", f, why.Cause)
	}
	if f, why = studied(t, "ae", "a", solve.Rules...); !f.Found {
		t.Errorf("with no rule to hold it back, it is missed for %q", why.Cause)
	}
}
