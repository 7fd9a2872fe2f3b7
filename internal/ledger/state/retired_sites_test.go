package state

import (
	"encoding/binary"
	"slices"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestACutTellsOfRetiredSitesAndCallsNoneBlind(t *testing.T) {
	const now = clock.Time(1.8e18)
	s := New()
	s.Version = entryVersion
	s.Sites["open"] = &siteRecord{Newest: now, Live: true}
	s.Agents["a"] = &agentRecord{Site: "open", Newest: now}
	s.Agents["b"] = &agentRecord{Site: "closed", Newest: now, Impaired: 1, ImpairedAt: now}
	s.Agents["c"] = &agentRecord{Site: "new", Impaired: 1, ImpairedAt: now}
	s.Committed.Verdicts = []verdict.Verdict{{Record: &verdict.Record{Groups: []verdict.Group{
		{Witnesses: []verdict.Witness{{Agent: "a", Site: "renamed"}}},
		{Recorded: true, Witnesses: []verdict.Witness{{Agent: "f", Site: "file"}}},
	}}}}
	cut := s.applyCut(binary.AppendVarint(nil, int64(now))).Work.Cut
	if want := []string{"closed", "file"}; !slices.Equal(cut.RetiredSites, want) {
		t.Errorf("retired are %v, want %v", cut.RetiredSites, want)
	}
	if got := cut.sitesBehind(now); !slices.Equal(got, []string{"new"}) {
		t.Errorf("behind are %v", got)
	}
}
