//go:build long

package scripts

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/desk"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func (l *life) dualStack() *life {
	for i, link := range l.links {
		link["a_addr6"], link["b_addr6"] = fmt.Sprintf("2001:db8:1:%d::", i+1), fmt.Sprintf("2001:db8:1:%d::1", i+1)
	}
	for i, site := range l.sites {
		net := fmt.Sprintf("2001:db8:2:%d::", i+1)
		site["gateway6"], site["agents6"] = net+"fe", []string{net + "1", net + "2"}
	}
	for i := range 20 {
		net := fmt.Sprintf("2001:db8:%d::", 100+i)
		l.prefixes = append(l.prefixes, object{"prefix": net + "/48", "router": fmt.Sprint("e", i%4), "target": net + "1"})
	}
	return l
}

// pages checks how many critical alerts the answers raise.
func pages(want int) func(*testing.T, diary) {
	return func(t *testing.T, d diary) {
		onCall := desk.New()
		for s, verdicts := range d {
			if err := onCall.Hear(verdict.Answer{Watermark: lab.VirtualStart + clock.FromSeconds(float64(s+1)), Verdicts: verdicts}); err != nil {
				t.Fatal(err)
			}
		}
		for _, p := range onCall.Pages {
			t.Logf("%s pages at %.0f s for the site %q: %s", p.Subject, second(p.At), p.Labelled.Site, p.Summary)
		}
		if len(onCall.Pages) != want {
			t.Errorf("%d pages, want %d", len(onCall.Pages), want)
		}
	}
}

func TestADualStackFaultPagesOnce(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]object{
		"loss":        loss("m1-n1", "m1", 0.05),
		"a dead link": loss("m1-n1", "m1", 1),
		"delay":       delay("m1-n1", "m1", 40),
		"a router":    {"kind": "router_loss", "router": "n1", "loss": 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newLife(80, between(35, forGood, fault)).dualStack().run(t, pages(1))
		})
	}
}

// Both are as large, begin together and lie at the same hop. Only their round trips differ.
func TestTwoDualStackFaultsPageOnceEach(t *testing.T) {
	t.Parallel()
	l := newLife(80, between(35, forGood, loss("m1-n1", "m1", 0.1)), between(35, forGood, loss("m3-n3", "m3", 0.1))).dualStack()
	wires := map[string]any{}
	for _, link := range l.links {
		if wires[link["b_addr"].(string)], wires[link["b_addr6"].(string)] = link["id"], link["id"]; link["id"] == "m3-n3" {
			link["delay_ms"] = 5
		}
	}
	l.run(t, func(t *testing.T, d diary) {
		pages(2)(t, d)
		for _, v := range d[80] {
			for _, o := range d[80] {
				if v.Counterpart == o.ID && len(v.Links) == 1 && len(o.Links) == 1 && wires[v.Links[0].Far.String()] != wires[o.Links[0].Far.String()] {
					t.Errorf("%v is taken for %v", v.Links, o.Links)
				}
			}
		}
	})
}

func TestKnownADualStackFaultHasTwoVerdicts(t *testing.T) {
	t.Parallel()
	newLife(70, between(35, forGood, loss("m1-n1", "m1", 0.1))).dualStack().run(t, func(t *testing.T, d diary) {
		var wrong error
		if len(d[70]) != 1 {
			wrong = fmt.Errorf("there are %d verdicts", len(d[70]))
		}
		knownbug.Shows(t, `there are 2 verdicts`, wrong)
	})
}
