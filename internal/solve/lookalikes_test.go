package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestAClaimWaitsWhileFlowsFromItsRoutersOtherAddressMayBeLucky(t *testing.T) {
	for probes, want := range map[float64]bool{1: false, 15: true, 100: false} {
		v := lossView(map[netip.Addr]seam.Router{hopAddr('x'): {ID: hopAddr('x'), Kin: hopAddr('a')}})
		v.Live = true
		for range 20 {
			v.addFlow("sabz", count{200, 6}, true)
			v.addFlow("txbz", count{probes, 0}, false)
		}
		v.fit()
		if got := v.awaitsLookalikes(&claim{Place: verdict.Place{Links: linksBy("ab")}}); got != want || len(v.Open) > 0 != want {
			t.Errorf("with %v clean probes on each, it waits: %v, for %v", probes, got, v.Open)
		}
	}
}
