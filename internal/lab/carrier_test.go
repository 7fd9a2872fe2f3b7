package lab

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab/scenario"
)

func TestSharesAreWholeSitesAndCoverAllAgents(t *testing.T) {
	for _, c := range []struct{ sites, want []int }{
		{[]int{2, 2, 2, 2}, []int{0, 4, 8}},
		{[]int{9, 1, 1, 1}, []int{0, 9, 12}},
		{[]int{3, 0, 3, 0}, []int{0, 3, 6}},
		{[]int{5}, []int{0, 0, 5, 5}},
		{nil, []int{0, 0}},
	} {
		var sc scenario.Scenario
		for _, agents := range c.sites {
			sc.Sites = append(sc.Sites, scenario.Site{Agents: make([]netip.Addr, agents)})
		}
		if got := siteBounds(&sc, len(c.want)-1); !slices.Equal(got, c.want) {
			t.Errorf("sites of %v are divided at %v, want %v", c.sites, got, c.want)
		}
	}
}
