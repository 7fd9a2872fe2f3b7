//go:build long

package accuracy

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/day"
	"hopscope/internal/lab/gen"
)

// A second fault begins on the flows of a first.
func TestKnownANameCanHaveAWrongSince(t *testing.T) {
	t.Parallel()
	d, err := day.New(7200043, "tiny", gen.Realistic)
	check(t, err)
	check(t, d.AddTwist())
	result, err := d.Run(t.Context(), nil)
	check(t, err)
	var wrong error
	lines := result.Report.Blemishes()
	if i := slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, "WRONG SINCE") }); i >= 0 {
		wrong = errors.New(lines[i])
	}
	knownbug.MayShow(t, `WRONG SINCE`, wrong)
}
