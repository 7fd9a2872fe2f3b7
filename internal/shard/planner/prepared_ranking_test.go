package planner

import (
	"net/netip"
	"reflect"
	"testing"

	"hopscope/internal/model/plan"
)

func manyTargets(n int) (targets []plan.Target) {
	for i := range n {
		addr := netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, byte(i >> 16), byte(i >> 8), byte(i)})
		targets = append(targets, plan.Target{Prefix: netip.PrefixFrom(addr, 56), Weight: float64(i % 7)})
	}
	return targets
}

func TestForbiddingRanksNoTargetAgain(t *testing.T) {
	targets, forbidden := manyTargets(1000), []netip.Prefix{netip.MustParsePrefix("2001:db8:1::/48")}
	c := NewCentre(CentreState{}, targets, nil)
	ranked := &c.prepared.ranked[0]
	if c.SetLists(targets, forbidden); &c.prepared.ranked[0] != ranked {
		t.Error("the targets were hashed and sorted again")
	}
	if len(c.pool.targets) != 1000-256 || !reflect.DeepEqual(c.pool, NewCentre(CentreState{}, targets, forbidden).pool) {
		t.Errorf("the pool has %d targets, or differs from a restored one", len(c.pool.targets))
	}
}

func BenchmarkForbiddingBesideMillionsOfTargets(b *testing.B) {
	targets := manyTargets(4_000_000)
	c := NewCentre(CentreState{}, targets, nil)
	for i := 0; b.Loop(); i++ {
		c.SetLists(targets, []netip.Prefix{targets[i].Prefix})
	}
}
