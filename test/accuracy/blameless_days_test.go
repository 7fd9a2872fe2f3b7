//go:build long

package accuracy

import (
	"regexp"
	"slices"
	"testing"

	"hopscope/internal/lab/day"
	"hopscope/internal/lab/gen"
)

// TestMendedClaimsOnGeneratedDays replays the days that first showed a cause of false blame.
func TestMendedClaimsOnGeneratedDays(t *testing.T) {
	t.Parallel()
	for cause, seed := range map[string]uint64{
		"a lossy host after a long fault on its way": 1090074,
		"a rehash beside a dead branch with no name": 92035,
		"an unseen move between two parallel links":  92135,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			check(t, wrongClaims(dayFailures(t, seed)))
		})
	}
}

// dayFailures leaves out the faults that get no verdict, which have a test of their own.
func dayFailures(t *testing.T, seed uint64) []string {
	t.Helper()
	return slices.DeleteFunc(allDayFailures(t, seed), hiddenFault.MatchString)
}

var hiddenFault = regexp.MustCompile(`^HIDDEN`)

func allDayFailures(t *testing.T, seed uint64) []string {
	d, err := day.New(seed, "tiny", gen.Realistic)
	check(t, err)
	return failuresOf(t, d)
}

func failuresOf(t *testing.T, d *day.Day) []string {
	result, err := d.Run(t.Context(), nil)
	if check(t, err); result.Crash != "" {
		t.Fatal(result.Crash)
	}
	return result.Failures()
}
