package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

func TestANameIsTestedAgainOnceOtherFlowsSufferInPlaceOfItsOwn(t *testing.T) {
	// The even flows lost 3% when it was named. These are the losses since, of the even ones and the odd.
	for lost, want := range map[[2]float64]bool{{3, 0}: false, {50, 0}: false, {0, 3}: true} {
		v := lossView(nil)
		for i := range 40 {
			v.addFlow("sa*yz", count{400, 12 * oneIf(i%2 == 0)}, true)
		}
		v.fit()
		v.Live, v.Finding = true, finding{Kind: inNetwork}
		v.noteSufferers()
		v.Heard = clock.Time(time.Minute)
		for i, w := range v.panel {
			w.arm(0).Slots = []slot{{At: slotOf(v.Heard), Both: count{100, lost[i%2]}}}
		}
		if got := v.leftItsFlows(); got != want {
			t.Errorf("with %v of 100 lost, it is tested again: %v", lost, got)
		}
	}
}
