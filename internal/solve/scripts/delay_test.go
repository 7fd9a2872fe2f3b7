//go:build long

package scripts

import (
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

func delay(link, from string, ms float64) object {
	return during(object{"kind": "link_delay", "link": link, "from": from, "added_ms": ms})
}

// live runs real agents, and checks what holds for every run: no false blame, one id for
// one fault, and a prompt clearing.
func live(t *testing.T, sc *scenario.Scenario) (score.Report, []verdict.Line) {
	t.Helper()
	result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	report := score.NewJudge(sc).Score(result.History.Lines)
	for _, claim := range report.Claims {
		if claim.Outcome == score.FalseBlame {
			t.Errorf(pooled.FalseBlame+" at %.0f s: %s", claim.AtS, claim.Names)
		}
	}
	for _, fault := range report.Faults {
		if len(fault.IDs) > 1 || fault.ClearS > 29 {
			t.Errorf("%s had ids %v, and cleared after %.0f s", fault.What, fault.IDs, fault.ClearS)
		}
	}
	return report, result.History.Lines
}

func TestDelay(t *testing.T) {
	costs := func(link string, ab, ba int) object {
		return during(object{"kind": "link_cost", "link": link, "cost_ab": ab, "cost_ba": ba})
	}
	for _, c := range []struct {
		name, links string
		events      []object
		want        verdict.Scope
	}{
		{"one branch", diamond, []object{delay("a2-out", "a2", 10)}, verdict.ScopeLink},
		{"two branches by one amount", diamond, []object{delay("a2-out", "a2", 20), delay("in-a3", "in", 20)}, verdict.ScopeLink},
		{"a router before it is slow to answer", diamond, []object{
			delay("a2-out", "a2", 10), during(object{"kind": "icmp_delay", "router": "a2", "added_ms": 80}),
		}, verdict.ScopeSegment},
		{"a silent branch", "in-a1* " + diamond[6:], []object{delay("in-a1", "in", 20)}, verdict.ScopeSegment},
		{"one branch of the way back", "in>out out>b1 out>b2 b1>in b2>in" + edges, []object{delay("b1-in", "b1", 20)}, verdict.ScopeReturnPath},
		{"a router is slow to answer", diamond, []object{during(object{"kind": "icmp_delay", "router": "out", "added_ms": 40})}, ""},
		{"a detour", "in-out in-a1 a1-a2 a2-out" + edges, []object{costs("in-out", 9, 9)}, ""},
		{"a detour on the way back only", "in-out in-a1 a1-a2 a2-out" + edges, []object{costs("in-out", 1, 9)}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sc := network(t, c.links, c.events...)
			sc.DurationS, sc.ProbesPerAgentPerS = 110, 200
			report, _ := live(t, sc)
			if report.Summary().Errors() > 0 {
				t.Error(report.Problems())
			}
			for _, claim := range report.Claims {
				if claim.Verdict.Scope != c.want {
					t.Errorf("named %s, want scope %q", claim.Names, c.want)
				}
			}
		})
	}
}
