//go:build long

package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/loadgen"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// shout reports a hundred probes for each that was sent.
func shout(b *evidence.Batch) {
	for i := range b.Probes {
		p := &b.Probes[i]
		p.Sent, p.Arrived, p.RTTs = 100*p.Sent, 100*p.Arrived, slices.Repeat(p.RTTs, 100)
	}
}

// withLiar runs the engine for 100 s of made-up time. One of the four agents that
// watch m1-core lives in a network with other events, so its lies all fit together.
func withLiar(seed int, truth, lie string, loud bool, each func(second float64, open []verdict.Verdict)) {
	start := clock.FromSeconds(1.8e9)
	sc, lies := networkWith(truth), networkWith(lie)
	sc.Seed, lies.Seed = uint64(seed), uint64(seed)
	e := engine.New(engine.Config{Solver: func() engine.Solver { return solve.New(solve.Defaults()) }})
	var targets []plan.Target
	for _, p := range sc.Prefixes {
		targets = append(targets, plan.Target{Prefix: p.Prefix, Addr: p.Target, Weight: 1})
	}
	e.SetTargets(targets)
	var steps []func(clock.Time)
	honest := loadgen.NewWorld(sc, start)
	for i, who := range loadgen.Roster(sc, lab.AgentRate(sc), 0, 0) {
		liar, oracle := i == seed%4, honest.Oracle()
		if liar {
			oracle = loadgen.NewWorld(lies, start).Oracle()
		}
		who.Hello.ReflectPort = 0
		d, b, have := loadgen.NewDrone(who.Name, 1, who.Hello, start), new(evidence.Batch), plan.Versions{}
		steps = append(steps, func(now clock.Time) {
			if d.Step(now, oracle, b); liar && loud {
				shout(b)
			}
			e.Add(b, 0)
			update := e.Plan(who.Name, 1, have)
			d.Apply(update)
			have = versionsAfter(have, update)
		})
	}
	for now := start; now.Sub(start) < 100*time.Second; {
		now = now.Add(250 * time.Millisecond)
		for _, step := range steps {
			step(now)
		}
		each(now.Sub(start).Seconds(), slices.DeleteFunc(slices.Clone(e.Cut(now).Verdicts), func(v verdict.Verdict) bool { return v.State == verdict.Cleared }))
	}
}

func lossOn(until int, loss float64) string {
	return fmt.Sprintf("{at_s: 20, until_s: %d, kind: link_loss, link: m1-core, from: m1, loss: %v}", until, loss)
}

func namesALink(v verdict.Verdict) bool { return v.State == verdict.Named && len(v.Links) > 0 }

func TestNoSingleAgentNamesOrClearsALinkThatOthersWatch(t *testing.T) {
	t.Parallel()
	for seed := range 8 {
		loud := seed >= 4
		t.Run(fmt.Sprint("clears/", seed), func(t *testing.T) {
			withLiar(seed, lossOn(999, 0.05), lossOn(50, 0.05), loud, func(second float64, open []verdict.Verdict) {
				if second >= 50 && len(open) == 0 {
					t.Fatalf("at %v s: %+v", second, open)
				}
			})
		})
		t.Run(fmt.Sprint("hides/", seed), func(t *testing.T) {
			withLiar(seed, lossOn(999, 0.05), "", loud, func(second float64, open []verdict.Verdict) {
				if second >= 60 && len(open) == 0 {
					t.Fatalf("at %v s: %+v", second, open)
				}
			})
		})
		t.Run(fmt.Sprint("frames/", seed), func(t *testing.T) {
			withLiar(seed, "", lossOn(999, []float64{0.05, 0.3, 1}[seed%3]), loud, func(second float64, open []verdict.Verdict) {
				if slices.ContainsFunc(open, namesALink) {
					t.Fatalf("at %v s: %+v", second, open)
				}
			})
		})
	}
}

func isNamed(v verdict.Verdict) bool { return v.State == verdict.Named }

// nameTakenBack says when a liar has made a fault that lasts lose its name, or get that of no link.
func nameTakenBack(seed int, lie string, loud bool) (wrong error) {
	had := false
	withLiar(seed, lossOn(999, 0.05), lie, loud, func(second float64, open []verdict.Verdict) {
		has := slices.ContainsFunc(open, isNamed)
		if had && !has && wrong == nil {
			wrong = fmt.Errorf("the name is taken back at %v s", second)
		}
		if has && !slices.ContainsFunc(open, namesALink) {
			wrong = fmt.Errorf("a way back or a target is named at %v s", second)
		}
		had = has
	})
	return wrong
}

func TestAnAgentThatHidesAFaultThroughoutTakesNoNameAway(t *testing.T) {
	t.Parallel()
	if wrong := nameTakenBack(2, "", false); wrong != nil {
		t.Error(wrong)
	}
}

func TestALyingAgentGetsNoWayBackNamed(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{5, 6, 20, 37} {
		withLiar(seed, "", "{at_s: 20, kind: link_loss, link: m1-core, from: core, loss: 0.3}", true, func(second float64, open []verdict.Verdict) {
			if i := slices.IndexFunc(open, isNamed); i >= 0 {
				t.Fatalf("seed %d: a %s is named at %v s", seed, open[i].Scope, second)
			}
		})
	}
}

func TestAnAgentThatStartsToHideANamedFaultBendsNoVerdict(t *testing.T) {
	t.Parallel()
	for seed, loud := range map[int]bool{6: false, 9: true, 14: true, 22: true, 25: false, 49: true} {
		if wrong := nameTakenBack(seed, lossOn(50, 0.05), loud); wrong != nil {
			t.Errorf("seed %d: %v", seed, wrong)
		}
	}
}
