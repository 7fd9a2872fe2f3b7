//go:build long

package accuracy

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

func TestKnownAFaultNextToARepairedLinkReopensItsVerdict(t *testing.T) {
	t.Parallel()
	events := []object{lossy(40, 70, "m1-n1", 0.3, 0), lossy(82, 0, "a-m1", 0.3, 0)}
	knownbug.MayShow(t, `at \d+ s the verdicts are not as wanted.* v-1 (named|undetermined) loss`, ending{links: plain, events: events, from: 81, to: 110, want: func(vs []verdict.Verdict) bool { return len(vs) > 0 && noneOpen(vs[:1]) }}.run(t))
}

// The same flows cross both links, so until routers have answered, the new fault may be the old one's return.
func TestARepairStandsOnceAFaultNextToItIsPlaced(t *testing.T) {
	t.Parallel()
	for _, later := range []uint64{0, 93523, 93525, 93541, 93545, 93558} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			t.Parallel()
			events := []object{lossy(40, 70, "m1-n1", 0.3, 0), lossy(82, 0, "a-m1", 0.3, 0)}
			check(t, ending{links: plain, blameless: true, later: later, events: events, from: 105, to: 110, want: func(vs []verdict.Verdict) bool {
				return len(vs) == 2 && vs[0].State == verdict.Cleared && vs[0].Ended.Sub(lab.VirtualStart).Seconds() < 75 && len(vs[0].Links) == 1 && vs[1].State == verdict.Named
			}}.run(t))
		})
	}
}
