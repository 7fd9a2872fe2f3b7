package topo_test

import (
	"slices"
	"strings"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

func TestOnlyAnotherRouterShowsARouteChange(t *testing.T) {
	for traces, want := range map[string]string{
		"abcD =a-cD":      "",
		"abcD =a-cD abcD": "",
		"abcD a*cD ab***": "",
		"abcD axcD":       "+ax +xc -ab -bc",
		"abcefD axc*fD":   "+ax +cf +xc -ab -bc",
		"abcD abD":        "-bc",
	} {
		m := topo.New()
		id := define(m, "s", 1)
		for i, hops := range strings.Fields(traces) {
			m.Trace(id, trace(hops), clock.Time(1+i))
		}
		var changes []string
		for _, l := range m.Links {
			for sign, at := range map[string]clock.Time{"+": l.Joined, "-": l.Left} {
				if at != 0 {
					changes = append(changes, sign+string([]byte{m.Addr(l.Near).As4()[3], m.Addr(l.Far).As4()[3]}))
				}
			}
		}
		if slices.Sort(changes); strings.Join(changes, " ") != want {
			t.Errorf("%s: got %q, want %q", traces, changes, want)
		}
	}
}
