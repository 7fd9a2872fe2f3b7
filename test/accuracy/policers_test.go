//go:build long

package accuracy

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// lossInPolicedCalm starts a fleet on a network with policers on a share of its links and no fault, and returns its first verdict of loss.
func lossInPolicedCalm(t *testing.T, family string, seed uint64, policers float64) (wrong error) {
	t.Helper()
	quirks, until := gen.Realistic, 80.0
	quirks.Policers = policers
	net, err := quirks.New(family, "small", seed)
	check(t, err)
	class, err := gen.ClassNamed("plain")
	check(t, err)
	check(t, class.Stage(net, gen.Options{WarmS: 200, Decoys: 3}))
	_, err = lab.Virtual{Scenario: net.Scenario, Cores: 1, Until: &until, Answered: func(a verdict.Answer) {
		for _, v := range a.Verdicts {
			if v.Symptom == verdict.Loss && wrong == nil {
				wrong, until = fmt.Errorf("a loss of %.2f is %s at %v", v.Loss, v.State, a.Watermark.Sub(lab.VirtualStart)), 0
			}
		}
	}}.Run(t.Context())
	check(t, err)
	return wrong
}

func TestLossThatOurOwnProbesCauseOpensNoVerdict(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct {
		family   string
		seed     uint64
		policers float64
	}{
		"a policer that only a trial fills":             {"clos", 72002, 0.06},
		"a host that answers a burst, and then rations": {"mesh", 72021, 0.06},
		"a policer that unseen load fills in bursts":    {"mesh", 72005, 0.06},
		"a policer on a site's only uplink":             {"internet", 73005, 0.25},
		"a policer that few traces show":                {"clos", 73017, 0.25},
		"two lossy hosts behind a limited router":       {"scatter", 75124, gen.Realistic.Policers},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, lossInPolicedCalm(t, run.family, run.seed, run.policers))
		})
	}
}

// A silent router sends each packet by one of two links, and the steady load of 60 agents nearly fills a policer on one.
// Any change to the solver's probing moves which dice show this.
func TestKnownAHiddenPolicerThatTipsOverInOneStepGetsAVerdict(t *testing.T) {
	t.Parallel()
	file, err := os.Open("testdata/hidden-policer.json.gz")
	check(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	check(t, err)
	text, err := io.ReadAll(unzipped)
	check(t, err)
	sc, err := scenario.Parse("hidden-policer.json", text)
	check(t, err)
	sc.Seed += 4 * 7919
	var wrong error
	_, err = lab.Virtual{Scenario: sc, Cores: 1, Until: new(80.0), Answered: func(a verdict.Answer) {
		for _, v := range a.Verdicts {
			if wrong = fmt.Errorf("a loss of %.2f is %s", v.Loss, v.State); v.State == verdict.Named {
				t.Fatal(pooled.FalseBlame, wrong)
			}
		}
	}}.Run(t.Context())
	check(t, err)
	knownbug.MayShow(t, `a loss of \S+ is (undetermined|cleared)`, wrong)
}
