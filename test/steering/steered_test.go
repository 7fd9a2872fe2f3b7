//go:build long

package steering

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// dualStack is the network of the controller's test on Linux. No flows between agents cross its IPv6 links, so probes are scarce there.
func dualStack(t *testing.T, seed uint64, events string) *scenario.Scenario {
	t.Helper()
	text := fmt.Sprintf("seed: %d\nduration_s: 170\nevents: [%s]\n", seed, events) + gen.TwoProviders("a_addr6: '2001:db8:f:#::2', b_addr6: '2001:db8:f:#::3'",
		"gateway6: '2001:db8:#::fe', agents6: ['2001:db8:#::1'], egresses: [s#-a, s#-b]") + "prefixes:\n"
	for i := range 8 {
		text += fmt.Sprintf("- {prefix: 198.19.%d.0/24, router: d%d}\n- {prefix: '2001:db8:9:%[1]d::/64', router: d%[2]d}\n", i, i/2)
	}
	sc, err := scenario.Parse("providers.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

const (
	lossyUplink = "{at_s: 40, until_s: 95, kind: link_loss, link: s0-a, from: s0, loss: 0.1}"
	steerAt     = ", {at_s: %d, kind: link_cost, link: s0-a, cost_ab: 50}"
)

// playUntil returns a function that gives the verdicts at any second.
func playUntil(t *testing.T, run lab.Virtual, second float64) func(float64) []verdict.Verdict {
	t.Helper()
	run.Scenario.DurationS, run.Cores = second, 1
	result, err := run.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return func(second float64) (verdicts []verdict.Verdict) {
		for _, line := range result.History.Lines {
			if line.AtS <= second {
				verdicts = line.Verdicts
			}
		}
		return verdicts
	}
}

func bothWays(v verdict.Verdict) bool {
	return len(v.Links) > 1 && v.Links[0].Near == v.Links[len(v.Links)-1].Far
}

func TestAnEgressAloneKeepsNarrowsAndClearsAName(t *testing.T) {
	t.Parallel()
	const steerS = 49
	named, segments, lost, wide, stuck := 0, 0, 0, 0, 0
	for seed := range uint64(24) {
		at := playUntil(t, lab.Virtual{Scenario: dualStack(t, seed, lossyUplink+fmt.Sprintf(steerAt, steerS))}, 140)
		for _, v := range at(steerS) {
			if v.State != verdict.Named || bothWays(v) {
				continue
			}
			named, segments = named+1, segments+min(1, len(v.Links)-1)
			is := func(second float64, fits func(verdict.Verdict) bool) bool {
				return slices.ContainsFunc(at(second), func(o verdict.Verdict) bool { return o.ID == v.ID && fits(o) })
			}
			if !is(94, func(o verdict.Verdict) bool { return o.State == verdict.Named }) {
				lost++
			}
			if is(70, func(o verdict.Verdict) bool { return len(o.Links) > 1 }) {
				wide++
			}
			if is(140, func(o verdict.Verdict) bool { return o.Open() }) {
				stuck++
			}
		}
	}
	t.Logf("of %d names, with %d segments: %d are lost, %d stay wide, and %d outlast the repair", named, segments, lost, wide, stuck)
	if segments < 3 || 12*lost > named || 2*wide > segments || stuck > 0 {
		t.Error("too many, or too few segments to tell")
	}
}

// A controller moves what a name lists, and only for a name with a direction.
func TestEachVersionOfAnUplinkIsNamedOneWayAndListsItsOwnPrefixes(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3, 34, 246, 823, 949} {
		sc, named := dualStack(t, seed, lossyUplink), map[bool]bool{}
		for i := range sc.Links {
			sc.Links[i].DelayMs = 0.01
		}
		var strange []netip.Prefix
		playUntil(t, lab.Virtual{Scenario: sc, Answered: func(a verdict.Answer) {
			for _, v := range a.Verdicts {
				if v.State != verdict.Named || bothWays(v) {
					continue
				}
				six := v.Links[0].Far.Is6()
				if named[six] = true; len(strange) == 0 {
					strange = slices.DeleteFunc(slices.Clone(v.Evidence.Prefixes), func(p netip.Prefix) bool { return p.Addr().Is6() == six })
				}
			}
		}}, 70)
		if len(named) < 2 || len(strange) > 0 {
			t.Errorf("seed %d: %d versions are named, and one lists the other's %v", seed, len(named), strange)
		}
	}
}

// listedBothWays counts the verdicts that have no direction after 30 s, where routers give too few replies to show it.
func listedBothWays(t *testing.T, lending bool) (n int) {
	t.Helper()
	for seed := range uint64(6) {
		sc := dualStack(t, seed, lossyUplink)
		for i := sc.RouterIndex()["a"] + 1; int(i) < len(sc.Routers); i++ {
			sc.Routers[i].ICMPRate = 15
		}
		for _, v := range playUntil(t, lab.Virtual{Scenario: sc, Restart: func(second float64, _ int, config *agent.Config) bool {
			config.NoLending = !lending
			return second == 1
		}}, 70)(70) {
			if bothWays(v) {
				n++
			}
		}
	}
	return n
}

func TestAnotherEgressShowsAnUplinksDirection(t *testing.T) {
	t.Parallel()
	if n := listedBothWays(t, true); n > 0 {
		t.Errorf("%d verdicts list both directions", n)
	}
}

func TestKnownAnUplinkIsListedBothWaysIfItsAgentLendsNothing(t *testing.T) {
	t.Parallel()
	var bug error
	if listedBothWays(t, false) > 0 {
		bug = errors.New("the uplink is listed both ways, so no move is advised")
	}
	knownbug.Shows(t, `the uplink is listed both ways`, bug)
}
