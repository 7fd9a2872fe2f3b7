//go:build long

package accuracy

import (
	"regexp"
	"testing"

	"hopscope/internal/base/knownbug"
)

// Faults further on hurt every branch of a healthy router alike.
func TestKnownAStormGetsAHealthyPlaceNamed(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `FALSE BLAME`, matching(regexp.MustCompile(`FALSE BLAME`), benched("loop", "storm", "mesh", 9440001)(t)))
}
