package lab

import (
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// rollout is what a fleet did in the 20 s after second 50, with a link that has had some loss since second 25.
type rollout struct {
	newFlows, tracedHops int
	// before and after are the open verdicts, and changes counts the lines of history between them.
	before, after []verdict.Verdict
	changes       int
}

func rollOut(t *testing.T, loss float64, restarts, keeps bool) (r rollout) {
	const at = 50
	sc, err := scenario.Load("../../scenarios/diamonds.json")
	if err != nil {
		t.Fatal(err)
	}
	sc.DurationS, sc.Events = at+20, []scenario.Event{{AtS: 25, Kind: scenario.LinkLoss, Link: "in-w3", From: "in", Loss: loss}}
	known, now := map[evidence.Flow]bool{}, 0.0
	v := Virtual{Scenario: sc, Cores: 1, KeepsFlows: func(float64, int) bool { return keeps }}
	if restarts {
		v.Restart = everyAgentAt(at)
	}
	v.Answered = func(a verdict.Answer) {
		if now, r.after = a.Watermark.Sub(VirtualStart).Seconds(), a.Verdicts; now == at {
			r.before = a.Verdicts
		}
	}
	v.Changed = func(verdict.Line) bool {
		if now > at {
			r.changes++
		}
		return true
	}
	v.Tap = func(b *evidence.Batch) error {
		for _, def := range b.Flows {
			if now >= at && !known[def.Flow] {
				r.newFlows++
			}
			known[def.Flow] = true
		}
		for i := 0; now >= at && i < len(b.Traces); i++ {
			r.tracedHops += int(b.Traces[i].Results())
		}
		return nil
	}
	if _, err := v.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Logf("restarts %v, keeps %v: %d new flows, %d traced hops, %d changes", restarts, keeps, r.newFlows, r.tracedHops, r.changes)
	return r
}

func TestRestartingTheFleetChangesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.1, 1} {
		r := rollOut(t, loss, true, true)
		// A trace cannot show which branch is dead, so that verdict need have no name.
		if len(r.before) != 1 || loss < 1 && r.before[0].State != verdict.Named || r.changes > 0 {
			t.Errorf("with loss %v, after %d changes, %+v has become %+v", loss, r.changes, r.before, r.after)
		}
	}
}

func TestRestartingTheFleetMapsNothingAnew(t *testing.T) {
	t.Parallel()
	steady, kept, lost := rollOut(t, 1, false, false), rollOut(t, 1, true, true), rollOut(t, 1, true, false)
	if kept.newFlows > steady.newFlows+lost.newFlows/50 || kept.tracedHops > steady.tracedHops+lost.tracedHops/10 {
		t.Errorf("it made %d flows and traced %d hops; %d and %d with no restart, and %d and %d with no file",
			kept.newFlows, kept.tracedHops, steady.newFlows, steady.tracedHops, lost.newFlows, lost.tracedHops)
	}
}
