//go:build long

package accuracy

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

type object = map[string]any

// The networks lead from six sites at a, by four equal branches, to z, and from there to forty prefixes.
const (
	uplinks  = "s0-a s1-a s2-a s3-a s4-a s5-a "
	branches = "a-m0 m0-n0 n0-z a-m1 m1-n1 n1-z a-m2 m2-n2 n2-z a-m3 m3-n3 n3-z "
	lastHops = "z-e0 z-e1 z-e2 z-e3 "
	plain    = uplinks + branches + lastHops
	// viaY has two links between the sites and a.
	viaY = "s0-y s1-y s2-y s3-y s4-y s5-y y-a a-y " + branches + lastHops
)

// An ending is a written day, and what must be listed from one second until its last.
type ending struct {
	links string
	// unusual holds the fields in which a link differs from the others.
	unusual  map[string]object
	events   []object
	from, to float64
	want     func([]verdict.Verdict) bool
	// repaired adds 70 s to the day, in the last 10 of which nothing may be open.
	repaired bool
	// oneAddress is a router that answers from 100.65.0.1 alone, and hosted is how many more prefixes lie at s0.
	oneAddress string
	hosted     int
	// later is added to the seed, for what shows only on some days.
	later uint64
	// small gives each site one agent and a private gateway, and each last router two prefixes. Its links lose nothing by themselves.
	small bool
	// blameless fails the test at once if a healthy place is named, whatever becomes of run's error.
	blameless bool
}

func someNamed(vs []verdict.Verdict) bool {
	return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Named })
}

func someOpen(vs []verdict.Verdict) bool {
	return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.Open() })
}

// someSeen reports whether an open verdict says that flows suffer now.
func someSeen(vs []verdict.Verdict) bool {
	return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.Open() && v.ReasonCode != verdict.Drained })
}

func noneOpen(vs []verdict.Verdict) bool { return !someOpen(vs) }

func delayed(link string, ms float64) object {
	return object{"at_s": 40, "kind": "link_delay", "link": link, "from": strings.Split(link, "-")[0], "added_ms": ms}
}

func lossy(at, until float64, link string, loss, share float64) object {
	return object{"at_s": at, "until_s": until, "kind": "link_loss", "link": link, "from": strings.Split(link, "-")[0], "loss": loss, "flow_share": share}
}

// flaps takes a link down for 2 s in every 8.
func flaps(until float64) (events []object) {
	for at := 30.0; at < until; at += 8 {
		events = append(events, lossy(at, at+2, "m1-n1", 1, 0))
	}
	return events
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
	e.events[0]["until_s"], e.repaired = e.to, true
	check(t, e.run(t))
}

func TestANamedDelayOutlastsARerouteBeforeIt(t *testing.T) {
	t.Parallel()
	ending{
		links: viaY, unusual: map[string]object{"a-y": {"cost_ab": 5, "cost_ba": 5}},
		events: []object{delayed("m1-n1", 60), costed(100, 0, "y-a", 9, 9)}, from: 130, to: 160, want: someNamed,
	}.outlasts(t)
}

func TestAnUnplacedDelayOutlastsAReroute(t *testing.T) {
	t.Parallel()
	ending{
		links: uplinks + branches + lastHops + "a-x x-z", unusual: map[string]object{"a-x": {"cost_ab": 9, "cost_ba": 9}},
		events: []object{delayed("z-e1", 60), costed(100, 0, "a-x", 1, 9)}, from: 70, to: 270, want: someOpen,
	}.outlasts(t)
}

func TestNoVerdictEndsBeforeItsFault(t *testing.T) {
	t.Parallel()
	dies := func(at float64) object {
		return object{"at_s": at, "kind": "target_loss", "prefix": "10.1.13.0/24", "loss": 1}
	}
	bursts := func(link string) (events []object) {
		for _, at := range []float64{40, 41, 42, 43, 44, 46, 48, 50, 52, 55, 58, 66, 70, 80, 84, 94, 130, 166} {
			events = append(events, lossy(at, at+0.4, link, 1, 0))
		}
		return events
	}
	for name, e := range map[string]ending{
		"bursts pause":               {links: plain, events: bursts("m1-n1"), from: 70, to: 167, want: someOpen, repaired: true},
		"bursts with no place pause": {links: plain, events: bursts("z-e1"), from: 70, to: 167, want: someOpen, repaired: true},
		"a target dies during a fault on its link": {
			links: plain, events: []object{lossy(40, 120, "z-e1", 1, 0), dies(80)}, from: 200, to: 210, want: someOpen,
		},
		"a target dies during a fault that outlasts its past": {
			links: "s0-a s1-a s2-a s3-a s4-a s5-a a-z z-e0 z-e2 z-e3 z-m m-n n-e1", events: []object{lossy(40, 190, "m-n", 1, 0), dies(80)}, from: 250, to: 260, want: someOpen,
		},
		"the way back shortens during a delay": {
			links: uplinks + branches + "y-e0 y-e1 y-e2 y-e3 z-y z-x x-y", unusual: map[string]object{"z-y": {"delay_ms": 20}, "z-x": {"cost_ab": 9, "cost_ba": 9}},
			events: []object{delayed("m1-n1", 15), costed(100, 0, "z-y", 1, 30)}, from: 70, to: 170, want: someOpen,
		},
		"loss narrows to a few flows": {
			links: plain, events: []object{lossy(40, 100, "m1-n1", 0.2, 0), lossy(100, 0, "m1-n1", 0.2, 0.125)}, from: 70, to: 170, want: someOpen,
		},
		"traffic moves onto a dead link": {
			links: plain, events: []object{costed(0, 60, "m1-n1", 9, 9), lossy(40, 200, "m1-n1", 1, 0)}, from: 110, to: 200, want: someSeen, repaired: true,
		},
		"a flapping link is repaired, drained and put back": {
			links: plain, events: append(flaps(48), costed(75, 115, "m1-n1", 9, 9)), from: 180, to: 190, want: noneOpen,
		},
		"a dead link is drained and put back": {
			links: plain, events: []object{lossy(40, 240, "m1-n1", 1, 0), costed(80, 140, "m1-n1", 9, 9)}, from: 190, to: 240, want: someSeen, repaired: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, e.run(t))
		})
	}
}

