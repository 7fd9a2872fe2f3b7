//go:build long

package oncall_test

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// The routers at both ends limit their replies, so the evidence against the next link is not renewed in time.
func TestKnownANamedLinkWidensToASegmentAgain(t *testing.T) {
	t.Parallel()
	var wrong error
	for _, seed := range []uint64{7, 8, 138} {
		sc, link := threeTransits(100, reroutesThenLoss.events(reroutesThenLoss.turnS)...), ""
		sc.Seed = seed
		must(lab.Virtual{Scenario: sc, Answered: func(a verdict.Answer) {
			for _, v := range a.Verdicts {
				if namesALink(v) {
					link = v.ID
				} else if v.ID == link && v.Scope == verdict.ScopeSegment {
					wrong = fmt.Errorf("on seed %d the link became a segment", seed)
				}
			}
		}}.Run(t.Context()))
	}
	knownbug.MayShow(t, `on seed \d+ the link became a segment`, wrong)
}
