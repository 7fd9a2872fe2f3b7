//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// playHeavyLoss plays that class on six agents. Its fault begins in the ten seconds from 70.
func playHeavyLoss(t *testing.T, family string, seed uint64, until float64) (*score.Judge, []verdict.Line) {
	class, err := gen.ClassNamed("heavy-loss")
	check(t, err)
	net, err := gen.Realistic.New(family, "tiny", seed)
	check(t, err)
	check(t, class.Stage(net, gen.Options{WarmS: 60}))
	result, err := lab.Virtual{Scenario: net.Scenario, Cores: 1, Until: &until}.Run(t.Context())
	check(t, err)
	return score.NewJudge(net.Scenario), result.History.Lines
}

func TestHeavyLossThatNoSwingTellsFromALimitGetsAVerdict(t *testing.T) {
	t.Parallel()
	for seed, family := range map[uint64]string{702: "clos", 728: "chain"} {
		_, lines := playHeavyLoss(t, family, seed, 145)
		if !slices.ContainsFunc(lines[len(lines)-1].Verdicts, func(v verdict.Verdict) bool { return v.Open() }) {
			t.Errorf("seed %d: no verdict is open", seed)
		}
	}
}

// On these networks no swing of the load tells the fault from a limit.
func TestKnownHeavyLossThatIsCappedAsALimitHasNoVerdict(t *testing.T) {
	t.Parallel()
	var unnoticed []uint64
	for seed, family := range map[uint64]string{702: "clos", 717: "clos", 721: "mesh", 727: "clos", 728: "chain", 730: "internet", 731: "mesh", 739: "scatter"} {
		if judge, lines := playHeavyLoss(t, family, seed, 112); judge.Score(lines).Faults[0].Unnoticed {
			unnoticed = append(unnoticed, seed)
		}
	}
	var wrong error
	if len(unnoticed) > 0 {
		wrong = fmt.Errorf("no verdict in 30 s on seeds %v", unnoticed)
	}
	knownbug.Shows(t, `no verdict in 30 s on seeds`, wrong)
}
