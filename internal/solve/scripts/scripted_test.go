//go:build long

// Package scripts tries the engine and its solver on small networks that are written out by hand.
package scripts

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab/even"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

type object = map[string]any

// network reads links such as a-b, or a>b for one that is dear the other way.
// Routers named s… hold a site and d… four targets. A trailing * makes a router
// silent, and @ makes it answer from one address.
func network(t *testing.T, links string, events ...object) *scenario.Scenario {
	t.Helper()
	var routers, wires, sites, prefixes []object
	var names []string
	router := func(word string) string {
		name := strings.TrimRight(word, "*@")
		if slices.Contains(names, name) {
			return name
		}
		names = append(names, name)
		n, r := len(names), object{"id": name, "silent": strings.HasSuffix(word, "*"), "transit": name[0] != 's' && name[0] != 'd'}
		if strings.HasSuffix(word, "@") {
			r["reply_addr"] = fmt.Sprint("100.127.0.", n)
		}
		routers = append(routers, r)
		if name[0] == 's' {
			sites = append(sites, object{"id": name, "router": name, "gateway": fmt.Sprintf("198.18.%d.254", n), "agents": []string{fmt.Sprintf("198.18.%d.1", n)}})
		}
		for i := 0; name[0] == 'd' && i < 4; i++ {
			prefixes = append(prefixes, object{"prefix": fmt.Sprintf("10.%d.%d.0/24", n, i), "router": name, "target": fmt.Sprintf("10.%d.%d.1", n, i), "loss": 0.002})
		}
		return name
	}
	for i, link := range strings.Fields(links) {
		at := strings.IndexAny(link, "->")
		a, b := router(link[:at]), router(link[at+1:])
		wire := object{"id": a + "-" + b, "a": a, "b": b, "a_addr": fmt.Sprint("100.64.0.", 2*i), "b_addr": fmt.Sprint("100.64.0.", 2*i+1), "delay_ms": 1 + i*i%7}
		if link[at] == '>' {
			wire["cost_ba"] = 50
		}
		wires = append(wires, wire)
	}
	data, err := json.Marshal(object{"duration_s": 125, "routers": routers, "links": wires, "sites": sites, "prefixes": prefixes, "events": events})
	if err != nil {
		t.Fatal(err)
	}
	sc, err := scenario.Parse("scripted.json", data)
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

func during(e object) object {
	e["at_s"], e["until_s"] = 35.5, 95
	return e
}

func loss(link, from string, rate float64) object {
	return during(object{"kind": "link_loss", "link": link, "from": from, "loss": rate})
}

const (
	edges   = " s1-in s2-in s3-in s4-in out-d1 out-d2 out-d3 out-d4 "
	diamond = "in-a1 in-a2 in-a3 in-a4 a1-out a2-out a3-out a4-out" + edges
	// Replies leave by a link that no trace crosses.
	loop = "in>a1 in>a2 a1>m a2>m m>out out>back back>in" + edges
)

func TestScripted(t *testing.T) {
	for _, c := range []struct {
		name, links string
		events      []object
		// want is the last place named, in the scenario's ids, or "" for nothing inside the network.
		// These are recordings, so slight loss seldom has the second witness that one direction takes.
		want string
	}{
		{"one branch", diamond, []object{loss("a2-out", "a2", 0.03)}, "segment a2-out(a2>out) a2-out(out>a2)"},
		{"a black hole", diamond, []object{loss("in-a3", "in", 1)}, "link in-a3(in>a3)"},
		{"a silent branch", "in-a1* " + diamond[6:], []object{loss("in-a1", "in", 0.03)}, "segment in-a1(in>a1*) in-a1(a1*>in) a1-out(a1*>out) a1-out(out>a1*)"},
		{"a branch on the way back", diamond, []object{loss("a2-out", "out", 0.1)}, ""},
		{"a way back that all replies share", loop, []object{loss("out-back", "out", 0.03)}, ""},
		{
			"a lone link has no direction", "in-out in-d5 s5-out" + edges,
			[]object{loss("in-out", "out", 0.03)}, "",
		},
		{
			"a router with one address", "in-a1 in-a2 a1-out@ a2-out" + edges,
			[]object{loss("a1-out", "a1", 0.03)}, "segment a1-out(a1>out) a1-out(out>a1)",
		},
		{
			"a full mesh of routers with one address each", "in-a1@ in-a2@ a1-b1@ a1-b2@ a2-b1 a2-b2 b1-out@ b2-out b1-o2@ b2-o2 o2-d5 o2-d6" + edges,
			[]object{loss("a2-b1", "a2", 0.05)}, "link a2-b1(a2>b1)",
		},
		{"a sick agent", diamond, []object{during(object{"kind": "agent_loss", "agent": "198.18.7.1", "loss": 0.03})}, ""},
		{"a dead agent comes back", diamond, []object{during(object{"kind": "agent_loss", "agent": "198.18.7.1", "loss": 1})}, ""},
		{"a router limits its replies", diamond, []object{during(object{"kind": "icmp_limit", "router": "a1", "icmp_rate": 1})}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sc := network(t, c.links, c.events...)
			judge := score.NewJudge(sc)
			judge.NoMirrors = true
			report, got := judge.Score(solve(sc)), ""
			for _, claim := range report.Claims {
				if len(claim.Verdict.Links) > 0 {
					got = claim.Names
				}
				if claim.Outcome == score.FalseBlame {
					t.Errorf(pooled.FalseBlame+" at %.0f s: %s", claim.AtS, claim.Names)
				}
			}
			if got != c.want {
				t.Errorf("named %q, want %q", got, c.want)
			}
			checkOneWay(t, c.name, got)
			for _, fault := range report.Faults {
				if fault.Unnoticed && strings.Contains(c.name, "lone link") {
					t.Error("the fault had no verdict")
				}
				if len(fault.IDs) > 1 || fault.ClearS > 29 {
					t.Errorf("the fault had ids %v, and cleared after %.0f s", fault.IDs, fault.ClearS)
				}
			}
		})
	}
}

func checkOneWay(t *testing.T, name, got string) {
	// oneWay has the narrower claims that are true of some cases, and are known to be missed.
	oneWay := map[string]string{
		"one branch":                "link a2-out(a2>out)",
		"a silent branch":           "segment in-a1(in>a1*) a1-out(a1*>out)",
		"a router with one address": "link a1-out(a1>out)",
	}
	if want, ok := oneWay[name]; ok {
		t.Run("in one direction", func(t *testing.T) {
			var wrong error
			if got != want {
				wrong = fmt.Errorf("named %q, want %q", got, want)
			}
			_, links, _ := strings.Cut(regexp.QuoteMeta(want), " ")
			knownbug.Shows(t, `named "segment [^"]*`+strings.ReplaceAll(links, " ", `[^"]*`), wrong)
		})
	}
}

func solve(sc *scenario.Scenario) []verdict.Line {
	e := engine.New(engine.Config{})
	var history verdict.History
	var answer verdict.Answer
	for now, batch := range even.Record(sc, even.Options{LinkRate: 400}) {
		e.Add(batch, 0)
		answer = e.Cut(now)
		history.Observe(answer, now.Sub(even.Start).Seconds())
	}
	history.End(answer, sc.DurationS, nil)
	return history.Lines
}
