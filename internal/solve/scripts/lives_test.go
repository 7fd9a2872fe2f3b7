//go:build long

package scripts

import (
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	solving "hopscope/internal/solve"
)

var (
	seeds = flag.Uint64("seeds", 1, "seeds for each life of a verdict")
	looks = flag.Bool("looks", false, "print the solver's account of those")
)

// A life is a run on six sites of two agents, with four branches from a over mN and nN to z, and prefixes at e0 to e3.
type life struct {
	seconds                                 float64
	routers, links, sites, prefixes, events []object
	// tell adds what the ledger would to each cut, and upset changes the run. Either may be nil.
	tell  func(second float64, cut *seam.Cut)
	upset func(*lab.Virtual)
}

func newLife(seconds float64, events ...object) *life {
	l := &life{seconds: seconds, events: events}
	for i := range 6 {
		l.link(fmt.Sprint("s", i), "a")
		l.sites = append(l.sites, object{
			"id": fmt.Sprint("site", i), "router": fmt.Sprint("s", i), "gateway": fmt.Sprintf("198.18.%d.254", i),
			"agents": []string{fmt.Sprintf("198.18.%d.1", i), fmt.Sprintf("198.18.%d.2", i)},
		})
	}
	for i := range 4 {
		m, n, e := fmt.Sprint("m", i), fmt.Sprint("n", i), fmt.Sprint("e", i)
		l.link("a", m)
		l.link(m, n)
		l.link(n, "z")
		l.link("z", e)
		l.watch(e, 10)
	}
	return l
}

func (l *life) link(a, b string) object {
	for _, id := range []string{a, b} {
		if !slices.ContainsFunc(l.routers, func(r object) bool { return r["id"] == id }) {
			l.routers = append(l.routers, object{"id": id, "transit": id[0] != 's'})
		}
	}
	n := len(l.links)
	l.links = append(l.links, object{
		"id": a + "-" + b, "a": a, "b": b, "a_addr": fmt.Sprintf("100.64.%d.0", n), "b_addr": fmt.Sprintf("100.64.%d.1", n), "delay_ms": 2, "jitter_ms": 0.1, "loss": 0.0001,
	})
	return l.links[n]
}

func (l *life) watch(router string, count int) {
	for range count {
		n := len(l.prefixes)
		l.prefixes = append(l.prefixes, object{"prefix": fmt.Sprintf("10.1.%d.0/24", n), "router": router, "target": fmt.Sprintf("10.1.%d.1", n)})
	}
}

// run checks the answers of each seed.
func (l *life) run(t *testing.T, check func(*testing.T, diary)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			data, err := json.Marshal(object{
				"seed": seed + 1, "duration_s": l.seconds, "probes_per_agent_per_s": 200,
				"routers": l.routers, "links": l.links, "sites": l.sites, "prefixes": l.prefixes, "events": l.events,
			})
			if err != nil {
				t.Fatal(err)
			}
			answers := make(diary, int(l.seconds)+1)
			run := lab.Virtual{Cores: 1, Solver: l.solver, Answered: func(a verdict.Answer) { answers[int(second(a.Watermark))] = a.Verdicts }}
			if run.Scenario, err = scenario.Parse("life.json", data); err != nil {
				t.Fatal(err)
			}
			if l.upset != nil {
				l.upset(&run)
			}
			if _, err := run.Run(t.Context()); err != nil {
				t.Fatal(err)
			}
			t.Log(answers)
			check(t, answers)
		})
	}
}

type toldSolver struct {
	*solving.Solver
	tell func(float64, *seam.Cut)
}

func (l *life) solver() engine.Solver {
	s := solving.New(solving.Defaults())
	if *looks {
		s.Log = func(line string) { fmt.Println(line) }
	}
	return toldSolver{s, l.tell}
}

func (s toldSolver) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if s.tell != nil {
		s.tell(second(cut.Now), cut)
	}
	return s.Solver.Step(cut)
}

const forGood = 1e4

func with(e object, field string, value any) object {
	e[field] = value
	return e
}

// isOpen checks whether some verdict is open at each second of a span.
func (d diary) isOpen(t *testing.T, want bool, from, to int) {
	t.Helper()
	for s := from; s <= to; s++ {
		open := slices.ContainsFunc(d[s], func(v verdict.Verdict) bool { return v.Open() })
		if want && !open && len(d[s]) > 0 {
			t.Fatalf(pooled.FalseAllClear+": at %d s every verdict has ended", s)
		}
		if open != want {
			t.Fatalf("at %d s a verdict is open: %v", s, !want)
		}
	}
}

// lasts checks that a verdict is open from one second until the repair, and none at the end.
func lasts(from, repair int) func(*testing.T, diary) {
	return func(t *testing.T, d diary) {
		d.isOpen(t, true, from, repair)
		d.isOpen(t, false, len(d)-1, len(d)-1)
	}
}
