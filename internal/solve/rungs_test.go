package solve

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
)

func TestFlowsFromAWronglyJoinedAddressDoNotClearARung(t *testing.T) {
	// One router answers from m and n, which are not joined, and the next from y and z. The map takes m for an address of x's router.
	out := seam.Router{Answers: seam.ByLinkOut}
	v := lossView(map[netip.Addr]seam.Router{hopAddr('m'): {ID: hopAddr('x')}, hopAddr('y'): out, hopAddr('z'): out})
	for range 10 {
		for _, hops := range []string{"sabmyt", "sabmzt", "sabnyt", "sabnzt"} {
			v.addFlow(hops, count{200, 6}, true)
		}
		v.addFlow("sacxyt", count{200, 0}, false)
		v.addFlow("sacxzt", count{200, 0}, false)
	}
	v.renewChart()
	v.fit()
	_, open := v.eliminate()
	if !slices.ContainsFunc(open, func(r *rival) bool { return r.place == place{Kind: rung, Offset: 2} }) {
		t.Error("the link out of the router at m and n is removed")
	}
}
