//go:build long

package accuracy

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
)

// Half of the sites send some flows across a policer between silent routers, which their probes keep full.
func TestHalfAnHourAmongPolicersLeavesNoVerdictOpen(t *testing.T) {
	t.Parallel()
	const calmS = 180
	quirks := gen.Realistic
	quirks.SharedLimit, quirks.Policers = 0.9, 0.06
	net, err := quirks.New("internet", "tiny", 8816)
	check(t, err)
	net.ProbesPerAgentPerS = 667
	check(t, gen.Schedule{Faults: 60, GapS: 30, HoldS: 90, UntilS: 1700}.Stage(net, gen.Options{WarmS: 60, Decoys: 1}))
	net.DurationS += calmS
	result, err := lab.Virtual{Scenario: net.Scenario, Cores: 1}.Run(t.Context())
	check(t, err)
	report := score.NewJudge(net.Scenario).Score(result.History.Lines)
	t.Log(report.Figures())
	for _, o := range slices.Concat(report.OpenInCalm, report.StalePages) {
		if o.ToS >= net.DurationS {
			t.Errorf("never ended: %v", o)
		}
	}
	var early error
	for _, f := range report.Faults {
		if f.FalseAllClear != "" {
			early = errors.Join(early, fmt.Errorf("%s: %s", f.What, f.FalseAllClear))
		}
	}
	// A policer's verdict can clear while a later, light fault that nothing has noticed lies among its old candidates.
	knownbug.MayShow(t, `link_loss .*loss=0\.03 .*: v-\d+ was cleared at`, early)
}
