//go:build long

package accuracy

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/day"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/sweep"
)

// A replay runs one case in virtual time, and returns a line for each of its problems.
type replay func(*testing.T) []string

// TestMendedClaims replays the runs that first showed a cause of wrong claims.
func TestMendedClaims(t *testing.T) {
	t.Parallel()
	for cause, run := range map[string]replay{
		"equal hop counts":                        swept("scatter", 9074, "link:l126:r60"),
		"a way back by another provider":          played("way-back-by-another-provider"),
		"a destination with no neighbour":         swept("mesh", 9006, "router:r68"),
		"lost replies pull a claim early":         swept("chain", 9018, "link:l19:r11"),
		"a policer in a recording":                benched("analyze", "plain-one", "clos", 9522),
		"direction in a recording":                benched("analyze", "plain-one", "clos", 9507),
		"siblings on the same link":               swept("mesh", 9021, "link:l144:r5"),
		"a way out that spares flows":             swept("scatter", 9014, "link:l16:r0"),
		"a reroute named as a way back":           played("reroute-named-as-way-back"),
		"a way back that one target takes":        swept("chain", 9008, "link:l69:r42"),
		"a way back that siblings take too":       swept("chain", 9133, "link:l69:r0"),
		"a link into unjoined addresses":          swept("chain", 9151, "link:l13:r7"),
		"replies as long by either way":           swept("chain", 9178, "link:l41:r21"),
		"narrowed while the rest is open":         swept("chain", 9163, "router:r32"),
		"one address stands for several links":    benched("loop", "plain", "internet", 5010),
		"a link out that passes for a link in":    benched("loop", "plain", "internet", 5075),
		"a parallel link with no address":         swept("mesh", 9167, "link:l133:r50"),
		"a link that other probes clear":          benched("loop", "plain", "internet", 5005),
		"a link that no trace shows":              benched("loop", "plain", "chain", 5013),
		"branches joined as one router":           benched("analyze", "plain-one", "chain", 9558),
		"replies leave by the next link":          benched("loop", "plain", "mesh", 7006),
		"an address entered from both sides":      swept("internet", 42006, "router:r130"),
		"a gateway joined to another router":      swept("internet", 9065, "link:l107:r48"),
		"one hash picks a link and the next":      swept("clos", 9027, "link:l122:r31"),
		"a way back named as a target":            swept("chain", 62003, "link:l20:r14"),
		"a named fault's echo":                    swept("clos", 9027, "link:l109:r29"),
		"a way out named as a way back":           swept("mesh", 9031, "link:l109:r38"),
		"a way back that fools siblings":          swept("chain", 9206, "link:l34:r20"),
		"a way back named in the other direction": swept("mesh", 9106, "link:l105:r41"),
		"a link after lossy branches":             benched("loop", "plain", "chain", 66013),
		"replies go on into a tunnel":             benched("loop", "plain", "chain", 81183),
		"well branches joined as one router":      benched("loop", "plain", "internet", 13005),
		"the link before a dead one, in a tunnel": sweptCase("internet", 24105, "link:l98:r58", "black-hole"),
		"a dead link in a mesh":                   sweptCase("mesh", 24101, "link:l104:r35", "black-hole"),
		"a dead way back beside chance losses":    sweptCase("internet", 91305, "link:l178:r95", "black-hole"),
		"the link after a slow one":               generatedDay(6200159),
		"a policer before a dead link":            generatedDay(6200218),
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if err := wrongClaims(run(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

// TestKnownClaims replays the causes that are still open. Any change to the solver alters its probes, and may hide one by luck.
func TestKnownClaims(t *testing.T) {
	t.Parallel()
	const (
		segment      = `FALSE BLAME \S+ at \S+ s named segment `
		contradicted = `CONTRADICTED .* probes across it suffered`
	)
	for cause, c := range map[string]struct {
		run   replay
		shows string
	}{
		"a hole hides a limited router":                {played("reroutes-2"), segment},
		"the link after a short delay, after reroutes": {generatedDay(7300160), `FALSE BLAME \S+ at \S+ s named link `},
		"a gap that no path has":                       {benched("loop", "plain", "mesh", 109136), segment},
		"a step that hurts fewer than it claims":       {benchedTiny("clos", 9450012), contradicted},
		"a step that hurts hardly any":                 {benchedTiny("clos", 9450027), contradicted},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			knownbug.MayShow(t, c.shows, wrongClaims(c.run(t)))
		})
	}
}

// TestMendedAllClear replays the runs that first showed a cause of false all-clears.
func TestMendedAllClear(t *testing.T) {
	t.Parallel()
	for cause, run := range map[string]replay{
		"the link before a slow one is drained": generatedDay(6200039),
		"a refuted name is merged":              benchedTiny("mesh", 9450006),
		"a link is merged into a router":        benchedTiny("chain", 9450023),
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if err := matching(falseAllClear, run(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

// TestKnownAllClear replays verdicts that end while their faults last.
func TestKnownAllClear(t *testing.T) {
	t.Parallel()
	const cleared = `FALSE ALL-CLEAR .* was cleared`
	for cause, c := range map[string]struct {
		run   replay
		shows string
	}{
		"a way back that no trace shows":               {swept("clos", 62002, "link:l154:r53"), `FALSE ALL-CLEAR link_loss l154\(`},
		"a dead link goes on to drop some flows":       {generatedDay(6200029), cleared},
		"loss on a way back changes its kind":          {generatedDay(6200341), cleared},
		"light loss is merged into the link beside it": {benchedTiny("mesh", 7400191), `FALSE ALL-CLEAR .* which is about another fault`},
		"one of two names for light loss clears":       {benchedTiny("scatter", 7400089), cleared},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			knownbug.MayShow(t, c.shows, matching(falseAllClear, c.run(t)))
		})
	}
}

var falseAllClear = regexp.MustCompile(`FALSE ALL-CLEAR`)

var wrongClaim = regexp.MustCompile(`FALSE BLAME|CONTRADICTED|CRASH|VAGUE.* s named return_path`)

func wrongClaims(problems []string) error { return matching(wrongClaim, problems) }

func matching(kind *regexp.Regexp, problems []string) error {
	if problems = slices.DeleteFunc(problems, func(p string) bool { return !kind.MatchString(p) }); len(problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(problems, "\n"))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// swept is one case of lab sweep --warm 30.
func swept(family string, seed uint64, only string) replay {
	return sweptCase(family, seed, only, "loss")
}

func sweptCase(family string, seed uint64, only, kind string) replay {
	return func(t *testing.T) (problems []string) {
		net, err := gen.Realistic.New(family, "tiny", seed)
		check(t, err)
		cases := 0
		check(t, sweep.Run(t.Context(), sweep.Config{
			Network: func(int) (*scenario.Scenario, error) { return net.Scenario, nil }, Networks: 1,
			Where: []string{"links", "routers"}, Kind: kind, Only: only, WarmS: 30, AfterS: 20, Jobs: 1,
		}, func(r *sweep.Result) { problems, cases = r.Problems(), cases+1 }))
		if cases != 1 {
			t.Fatalf("%d cases are called %s", cases, only)
		}
		return problems
	}
}

// benched is one run of lab bench, with --loop or --analyze.
func benched(mode, name, family string, seed uint64) replay {
	return benchedAt("small", mode, name, family, seed)
}

func benchedTiny(family string, seed uint64) replay {
	return benchedAt("tiny", "loop", "plain", family, seed)
}

func benchedAt(size, mode, name, family string, seed uint64) replay {
	return func(t *testing.T) []string {
		class, err := gen.ClassNamed(name)
		check(t, err)
		return runAll(t, bench.Config{
			Classes: []gen.Class{class}, Families: []string{family}, Runs: 1, Size: size, Quirks: gen.Realistic, Seed: seed,
			Loop: mode == "loop", Analyze: mode == "analyze", LinkRate: 60, Jobs: 1,
		})[0].Problems()
	}
}

// generatedDay is one of lab days, with its twist.
func generatedDay(seed uint64) replay {
	return func(t *testing.T) []string {
		d, err := day.New(seed, "tiny", gen.Realistic)
		check(t, err)
		check(t, d.AddTwist())
		return failuresOf(t, d)
	}
}

// played is a scenario in testdata, with packets.
func played(name string) replay {
	return func(t *testing.T) []string {
		file, err := os.Open("testdata/" + name + ".json.gz")
		check(t, err)
		defer file.Close()
		unzipped, err := gzip.NewReader(file)
		check(t, err)
		text, err := io.ReadAll(unzipped)
		check(t, err)
		sc, err := scenario.Parse(name+".json", text)
		check(t, err)
		run, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
		check(t, err)
		report := score.NewJudge(sc).Score(run.History.Lines)
		return report.Problems()
	}
}
