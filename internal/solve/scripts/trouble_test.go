//go:build long

package scripts

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// shown returns the last state that each verdict had before it cleared.
func shown(lines []verdict.Line) []verdict.Verdict {
	var list []verdict.Verdict
	for _, line := range lines {
		for _, v := range line.Verdicts {
			if v.State != verdict.Cleared {
				list = append(slices.DeleteFunc(list, func(o verdict.Verdict) bool { return o.ID == v.ID }), v)
			}
		}
	}
	return list
}

// TestNoFaultReadsAsAllClear covers the faults for which no link can be named.
func TestNoFaultReadsAsAllClear(t *testing.T) {
	lasting := func(e object) object {
		e["at_s"], e["until_s"] = 60.5, 125
		return e
	}
	var sickStub []object
	for i := range 4 {
		sickStub = append(sickStub, lasting(object{"kind": "target_loss", "prefix": fmt.Sprintf("10.10.%d.0/24", i), "loss": 0.05}))
	}
	const branchesBack = "in>out out>b1 out>b2 out>b3 out>b4 b1>in b2>in b3>in b4>in" + edges
	for _, c := range []struct {
		name, links string
		events      []object
		change      func(*scenario.Scenario)
		// want is the scope of the one verdict, or part of its reason.
		want string
	}{
		{"one branch of the way back", branchesBack, []object{lasting(loss("b2-in", "b2", 0.03))}, nil, "return_path"},
		{"a last router", "in-out" + edges, []object{lasting(object{"kind": "router_loss", "router": "d4", "loss": 0.05})}, nil, "behind one router"},
		{"all its targets", "in-out" + edges, sickStub, nil, "behind one router"},
		{"a link into a silent last router", "in-out out-d5*" + edges, []object{lasting(loss("out-d5", "out", 0.05))}, nil, "answer"},
		{
			"the only target", "s1-a1 a1-d1", []object{lasting(object{"kind": "target_loss", "prefix": "10.3.0.0/24", "loss": 0.2})},
			func(sc *scenario.Scenario) { sc.Prefixes = sc.Prefixes[:1] }, "one target",
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sc := network(t, c.links, c.events...)
			if sc.DurationS, sc.ProbesPerAgentPerS = 155, 300; c.change != nil {
				c.change(sc)
			}
			_, lines := live(t, sc)
			got := shown(lines)
			if len(got) != 1 || string(got[0].Scope) != c.want && !strings.Contains(got[0].Reason, c.want) {
				t.Errorf("want one verdict with %q, got %+v", c.want, got)
			}
			for _, v := range lines[len(lines)-1].Verdicts {
				if v.State != verdict.Cleared {
					t.Errorf("%s is still %s 30 s after the repair", v.ID, v.State)
				}
			}
		})
	}
}
