package solve

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
)

func TestALoneTargetMayBeAnAddressOfTheNextRouter(t *testing.T) {
	for targets, want := range map[int]bool{1: true, 3: false} {
		v := lossView(nil)
		for i := range 30 {
			v.addFlow("samyz", count{200, 6}, true)
			w := v.addFlow("sam", count{200, 6}, true)
			w.Flow.Tuple.Dst = netip.AddrFrom4([4]byte{192, 0, 2, byte(i % targets)})
			w.path = v.path(w.Flow)
		}
		if got := v.nextIsOpen(); got != want {
			t.Errorf("with %d targets that suffer right behind the router, its next link is open: %v", targets, got)
		}
	}
}

func TestOnlyALinksOwnAddressesClearIt(t *testing.T) {
	for other, want := range map[string]bool{"tbnyz": true, "tbmyz": false} {
		v := lossView(map[netip.Addr]seam.Router{hopAddr('n'): {ID: hopAddr('m')}})
		for range 30 {
			v.addFlow("samyz", count{200, 6}, true)
			v.addFlow(other, count{200, 0}, false)
		}
		_, open := v.weighAll()
		if got := slices.ContainsFunc(open, func(r *rival) bool { return r.offsets[0] == 1 && r.chance > 1.0/400 }); got != want {
			t.Errorf("beside well flows along %s, the next link is open: %v", other, got)
		}
	}
}
