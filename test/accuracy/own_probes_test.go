//go:build long

package accuracy

import (
	"errors"
	"regexp"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/verdict"
)

func TestAPolicerThatTrialsFillIsNotNamed(t *testing.T) {
	t.Parallel()
	for loss, seed := range map[string]uint64{"in bursts": 5000035, "in one step": 9400012} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			check(t, matching(regexp.MustCompile(`FALSE BLAME`), dayFailures(t, seed)))
		})
	}
}

// One site's traces keep a policer full from the start, and its agents send no more in a push.
func TestAPolicerThatAColdFleetKeepsFullIsNotNamed(t *testing.T) {
	t.Parallel()
	quirks := gen.Realistic
	quirks.Policers = 0.25
	net, err := quirks.New("scatter", "tiny", 9420044)
	check(t, err)
	var wrong error
	_, err = lab.Virtual{Scenario: net.Scenario, Cores: 1, Until: new(50.0), Answered: func(a verdict.Answer) {
		if someNamed(a.Verdicts) {
			wrong = errors.New("a place is named with no fault: " + pooled.FalseBlame)
		}
	}}.Run(t.Context())
	check(t, err)
	check(t, wrong)
}
