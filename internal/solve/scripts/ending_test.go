//go:build long

package scripts

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

// A day is a run with real agents, in which the cluster or the fleet may stop, and targets may be unlisted.
type day struct {
	links   string
	events  []object
	seconds float64
	// rate is each agent's probes a second, if not 200.
	rate         float64
	down, paused [2]float64
	// unlist takes the targets behind a router off the list, at unlistAt.
	unlist   string
	unlistAt float64
	solver   func() engine.Solver
}

// A diary holds the answer of each second.
type diary [][]verdict.Verdict

func between(from, to float64, e object) object {
	e["at_s"], e["until_s"] = from, to
	return e
}

func (d day) run(t *testing.T) (answers diary) {
	t.Helper()
	sc := network(t, d.links, d.events...)
	sc.DurationS, sc.ProbesPerAgentPerS = d.seconds, cmp.Or(d.rate, 200)
	within := func(span [2]float64) func(float64) bool {
		return func(s float64) bool { return span[0] < s && s < span[1] }
	}
	answers = make(diary, int(d.seconds)+1)
	_, err := lab.Virtual{
		Scenario: sc, Cores: 1, Down: within(d.down), Paused: within(d.paused), Solver: d.solver,
		Answered: func(a verdict.Answer) { answers[int(second(a.Watermark))] = a.Verdicts },
		Inspect: func(now clock.Time, e *engine.Engine) {
			if d.unlist != "" && second(now) == d.unlistAt {
				e.SetTargets(targetsBut(sc, d.unlist))
			}
		},
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Log(answers)
	return answers
}

func second(at clock.Time) float64 { return at.Sub(lab.VirtualStart).Seconds() }

func targetsBut(sc *scenario.Scenario, router string) (kept []plan.Target) {
	for i, target := range sc.Targets() {
		if sc.Prefixes[i].Router != router {
			kept = append(kept, target)
		}
	}
	return kept
}

func (d diary) String() string {
	var text strings.Builder
	last := ""
	for s, verdicts := range d {
		line := ""
		for _, v := range verdicts {
			line += fmt.Sprintf(" | %s %s %s %.40s", v.ID, v.State, v.Scope, v.Reason)
		}
		if line != last {
			fmt.Fprintf(&text, "\n%4d%s", s, line)
		}
		last = line
	}
	return text.String()
}

// only returns the one verdict of a second.
func (d diary) only(t *testing.T, s int) verdict.Verdict {
	t.Helper()
	if len(d[s]) != 1 {
		t.Fatalf("%d verdicts at %d s, want 1", len(d[s]), s)
	}
	return d[s][0]
}

// staysOpen checks that the verdict of the first second is the only one, and open, whenever there is an answer.
func (d diary) staysOpen(t *testing.T, from, to int, down [2]float64) {
	t.Helper()
	id := d.only(t, from).ID
	for s := from; s <= to; s++ {
		if float64(s) >= down[0] && float64(s) <= down[1] {
			continue
		}
		v := d.only(t, s)
		if v.State == verdict.Cleared {
			t.Fatalf(pooled.FalseAllClear+": at %d s %s is cleared", s, v.ID)
		}
		if v.ID != id || !v.Open() {
			t.Fatalf("at %d s %s is %s, want %s open", s, v.ID, v.State, id)
		}
	}
}

// No link can be named for a fault on out-d5, whose far router is silent.
const unplaceable = "in-out out-d5*" + edges

func TestOnlyProbesEndAVerdict(t *testing.T) {
	const never = 1e4
	branch := func(from, to, rate float64) object { return between(from, to, loss("a2-out", "a2", rate)) }
	last := func(e object) []object { return []object{between(25, 130, e)} }
	for name, c := range map[string]struct {
		day
		// The verdict is open from the first second to the second, when it has the reason, if that is set.
		open   [2]int
		reason verdict.ReasonCode
		// end is its last state, and ended its end, which is 0 if nobody saw it.
		end   verdict.State
		ended float64
	}{
		"the cluster is down": {
			day:  day{links: diamond, events: []object{branch(20, never, 0.03)}, seconds: 150, down: [2]float64{50, 125}},
			open: [2]int{45, 150}, end: verdict.Named,
		},
		"the agents are away": {
			day:  day{links: diamond, events: []object{branch(20, never, 0.03)}, seconds: 125, paused: [2]float64{50, 105}},
			open: [2]int{45, 98}, reason: verdict.Unwatched, end: verdict.Named,
		},
		"it is repaired while the cluster is down": {
			day:  day{links: diamond, events: []object{branch(20, 65, 0.1)}, seconds: 130, down: [2]float64{45, 110}},
			open: [2]int{40, 111}, end: verdict.Cleared, ended: 65,
		},
		"heavy loss eases": {
			day:  day{links: diamond, events: []object{branch(20, 50, 0.5), branch(50, 90, 0.05)}, seconds: 115},
			open: [2]int{45, 90}, end: verdict.Cleared, ended: 90,
		},
		"a long delay eases": {
			day:  day{links: diamond, events: []object{between(20, 45, delay("a2-out", "a2", 90)), between(45, 80, delay("a2-out", "a2", 15))}, seconds: 100},
			open: [2]int{40, 80}, end: verdict.Cleared, ended: 80,
		},
		"the agents of unplaced loss are away": {
			day:  day{links: unplaceable, events: last(loss("out-d5", "out", 0.1)), seconds: 160, paused: [2]float64{60, 150}},
			open: [2]int{55, 148}, reason: verdict.Unwatched, end: verdict.Cleared,
		},
		"the agents of a bad way back are away": {
			day:  day{links: loop, events: []object{between(25, never, loss("out-back", "out", 0.1))}, seconds: 150, paused: [2]float64{70, 150}},
			open: [2]int{65, 148}, reason: verdict.Unwatched, end: verdict.Undetermined,
		},
		"the targets of unplaced delay are unlisted": {
			day:  day{links: unplaceable, events: last(delay("out-d5", "out", 60)), seconds: 125, unlist: "d5", unlistAt: 55},
			open: [2]int{50, 125}, reason: verdict.Unprobed, end: verdict.Undetermined,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answers := c.run(t)
			last := int(c.seconds)
			if c.end == verdict.Cleared {
				last = c.open[1]
			}
			answers.staysOpen(t, c.open[0], last, c.down)
			if v := answers.only(t, c.open[1]); c.reason != "" && v.ReasonCode != c.reason {
				t.Errorf("the reason is %q", v.Reason)
			}
			v := answers.only(t, int(c.seconds))
			if v.State != c.end || v.ID != answers.only(t, c.open[0]).ID {
				t.Fatalf("in the end %s is %s", v.ID, v.State)
			}
			if unseen := c.end == verdict.Cleared && c.ended == 0; v.EndUnseen != unseen || c.ended == 0 && v.Ended != 0 ||
				c.ended != 0 && (second(v.Ended) < c.ended-5 || second(v.Ended) > c.ended+5) {
				t.Errorf("it ended at %.0f s, unseen: %v", second(v.Ended), v.EndUnseen)
			}
		})
	}
}

