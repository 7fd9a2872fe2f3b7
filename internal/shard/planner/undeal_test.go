package planner

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/plan"
)

// Three targets share each address, so some addresses lose only some of theirs.
func TestAShorterListLeavesEachAddressItsAgents(t *testing.T) {
	w, list := newWorld(3, 6, 300), zipf(300)
	for i := range list {
		list[i].Addr = target(i / 3)
	}
	w.SetTargets(list)
	w.run(6*time.Second, nil)
	before := len(w.dealt)
	w.SetTargets(slices.DeleteFunc(slices.Clone(list), func(t plan.Target) bool { return t.Prefix.Addr().As4()[3]%7 < 4 }))
	want := map[netip.Addr]byShard{}
	for _, a := range w.Members {
		for _, addr := range w.pool.addrs(w.targets, a.Targets) {
			count(want, addr, a.Shard, 1)
		}
	}
	if !maps.Equal(w.dealt, want) || len(want) == 0 || len(want) == before {
		t.Errorf("%d addresses were dealt, %d are, and %d should be", before, len(w.dealt), len(want))
	}
}
