//go:build long

package accuracy

import (
	"regexp"
	"testing"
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