func TestARepairedFlappingLinkKeepsItsNameAndItsEnd(t *testing.T) {
	t.Parallel()
	const repair = 80
	e := ending{links: plain, events: flaps(repair), from: repair, to: 135, want: func(vs []verdict.Verdict) bool {
		return len(vs) > 0 && !slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
			return len(v.Links) == 0 || v.State == verdict.Cleared && math.Abs(v.Ended.Sub(lab.VirtualStart).Seconds()-repair) > 3
		})
	}, repaired: true}
	check(t, e.run(t))
}

func TestADeadLinkThatIsPutBackIsNamedAgain(t *testing.T) {
	t.Parallel()
	events := []object{lossy(40, 0, "m1-n1", 1, 0), costed(80, 140, "m1-n1", 9, 9)}
	check(t, ending{links: plain, events: events, from: 200, to: 210, want: someNamed, blameless: true}.run(t))
}

// No probe tells this from a delay on a way back, whose verdict must last.
func TestARehashOfUnequalWaysBackStaysUndetermined(t *testing.T) {
	t.Parallel()
	check(t, ending{
		links: plain, unusual: map[string]object{"m1-n1": {"delay_ms": 30}}, events: []object{rehashed(60, "z")}, from: 230, to: 240,
		want: func(vs []verdict.Verdict) bool { return someOpen(vs) && !someNamed(vs) },
	}.run(t))
}

// run returns the first answer that is not as wanted.
func (e ending) run(t *testing.T) (wrong error) {
	t.Helper()
	judged, allClear := false, false
	run := lab.Virtual{Scenario: e.scenario(t), Cores: 1, Answered: func(a verdict.Answer) {
		at := a.Watermark.Sub(lab.VirtualStart).Seconds()
		judged = judged || at >= e.from && (!e.repaired || at >= e.to+60)
		if wrong == nil && (at >= e.from && at <= e.to && !e.want(a.Verdicts) || at >= e.to+60 && someOpen(a.Verdicts)) {
			wrong = fmt.Errorf("at %.0f s the verdicts are not as wanted", at)
			allClear = at <= e.to && len(a.Verdicts) > 0 && !someOpen(a.Verdicts)
		}
	}}
	told := narrate(&run)
	result, err := run.Run(t.Context())
	if check(t, err); !judged {
		t.Fatalf("no answer since %.0f s", e.from)
	}
	if e.blameless {
		if report := score.NewJudge(run.Scenario).Score(result.History.Lines); report.Summary().FalseBlame > 0 {
			t.Fatalf("a healthy place is named: %v%s", report.Problems(), told)
		}
	}
	if allClear {
		return fmt.Errorf("%w:%s (%s)", wrong, told, pooled.FalseAllClear)
	}
	if wrong != nil {
		return fmt.Errorf("%w:%s", wrong, told)
	}
	return nil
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
				if r == e.oneAddress {
					routers[len(routers)-1]["reply_addr"] = "100.65.0.1"
				}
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
	for i := range e.hosted {
		prefixes = append(prefixes, object{"prefix": fmt.Sprintf("10.2.%d.0/24", i), "router": "s0", "target": fmt.Sprintf("10.2.%d.1", i)})
	}
	if e.repaired {
		e.to += 70
	}
	text, err := json.Marshal(object{
		"seed": *firstDay + e.later, "duration_s": e.to, "probes_per_agent_per_s": 100, "routers": routers, "links": links, "sites": sites, "prefixes": prefixes, "events": e.events,
	})
	check(t, err)
	sc, err := scenario.Parse("ending.json", text)
	check(t, err)
	if e.small {
		for i := range sc.Sites {
			sc.Sites[i].Agents, sc.Sites[i].Gateway = sc.Sites[i].Agents[:1], netip.AddrFrom4([4]byte{10, 200, byte(i), 1})
		}
		for i := range sc.Links {
			sc.Links[i].Loss, sc.Links[i].JitterMs, sc.Links[i].DelayMs = 0, 0, 1
		}
		sc.ProbesPerAgentPerS, sc.Prefixes = 150, slices.DeleteFunc(sc.Prefixes, func(p scenario.Prefix) bool { return p.Target.As4()[2]%5 != 0 })
	}
	return sc
}
