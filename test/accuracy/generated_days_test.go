//go:build long

package accuracy

import (
	"errors"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/day"
	"hopscope/internal/lab/gen"
)

// TestKnownGeneratedDays replays one day of lab days for each way in which they still fail. Any change to the probes may hide one by luck.
func TestKnownGeneratedDays(t *testing.T) {
	t.Parallel()
	for cause, seed := range map[string]uint64{
		"a drain beside a silent router clears":      700051,
		"a drained way back clears":                  700019,
		"a drain clears a verdict with no name":      700113,
		"it clears as its agents come back":          700043,
		"a lone uplink clears and reopens":           700111,
		"a true delay is closed as no fault":         500059,
		"a verdict on a way back outlasts its fault": 700000,
		"a lossy router gets several ids":            700096,
		"a flap with no name returns under a new id": 700115,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			d, err := day.New(seed, "tiny", gen.Realistic)
			check(t, err)
			result, err := d.Run(t.Context(), nil)
			if check(t, err); result.Crash != "" {
				t.Fatal(result.Crash)
			}
			var wrong error
			if failures := result.Failures(); len(failures) > 0 {
				wrong = errors.New(strings.Join(failures, "\n"))
			}
			knownbug.MayShow(t, wrong)
		})
	}
}
