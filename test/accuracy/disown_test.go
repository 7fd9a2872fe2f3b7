//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// A link loses 4% to the end, and is named first. From second 80 a way back loses 15%.
func TestKnownAnIDThatGaveUpItsNameTakesALaterFaults(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("testdata/loss-beside-a-later-way-back.json")
	check(t, err)
	var wrong error
	_, err = lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) {
		if slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.ID == "v-1" && v.Scope == verdict.ScopeReturnPath }) {
			wrong = fmt.Errorf("the link's id names the way back at %v", a.Watermark.Sub(lab.VirtualStart))
		}
	}}.Run(t.Context())
	check(t, err)
	knownbug.MayShow(t, "the link's id names the way back", wrong)
}
