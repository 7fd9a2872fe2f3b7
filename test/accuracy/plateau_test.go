//go:build long

package accuracy

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
)

// On these networks no swing of the load tells the fault from a limit.
func TestKnownHeavyLossThatIsCappedAsALimitHasNoVerdict(t *testing.T) {
	t.Parallel()
	class, err := gen.ClassNamed("heavy-loss")
	check(t, err)
	var unnoticed []uint64
	for seed, family := range map[uint64]string{702: "clos", 717: "clos", 721: "mesh", 727: "clos", 728: "chain", 730: "internet", 731: "mesh", 739: "scatter"} {
		net, err := gen.Realistic.New(family, "tiny", seed)
		check(t, err)
		check(t, class.Stage(net, gen.Options{WarmS: 60}))
		result, err := lab.Virtual{Scenario: net.Scenario, Cores: 1, Until: new(112.0)}.Run(t.Context())
		if check(t, err); score.NewJudge(net.Scenario).Score(result.History.Lines).Faults[0].Unnoticed {
			unnoticed = append(unnoticed, seed)
		}
	}
	var wrong error
	if len(unnoticed) > 0 {
		wrong = fmt.Errorf("no verdict in 30 s on seeds %v", unnoticed)
	}
	knownbug.Shows(t, `no verdict in 30 s on seeds`, wrong)
}
