//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

// All replies from e0 come back by way of n1, and so across the fault. Only their onset and their very size tie them to it.
func TestOneFaultPagesOnceWhereAllOfSomeRepliesCrossIt(t *testing.T) {
	t.Parallel()
	slow := object{"at_s": 50, "kind": "link_delay", "link": "m1-n1", "added_ms": 50}
	check(t, ending{
		links: plain + "e0-n1", unusual: map[string]object{"e0-n1": {"cost_ab": 1, "cost_ba": 100}}, events: []object{slow}, from: 90, to: 100,
		want: func(vs []verdict.Verdict) bool {
			return !slices.ContainsFunc(vs, func(v verdict.Verdict) bool {
				return v.State == verdict.Undetermined && v.ReasonCode != verdict.MayBeEcho && v.Impact.TrafficShare >= 0.05
			})
		},
	}.run(t))
}
