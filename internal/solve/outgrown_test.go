package solve

import "testing"

func TestTheProofOfALightLossDoesNotStandForAFullPolicer(t *testing.T) {
	for lost, want := range map[float64]bool{6: false, 186: true, 200: false} {
		v := lossView(nil)
		for range 20 {
			v.addFlow("samyz", count{200, lost}, true)
		}
		v.fit()
		v.Live, v.Suspect = true, place{Kind: arrival, Far: hopAddr('m')}
		if got := v.outgrows(doseProof{Rate: 0.03}); got != want {
			t.Errorf("a loss of %v in 200 is tested anew: %v", lost, got)
		}
	}
}
