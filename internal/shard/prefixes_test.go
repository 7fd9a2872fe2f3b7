package shard

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/plan"
)

func TestADestinationsPrefixFollowsTheList(t *testing.T) {
	f, dest := newFleet(1), fleetAddr(2, 0, 7)
	for _, target := range []plan.Target{
		{Prefix: netip.PrefixFrom(dest, 16).Masked()},
		{Prefix: netip.PrefixFrom(dest, 28).Masked()},
		{Prefix: netip.MustParsePrefix("192.0.2.0/24"), Addr: dest},
	} {
		f.SetLists(f.lists.WithTargets([]plan.Target{target}))
		for range 2 {
			if got := f.prefixOf(f.topo.FindDest(dest)); got != target.Prefix {
				t.Errorf("with %v listed, it is %v", target.Prefix, got)
			}
		}
	}
}
