//go:build long

package server_test

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

// It plays seeds until one shows the bug, so no one seed's luck passes for a fix.
func TestKnownAnAgentThatHidesAFaultCanKeepItFromBeingNamed(t *testing.T) {
	t.Parallel()
	var wrong error
	for seed := 0; seed < 200 && wrong == nil; seed++ {
		named := false
		withLiar(seed, lossOn(999, 0.05), lossOn(50, 0.05), true, func(_ float64, open []verdict.Verdict) {
			named = named || slices.ContainsFunc(open, namesALink)
		})
		if !named {
			wrong = fmt.Errorf("on seed %d the link has no name after 80 s", seed)
		}
	}
	knownbug.Shows(t, `on seed \d+ the link has no name`, wrong)
}
