package lab

import (
	"slices"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// rollout is what a fleet did in the 20 s after second 50, with one link dead and another slow.
type rollout struct {
	newFlows, tracedHops int
	// before and after are the open verdicts, and changes counts the lines of history between them.
	before, after []verdict.Verdict
	changes       int
}

func rollOut(t *testing.T, restarts, keeps bool) (r rollout) {
	const at = 50
	sc, err := scenario.Load("../../scenarios/diamonds.json")
	if err != nil {
		t.Fatal(err)
	}
	sc.DurationS, sc.Events = at+20, []scenario.Event{{AtS: 25, Kind: scenario.LinkLoss, Link: "in-w3", From: "in", Loss: 1}}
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

func TestRestartingTheFleetChangesNoVerdictAndMapsNothingAnew(t *testing.T) {
	t.Parallel()
	steady, kept, lost := rollOut(t, false, false), rollOut(t, true, true), rollOut(t, true, false)
	named := slices.ContainsFunc(kept.before, func(v verdict.Verdict) bool { return v.State == verdict.Named })
	if !named || kept.changes > 0 {
		t.Errorf("after %d changes, %+v has become %+v", kept.changes, kept.before, kept.after)
	}
	if kept.newFlows > steady.newFlows+lost.newFlows/50 || kept.tracedHops > steady.tracedHops+lost.tracedHops/10 {
		t.Errorf("it made %d flows and traced %d hops; %d and %d with no restart, and %d and %d with no file",
			kept.newFlows, kept.tracedHops, steady.newFlows, steady.tracedHops, lost.newFlows, lost.tracedHops)
	}
}
