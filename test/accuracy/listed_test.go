//go:build long

package accuracy

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

// A listing is a list in which the heavy prefixes are those that are probed behind link z-e0.
type listing struct {
	// heavy is written with N for 0, 4 and 8, and carries 90% of the traffic. sought is one of its prefixes.
	heavy, sought string
	// host is the one that answers in each /24.
	host byte
	// onlyOdd has none answer in the /24s with an even number. M stands for N+1.
	onlyOdd bool
}

func TestAnAddressStandsForAllThatIsProbedAtIt(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]listing{
		"outside":                              {"10.9.N.0/24 10.1.N.1 900", "10.9.4.0/24", 1, false},
		"one":                                  {"10.9.N.0/24 10.1.0.1 900", "10.9.4.0/24", 1, false},
		"nested":                               {"10.1.N.0/23 900\n10.1.N.0/24 0.001", "10.1.4.0/23", 1, false},
		"nested, and the first host is silent": {"10.1.N.0/23 900\n10.1.N.0/24 0.001", "10.1.4.0/23", 2, false},
		"nested, and only the eighth answers":  {"10.1.N.0/23 900\n10.1.N.0/24 0.001", "10.1.4.0/23", 5, false},
		"nested, and only the last answers":    {"10.1.N.0/23 900\n10.1.N.0/24 0.001", "10.1.4.0/23", 254, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, l.run(t))
		})
	}
}

// The wider prefix settles on its own last host, and agents do not say which target a flow is for.
func TestAPrefixThatSettlesInsideANarrowerOneKeepsItsWeight(t *testing.T) {
	t.Parallel()
	check(t, listing{"10.1.N.0/23 900\n10.1.M.0/24 0.001", "10.1.4.0/23", 254, true}.run(t))
}

func (l listing) run(t *testing.T) (wrong error) {
	t.Helper()
	const end = 110
	sc := ending{links: plain, events: []object{lossy(60, 0, "z-e0", 0.2, 0)}, to: end}.scenario(t)
	var text string
	for i := range sc.Prefixes {
		if l.onlyOdd && i < 10 && i%2 == 0 {
			sc.Prefixes[i].Loss = 1
		}
		if i < 10 {
			sc.Prefixes[i].Target = netip.AddrFrom4([4]byte{10, 1, byte(i), l.host})
		} else {
			text += fmt.Sprintf("10.1.%d.1/24 10\n", i)
		}
	}
	for _, n := range []int{0, 4, 8} {
		text += strings.NewReplacer("N", fmt.Sprint(n), "M", fmt.Sprint(n+1)).Replace(l.heavy) + "\n"
	}
	targets, err := listfile.Targets("targets", strings.NewReader(text))
	check(t, err)
	run := lab.Virtual{Scenario: sc, Cores: 1, Inspect: func(now clock.Time, e *engine.Engine) {
		if targets != nil {
			e.SetTargets(targets)
			targets = nil
		}
		if now.Sub(lab.VirtualStart).Seconds() < end {
			return
		}
		if sought := netip.MustParsePrefix(l.sought); e.Paths(api.Query{Prefix: sought}).Total == 0 || e.Paths(api.Query{Addr: sought.Addr()}).Total == 0 {
			wrong = fmt.Errorf("no flow is found for %s", sought)
		}
		if silent := e.Replies().Unanswered(); len(silent) > 0 {
			wrong = fmt.Errorf("these never answer: %v", silent)
		}
	}}
	var share float64
	var prefixes int
	run.Answered = func(a verdict.Answer) {
		share, prefixes = 0, 0
		for _, v := range a.Verdicts {
			share, prefixes = max(share, v.Impact.TrafficShare), max(prefixes, v.Impact.Prefixes)
		}
	}
	_, err = run.Run(t.Context())
	if check(t, err); share < 0.6 || prefixes != 3 {
		wrong = errors.Join(wrong, fmt.Errorf("the impact is %.3f on %d prefixes, and should be 0.9 on 3", share, prefixes))
	}
	return wrong
}

func TestADeadHostNamesNoPrefixThatIsOnlyProbedAtIt(t *testing.T) {
	t.Parallel()
	dead := object{"kind": "target_loss", "prefix": "10.1.3.0/24", "loss": 1, "at_s": 60}
	sc := ending{links: plain, events: []object{dead}, to: 150}.scenario(t)
	healthy := netip.MustParsePrefix("10.9.1.0/24")
	text := fmt.Sprintf("%s %s 5\n", healthy, sc.Prefixes[3].Target)
	for i, p := range sc.Prefixes {
		text += fmt.Sprintf("10.1.%d.0/24 %s 1\n", i, p.Target)
	}
	targets, err := listfile.Targets("targets", strings.NewReader(text))
	check(t, err)
	// Once the agents have stopped, the host is only a candidate.
	run := lab.Virtual{Scenario: sc, Cores: 1, Paused: func(s float64) bool { return s > 110 }, Inspect: func(_ clock.Time, e *engine.Engine) {
		if targets != nil {
			e.SetTargets(targets)
			targets = nil
		}
	}}
	var wrong error
	named, suspected := false, false
	run.Answered = func(a verdict.Answer) {
		for _, v := range a.Verdicts {
			place := v.Place
			if len(v.Candidates) == 1 {
				place = v.Candidates[0]
			}
			if place.Scope != verdict.ScopeDestination {
				continue
			}
			named = named || slices.Contains(v.Prefixes, sc.Prefixes[3].Prefix)
			suspected = suspected || named && v.State == verdict.Undetermined
			// Its own prefix has 1 part in 45, and with the other 6.
			if slices.Contains(slices.Concat(place.Prefixes, v.Evidence.Prefixes), healthy) || v.Impact.TrafficShare > 2.0/45 {
				wrong = fmt.Errorf("the trouble of a host in 10.1.3.0/24 is put on %s, with %.3f of the traffic", v.Evidence.Prefixes, v.Impact.TrafficShare)
			}
		}
	}
	_, err = run.Run(t.Context())
	if check(t, errors.Join(err, wrong)); !suspected {
		t.Errorf("the host's own prefix was not named (%v) and then left undetermined", named)
	}
}
