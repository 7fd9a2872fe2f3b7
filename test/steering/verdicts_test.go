//go:build long

package steering

import (
	"errors"
	"flag"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

var (
	size     = flag.String("size", "small", "the size of the networks with real verdicts")
	families = flag.String("families", "internet", "their layouts")
	faults   = flag.Int("faults", 10, "the faults in each")
	cores    = flag.Int("cores", 1, "the cores for each")
)

// adviceAfter is how long a verdict has had its name when it is read.
const adviceAfter = 15 * time.Second

func TestAdviceOnRealVerdictsAgreesWithTheTruth(t *testing.T) {
	t.Parallel()
	for family := range strings.SplitSeq(*families, ",") {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			network := withEgresses(t, family, *size)
			if err := (gen.Schedule{Faults: *faults, GapS: 3, HoldS: 45}).Stage(network, gen.Options{WarmS: 70}); err != nil {
				t.Fatal(err)
			}
			sc := network.Scenario
			sc.DurationS = min(sc.DurationS, 180)
			tr, named := newTruth(sc), map[string]clock.Time{}
			var answer verdict.Answer
			var links, wider tally
			run := lab.Virtual{Scenario: sc, Cores: *cores, Answered: func(a verdict.Answer) { answer = a }}
			run.Inspect = func(now clock.Time, e *engine.Engine) {
				for _, v := range answer.Verdicts {
					if v.State == verdict.Named && named[v.ID] == 0 {
						named[v.ID] = now
					}
					if v.State != verdict.Named || now.Sub(named[v.ID]) != adviceAfter {
						continue
					}
					if fault, found := faultOf(sc, &v, now); found && v.Scope == verdict.ScopeLink && !affected.Untraceable(&v) {
						links.add(tr, e.Lookup, &v, fault)
					} else if found {
						wider.add(tr, e.Lookup, &v, fault)
					}
				}
			}
			if _, err := run.Run(t.Context()); err != nil {
				t.Fatal(err)
			}
			judgeReal(t, &links, &wider)
		})
	}
}

func judgeReal(t *testing.T, links, wider *tally) {
	t.Logf("\nlinks: %v\nwider: %v", links, wider)
	if links.wronglyClear+wider.wronglyClear > 0 {
		t.Error(pooled.FalseAllClear, "an alternative that crosses the fault is called clear")
	}
	if links.verdicts+wider.verdicts == 0 {
		t.Fatal("no fault is named")
	}
	var rows, advice error
	// The rows of a segment must also hold the traffic on its healthy links, and those of a way back are a guess.
	if links.both+links.back < 0.95*links.listed || links.both+wider.both < 0.95*(links.hurt+wider.hurt) {
		rows = errors.New("the rows miss the goal")
	}
	if links.calledClear < links.clear/2 {
		advice = errors.New("most clear alternatives are left unknown")
	}
	knownbug.MayShow(t, `the rows miss the goal|most clear alternatives are left unknown`, errors.Join(rows, advice))
}

// faultOf finds the present fault that shares a router with one of a verdict's links, and prefers one that shares both.
func faultOf(sc *scenario.Scenario, v *verdict.Verdict, now clock.Time) (fault emu.Step, found bool) {
	holders, second := maps.Collect(sc.RouterAddrs()), now.Sub(lab.VirtualStart).Seconds()
	holds := func(addr netip.Addr, router string) bool { return holders[addr] == router }
	for _, e := range sc.Events {
		if second < e.AtS || second > e.UntilS {
			continue
		}
		at := sc.LinkIndex()[e.Link]
		step, far := emu.Step{Link: at, Back: sc.Links[at].B == e.From}, sc.Links[at].B
		if step.Back {
			far = sc.Links[at].A
		}
		if slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return holds(l.Near, e.From) && holds(l.Far, far) }) {
			return step, true
		}
		if slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.HiddenHops > 0 && (holds(l.Near, e.From) || holds(l.Far, far)) }) {
			fault, found = step, true
		}
	}
	return fault, found
}
