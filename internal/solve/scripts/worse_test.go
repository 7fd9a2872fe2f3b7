//go:build long

package scripts

import (
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/verdict"
)

func TestADeadMemberKeepsItsVerdictWhenOtherLossEnds(t *testing.T) {
	t.Parallel()
	l := newLife(190, between(40, 90, loss("m1-n1", "m1", 0.1)), between(40, 135, with(loss("m1-n1", "m1", 1), "flow_share", 1.0/16)))
	for _, router := range []string{"e0", "e1", "e2", "e3"} {
		l.watch(router, 40)
	}
	l.run(t, lasts(70, 135))
}

func TestALossyMemberKeepsItsVerdictWhenOtherLossEnds(t *testing.T) {
	t.Parallel()
	l := newLife(190, between(40, 90, loss("m1-n1", "m1", 0.03)), between(40, 135, with(loss("m1-n1", "m1", 0.2), "flow_share", 0.125)))
	l.run(t, lasts(80, 135))
}

func TestADeadMemberKeepsItsVerdictBesideLossWithNoName(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from  string
		until float64
	}{"on a way out": {"m1", 47}, "on a way back": {"n1", 65}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(190, between(40, c.until, loss("m1-n1", c.from, 0.1)), between(40, 125, with(loss("m1-n1", c.from, 1), "flow_share", 1.0/16)))
			l.run(t, func(t *testing.T, d diary) {
				d.noneCleared(t, 125)
				lasts(124, 125)(t, d)
			})
		})
	}
}

func TestADeadMemberKeepsItsVerdictAfterAMomentOfOtherLoss(t *testing.T) {
	t.Parallel()
	for name, laterSeed := range map[string]uint64{"its verdict opens in the pause": 0, "it is named before the dead flows stand out": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(100, between(40, 44, loss("m1-n1", "m1", 0.1)), between(40, 125, with(loss("m1-n1", "m1", 1), "flow_share", 1.0/16)))
			l.upset = func(run *lab.Virtual) { run.Scenario.Seed += laterSeed }
			l.run(t, func(t *testing.T, d diary) { d.noneCleared(t, len(d)) })
		})
	}
}

func (d diary) noneCleared(t *testing.T, before int) {
	t.Helper()
	for s, verdicts := range d[:before] {
		if slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Cleared }) {
			t.Fatalf(pooled.FalseAllClear+": cleared at %d s", s)
		}
	}
}
