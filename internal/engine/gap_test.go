package engine_test

import (
	"errors"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// clearedBeyondAGap has a link lose 30% until 45 s, when it is repaired or else costed out. Batches go missing then,
// and no path is reported until a given second. It returns when the verdict cleared, or 0.
func clearedBeyondAGap(t *testing.T, repaired bool, pathsAt, end float64) (cleared float64) {
	const gapAt = 45
	sc := faulty(t, end)
	if sc.Events[0].Loss, sc.Events[0].UntilS = 0.3, gapAt; !repaired {
		sc.Events[0].UntilS = 0
		sc.Events = append(sc.Events, scenario.Event{Kind: scenario.LinkCost, Link: "in-w3", CostAB: 50, CostBA: 50, AtS: gapAt})
	}
	now, wasNamed := 0.0, false
	_, err := lab.Virtual{
		Scenario: sc, Cores: 1, Until: &end,
		Tap: func(b *evidence.Batch) error {
			if now >= gapAt {
				if b.ID.Seq += 100; now < pathsAt {
					b.Traces = nil
				}
			}
			return nil
		},
		Answered: func(a verdict.Answer) {
			now, wasNamed = a.Watermark.Sub(lab.VirtualStart).Seconds(), wasNamed || named(a)
			if len(a.Verdicts) > 0 && a.Verdicts[0].State == verdict.Cleared {
				cleared, end = now, now
			}
		},
	}.Run(t.Context())
	if err != nil || !wasNamed {
		t.Fatalf("named %v, %v", wasNamed, err)
	}
	return cleared
}

func TestResultsFromBeyondAGapClearNothingOnTheOldPaths(t *testing.T) {
	t.Parallel()
	if at := clearedBeyondAGap(t, false, 100, 140); at != 0 {
		t.Errorf("the lossy link was cleared at %v s", at)
	}
}

func TestARepairBeyondAGapClearsOncePathsAreRestated(t *testing.T) {
	t.Parallel()
	if clearedBeyondAGap(t, true, 0, 60) == 0 {
		t.Error("it has not cleared in 15 s")
	}
}

// The cluster cannot tell the repair from the drain, so neither may clear.
func TestNothingClearsBeyondAGapIfPathsAreNeverRestated(t *testing.T) {
	t.Parallel()
	for _, repaired := range []bool{true, false} {
		if at := clearedBeyondAGap(t, repaired, 200, 200); at != 0 {
			t.Errorf("cleared at %v s, where a repair is %v", at, repaired)
		}
	}
}

// namedBeyondAGap moves traffic to another branch at 30 s, which has some loss from 45 s. No path is reported from 30 s until pathsAt,
// and batches go missing at gapAt. It reports whether the fault was named in the end.
func namedBeyondAGap(t *testing.T, loss, gapAt, pathsAt, end float64) bool {
	const moveAt = 30
	sc := faulty(t, end)
	sc.Events = []scenario.Event{
		{Kind: scenario.LinkCost, Link: "in-w3", CostAB: 50, CostBA: 50, UntilS: moveAt},
		{Kind: scenario.LinkCost, Link: "in-w2", CostAB: 50, CostBA: 50, AtS: moveAt},
		{Kind: scenario.LinkLoss, Link: "in-w3", From: "in", Loss: loss, AtS: 45},
	}
	now, shown, early := 0.0, false, false
	result, err := lab.Virtual{
		Scenario: sc, Cores: 1,
		Tap: func(b *evidence.Batch) error {
			if now >= gapAt {
				b.ID.Seq += 100
			}
			if now >= moveAt && now < pathsAt {
				b.Traces = nil
			}
			return nil
		},
		Answered: func(a verdict.Answer) {
			if now = a.Watermark.Sub(lab.VirtualStart).Seconds(); now < 65 {
				shown = shown || len(a.Verdicts) > 0
			}
			early = early || now < pathsAt && named(a)
		},
	}.Run(t.Context())
	if err != nil || !shown || early {
		t.Fatalf("shown in 20 s: %v; named while paths were in doubt: %v; %v", shown, early, err)
	}
	report := score.NewJudge(sc).Score(result.History.Lines)
	for _, c := range report.Claims {
		if c.Outcome != score.Right {
			t.Errorf("%s: %s", c.Outcome, c.Names)
		}
	}
	return len(report.Claims) > 0
}

func TestResultsFromBeyondAGapNameNothingUntilPathsAreRestated(t *testing.T) {
	t.Parallel()
	if !namedBeyondAGap(t, 0.3, 30, 65, 150) {
		t.Error("it was never named")
	}
}

// Restated hops count as guesses until they answer, which those past a dead link never do.
func TestADeadLinkIsNamedOnRestatedPaths(t *testing.T) {
	t.Parallel()
	var missed error
	if !namedBeyondAGap(t, 1, 45, 45, 110) {
		missed = errors.New("it was never named")
	}
	knownbug.Shows(t, `it was never named`, missed)
}
