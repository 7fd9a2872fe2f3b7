//go:build long

package scripts

import (
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestHarmThatOutlastsACloseHasAVerdict(t *testing.T) {
	t.Parallel()
	const closed, end = 160, 230
	slow := func(until float64) object { return between(35, until, delay("m1-n1", "m1", 15)) }
	dead := func(until float64) object {
		return between(35, until, object{"kind": "target_loss", "prefix": "10.1.12.0/24", "loss": 1})
	}
	for name, c := range map[string]struct {
		fault object
		// away stops the agents from before the close until second 190.
		away bool
		// A verdict is open from the second again to the end, and none from the close until quiet.
		quiet, again int
	}{
		"a slight delay":                  {fault: slow(forGood), again: closed},
		"a dead host":                     {fault: dead(forGood), again: closed},
		"a slight delay, while unwatched": {fault: slow(forGood), away: true, quiet: 189, again: 200},
		"a dead host, while unwatched":    {fault: dead(forGood), away: true, quiet: 189, again: 200},
		"a delay that is repaired unseen": {fault: slow(150), away: true, quiet: end, again: forGood},
		"a host that is repaired unseen":  {fault: dead(150), away: true, quiet: end, again: forGood},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(end, c.fault)
			l.upset = func(run *lab.Virtual) { run.Paused = func(s float64) bool { return c.away && s > 140 && s < 190 } }
			l.tell = func(s float64, cut *seam.Cut) {
				if s == closed {
					cut.Closed = []verdict.Verdict{{ID: "v-1", Closed: &verdict.Closing{At: cut.Now}}}
				}
			}
			l.run(t, func(t *testing.T, d diary) {
				if len(d[closed]) == 0 || d[closed][0].ReasonCode != verdict.ClosedByHand {
					t.Fatal("nothing was closed")
				}
				d.isOpen(t, false, closed, c.quiet)
				d.isOpen(t, true, c.again, end)
			})
		})
	}
}

// crashing is a solver that panics for long enough to lose its memory.
type crashing struct {
	toldSolver
	from float64
}

func (c crashing) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if s := second(cut.Now); s >= c.from && s <= c.from+3 {
		panic("planned")
	}
	return c.toldSolver.Step(cut)
}

func TestAClosedVerdictsWitnessesOutlastACrash(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault object
		lasts bool
	}{
		"a slight delay":         {between(35, forGood, delay("m1-n1", "m1", 15)), true},
		"a dead host":            {between(35, forGood, object{"kind": "target_loss", "prefix": "10.1.12.0/24", "loss": 1}), true},
		"a delay that is mended": {between(35, 175, delay("m1-n1", "m1", 15)), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(230, c.fault).closeFirstAt(160)
			l.upset = func(run *lab.Virtual) {
				run.Paused = func(s float64) bool { return s > 140 && s < 190 }
				run.Solver, run.Survives = func() engine.Solver { return crashing{l.solver().(toldSolver), 170} }, func(error) bool { return true }
			}
			l.run(t, func(t *testing.T, d diary) {
				d.isOpen(t, false, 160, 189)
				d.isOpen(t, c.lasts, 200, 230)
			})
		})
	}
}
