package sweep

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// grudge blames the link ab1 for any loss at all.
type grudge struct {
	*solve.Solver
	verdicts []verdict.Verdict
}

func (g *grudge) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if slices.ContainsFunc(cut.Reports, func(r seam.Report) bool { return len(r.Harm) > 0 }) {
		link := verdict.Link{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr("100.64.0.3")}
		g.verdicts = []verdict.Verdict{{ID: "v-1", State: verdict.Named, Symptom: verdict.Loss, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}}}
	}
	return g.verdicts, seam.Orders{}
}

func config() Config {
	return Config{
		Network:  func(int) (*scenario.Scenario, error) { return scenario.Load("../ceiling/testdata/network.yaml") },
		Networks: 1, Where: []string{"links", "routers", "ends"}, Kind: "loss", WarmS: 5, AfterS: 5, Jobs: 2,
		Solver: func() engine.Solver { return &grudge{Solver: solve.New(solve.Defaults())} },
	}
}

func results(t *testing.T, cfg Config) map[string]*Result {
	t.Helper()
	all := map[string]*Result{}
	if err := Run(t.Context(), cfg, func(r *Result) { all[r.Case] = r }); err != nil {
		t.Fatal(err)
	}
	return all
}

func TestEveryPlaceIsTried(t *testing.T) {
	all := results(t, config())
	for name, want := range map[string]string{
		"link:ab1:a": "", "router:b": "", "link:ab2:a": "FALSE MISS", "link:xa:x": "FALSE MISS", "router:q": "FALSE MISS",
		"agent:198.18.0.1": "FALSE", "target:10.0.2.0/24": "FALSE",
		// The ceiling excuses this miss.
		"link:af:a": "FALSE",
	} {
		var got []string
		for _, problem := range all[name].Problems() {
			got = append(got, strings.Fields(problem)[0])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %q, want %q", name, all[name].Problems(), want)
		}
	}
	if all["link:xa:a"] != nil {
		t.Error("a link that nothing crosses was tried")
	}
}

func TestAPairIsReplayedByItsName(t *testing.T) {
	cfg := config()
	cfg.Pairs, cfg.Sample = true, 3
	pairs := results(t, cfg)
	for name, first := range pairs {
		cfg.Only = name
		if again := results(t, cfg)[name]; len(pairs) != 3 || len(first.Scenario.Events) != 2 || !slices.Equal(first.Problems(), again.Problems()) {
			t.Errorf("of %d cases, %s gave %q and then %q", len(pairs), name, first.Problems(), again.Problems())
		}
	}
}

func TestAWrongCaseShrinks(t *testing.T) {
	cfg := config()
	cfg.Only = "link:ae:a"
	small := cfg.Shrink(t.Context(), results(t, cfg)[cfg.Only])
	if sc := small.Scenario; len(sc.Routers) != 3 || len(sc.Links) != 2 || len(sc.Prefixes) != 1 || small.Report.Summary().FalseBlame != 1 {
		t.Errorf("got %+v", sc)
	}
}
