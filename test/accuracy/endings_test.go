//go:build long

package accuracy

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

type object = map[string]any

// The networks lead from six sites at a, by four equal branches, to z, and from there to forty prefixes.
const (
	uplinks  = "s0-a s1-a s2-a s3-a s4-a s5-a "
	branches = "a-m0 m0-n0 n0-z a-m1 m1-n1 n1-z a-m2 m2-n2 n2-z a-m3 m3-n3 n3-z "
	lastHops = "z-e0 z-e1 z-e2 z-e3 "
)

// An ending is a written day, and what must be listed from one second until its last.
type ending struct {
	links string
	// unusual holds the fields in which a link differs from the others.
	unusual  map[string]object
	events   []object
	from, to float64
	want     func([]verdict.Verdict) bool
}

func someNamed(vs []verdict.Verdict) bool {
	return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Named })
}

func someOpen(vs []verdict.Verdict) bool {
	return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State != verdict.Cleared })
}

func noneOpen(vs []verdict.Verdict) bool { return !someOpen(vs) }

func delayed(at, until float64, link string, ms float64) object {
	return object{"at_s": at, "until_s": until, "kind": "link_delay", "link": link, "from": strings.Split(link, "-")[0], "added_ms": ms}
}

func lossy(at, until float64, link string, loss, share float64) object {
	return object{"at_s": at, "until_s": until, "kind": "link_loss", "link": link, "from": strings.Split(link, "-")[0], "loss": loss, "flow_share": share}
}

func costed(at, until float64, link string, out, back float64) object {
	return object{"at_s": at, "until_s": until, "kind": "link_cost", "link": link, "cost_ab": out, "cost_ba": back}
}

func rehashed(at float64, router string) object {
	return object{"at_s": at, "kind": "rehash", "router": router}
}

// outlasts checks that a delay's verdict is as wanted for as long as the first event lasts, and is over a minute after its repair.
func (e ending) outlasts(t *testing.T) {
	t.Helper()
	repair := e.to
	check(t, e.run(t))
	e.events[0]["until_s"] = repair
	e.from, e.to, e.want = repair+60, repair+70, noneOpen
	check(t, e.run(t))
}

func TestANamedDelayOutlastsARerouteBeforeIt(t *testing.T) {
	t.Parallel()
	ending{
		links: strings.ReplaceAll(uplinks, "-a", "-y") + branches + lastHops + "y-a a-y", unusual: map[string]object{"a-y": {"cost_ab": 5, "cost_ba": 5}},
		events: []object{delayed(40, 0, "m1-n1", 60), costed(100, 0, "y-a", 9, 9)}, from: 130, to: 160, want: someNamed,
	}.outlasts(t)
}

func TestAnUnplacedDelayOutlastsAReroute(t *testing.T) {
	t.Parallel()
	ending{
		links: uplinks + branches + lastHops + "a-x x-z", unusual: map[string]object{"a-x": {"cost_ab": 9, "cost_ba": 9}},
		events: []object{delayed(40, 0, "z-e1", 60), costed(100, 0, "a-x", 1, 9)}, from: 70, to: 270, want: someOpen,
	}.outlasts(t)
}

// TestKnownEndings runs the days on which a verdict still ends wrongly. Any change to the solver alters its probes, and may hide one by luck.
func TestKnownEndings(t *testing.T) {
	t.Parallel()
	const plain = uplinks + branches + lastHops
	for name, e := range map[string]ending{
		"a dead link is drained and put back": {
			links: plain, events: []object{lossy(40, 0, "m1-n1", 1, 0), costed(80, 140, "m1-n1", 9, 9)}, from: 200, to: 210, want: someNamed,
		},
		"a target dies during a fault on its link": {
			links: plain, events: []object{lossy(40, 120, "z-e1", 1, 0), {"at_s": 80, "kind": "target_loss", "prefix": "10.1.13.0/24", "loss": 1}},
			from: 200, to: 210, want: someOpen,
		},
		"the way back shortens during a delay": {
			links: uplinks + branches + "y-e0 y-e1 y-e2 y-e3 z-y z-x x-y", unusual: map[string]object{"z-y": {"delay_ms": 20}, "z-x": {"cost_ab": 9, "cost_ba": 9}},
			events: []object{delayed(40, 0, "m1-n1", 15), costed(100, 0, "z-y", 1, 30)}, from: 70, to: 130, want: someOpen,
		},
		"loss narrows to a few flows": {
			links: plain, events: []object{lossy(40, 100, "m1-n1", 0.2, 0), lossy(100, 0, "m1-n1", 0.2, 0.125)}, from: 70, to: 140, want: someOpen,
		},
		"a rehash of unequal ways back": {
			links: plain, unusual: map[string]object{"m1-n1": {"delay_ms": 30}}, events: []object{rehashed(60, "z")}, from: 230, to: 240, want: noneOpen,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.MayShow(t, e.run(t))
		})
	}
}

// run returns the first answer that is not as wanted.
func (e ending) run(t *testing.T) (wrong error) {
	t.Helper()
	judged := false
	_, err := lab.Virtual{Scenario: e.scenario(t), Cores: 1, Answered: func(a verdict.Answer) {
		at := a.Watermark.Sub(lab.VirtualStart).Seconds()
		if judged = judged || at >= e.from; !judged || wrong != nil || e.want(a.Verdicts) {
			return
		}
		var listed []string
		for _, v := range a.Verdicts {
			listed = append(listed, fmt.Sprint(v.ID, " ", v.State, " ", v.Scope, " ", v.Reason))
		}
		wrong = fmt.Errorf("at %.0f s the verdicts are %q", at, listed)
	}}.Run(t.Context())
	if check(t, err); !judged {
		t.Fatalf("no answer since %.0f s", e.from)
	}
	return wrong
}

func (e ending) scenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	var routers, links, sites, prefixes []object
	seen := map[string]bool{}
	for i, id := range strings.Fields(e.links) {
		a, b, _ := strings.Cut(id, "-")
		link := object{"id": id, "a": a, "b": b, "a_addr": fmt.Sprintf("100.64.%d.0", i), "b_addr": fmt.Sprintf("100.64.%d.1", i), "delay_ms": 2, "jitter_ms": 0.1, "loss": 0.0001}
		maps.Copy(link, e.unusual[id])
		links = append(links, link)
		for _, r := range []string{a, b} {
			if !seen[r] {
				seen[r], routers = true, append(routers, object{"id": r, "transit": r[0] != 's'})
			}
		}
	}
	for i := range 6 {
		net := fmt.Sprintf("198.18.%d.", i)
		sites = append(sites, object{"id": fmt.Sprint("site", i), "router": fmt.Sprint("s", i), "gateway": net + "254", "agents": []string{net + "1", net + "2"}})
	}
	for i := range 40 {
		prefixes = append(prefixes, object{"prefix": fmt.Sprintf("10.1.%d.0/24", i), "router": fmt.Sprint("e", i/10), "target": fmt.Sprintf("10.1.%d.1", i)})
	}
	text, err := json.Marshal(object{
		"seed": 1, "duration_s": e.to, "probes_per_agent_per_s": 100, "routers": routers, "links": links, "sites": sites, "prefixes": prefixes, "events": e.events,
	})
	check(t, err)
	sc, err := scenario.Parse("ending.json", text)
	check(t, err)
	return sc
}
