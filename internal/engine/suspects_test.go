package engine

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

func TestNoShardLooksBesideSuspectsThatSpanTheMap(t *testing.T) {
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: netip.MustParseAddr("100.64.0.1"), Far: netip.MustParseAddr("100.64.0.2")}}}
	suspected := &verdict.Verdict{State: verdict.Undetermined, Candidates: []verdict.Place{place}}
	for _, c := range []struct {
		v        *verdict.Verdict
		branches int
		looks    bool
	}{
		{suspected, mostSuspectBranches, true},
		{suspected, mostSuspectBranches + 1, false},
		{&verdict.Verdict{State: verdict.Named, Place: place}, mostSuspectBranches + 1, true},
	} {
		around := shard.NewVicinity()
		around.After[1] = 0
		for i := range c.branches {
			around.Branches[1] = append(around.Branches[1], shard.Node(i))
		}
		looked := false
		l := Lookup{Ask: func(q *shard.Question) []*shard.Finding {
			looked = looked || q.Topic == shard.AboutBeside
			return []*shard.Finding{{Vicinity: around}}
		}}
		if found := l.Affected(c.v); looked != c.looks || found.Partial == c.looks {
			t.Errorf("%s with %d branches: looked is %v, and partial %v", c.v.State, c.branches, looked, found.Partial)
		}
	}
}