func TestAVerdictThatNothingProbesStaysListedAsUnconfirmed(t *testing.T) {
	t.Parallel()
	const unlisted = 45
	end := unlisted + int(verdict.UnprobedFor.Seconds())
	answers := day{
		links: "in-out s1-in s2-in out-d1 out-d2", events: []object{between(20, 1e4, loss("out-d2", "out", 0.3))},
		rate: 60, seconds: float64(end + 60), unlist: "d2", unlistAt: unlisted,
	}.run(t)
	answers.staysOpen(t, unlisted, end+60, [2]float64{})
	if v := answers.only(t, end); v.ReasonCode != verdict.Unprobed || v.Unconfirmed {
		t.Errorf("after 10 minutes the reason is %q, and unconfirmed is %v", v.ReasonCode, v.Unconfirmed)
	}
	if v := answers.only(t, end+60); v.ReasonCode != verdict.Unprobed || !v.Unconfirmed {
		t.Errorf("a minute later the reason is %q, and unconfirmed is %v", v.ReasonCode, v.Unconfirmed)
	}
}

func TestImpactCoversAllOfAVerdictsFlows(t *testing.T) {
	const end = 60
	lasting := func(e object) object { return between(20, 1e4, e) }
	for name, c := range map[string]struct {
		day
		least, most float64
	}{
		"two of four last links": {day{links: diamond, events: []object{lasting(loss("out-d1", "out", 0.1)), lasting(loss("out-d2", "out", 0.1))}}, 0.4, 0.6},
		"a router on every path": {day{links: "in-out" + edges, events: []object{lasting(object{"kind": "router_loss", "router": "in", "loss": 0.1})}}, 0.7, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.seconds = end
			share := 0.0
			for _, v := range c.run(t)[end] {
				share += v.Impact.TrafficShare
			}
			if share < c.least || share > c.most+0.01 {
				t.Errorf("the verdicts' shares add up to %.2f", share)
			}
		})
	}
}

func TestImpactOfAnUnplacedRouterOnEveryPath(t *testing.T) {
	t.Parallel()
	sick := between(20, 1e4, object{"kind": "router_loss", "router": "out", "loss": 0.1})
	if v := (day{links: diamond, events: []object{sick}, seconds: 60}).run(t).only(t, 60); v.Impact.TrafficShare < 0.7 {
		t.Errorf("all traffic suffers, and the %s verdict says %.2f", v.State, v.Impact.TrafficShare)
	}
}

// A closer is a solver that is told, from 70 s on, what it would be of retired sites: they are not awaited, and their rates have ended.
type closer struct {
	*solving.Solver
	ended map[int][]seam.Rate
}

func (c closer) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	for i := range cut.Reports {
		for _, r := range cut.Reports[i].Rates {
			c.ended[i] = append(c.ended[i], seam.Rate{Step: r.Step})
		}
		if second(cut.Now) > 70 {
			cut.Silent, cut.Reports[i].Rates, c.ended[i] = nil, c.ended[i], nil
			cut.Retired = func(string) bool { return true }
		}
	}
	return c.Solver.Step(cut)
}

func TestTheVerdictOfRetiredSitesGoesUncleared(t *testing.T) {
	t.Parallel()
	answers := day{
		links: diamond, events: []object{between(20, 1e4, loss("a2-out", "a2", 0.1))}, seconds: 140, paused: [2]float64{40, 1e4},
		solver: func() engine.Solver { return closer{solving.New(solving.Defaults()), map[int][]seam.Rate{}} },
	}.run(t)
	if answers.staysOpen(t, 39, 125, [2]float64{}); len(answers[140]) > 0 {
		t.Errorf("it is still listed, as %s", answers[140][0].State)
	}
}
