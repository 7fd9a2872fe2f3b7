package affected

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestOnlyAPlaceWithinTheOldOneDropsRowsAfterAClear(t *testing.T) {
	segment := func(spell int, links ...verdict.Link) *verdict.Verdict {
		return &verdict.Verdict{State: verdict.Named, Recurrences: spell, Place: verdict.Place{Scope: verdict.ScopeSegment, Links: links}}
	}
	a, b, shared := verdict.Link{HiddenHops: 1}, verdict.Link{HiddenHops: 2}, verdict.Link{HiddenHops: 3}
	first, other := segment(0, a, shared), segment(1, b, shared)
	guesses := Guesses{}.After(first, 1)
	if guesses.Outdone(segment(1, a), 2) == nil {
		t.Error("a fault that comes back cannot be narrowed")
	}
	if guesses.Outdone(other, 2) != nil || guesses.After(other, 2).Outdone(segment(1, b), 3) != nil {
		t.Error("another fault narrows the first one's list")
	}
	var record *Record
	for i, v := range []*verdict.Verdict{first, other} {
		found := new(Set)
		found.Add(found.Site([]string{"ams", "lon"}[i]), netip.MustParsePrefix("192.0.2.0/24"), true)
		record = Updates(record, v, found, 1)[0].Apply(record)
	}
	if len(record.Sites) != 2 {
		t.Errorf("after both faults the list has %v", record.Sites)
	}
}

func TestAFirstNameKeepsTheRowsOfAnEarlierSpell(t *testing.T) {
	prefix := netip.MustParsePrefix("192.0.2.0/24")
	for spell, want := range [][]string{{"lon"}, {"ams", "lon"}} {
		sample, named := setOf(Row{Site: "ams", Prefix: prefix, Measured: true}), onLink(verdict.Named, "10.0.0.1")
		sample.Partial, named.Recurrences = true, spell
		record, _ := grown(nil, onLink(verdict.Undetermined, "10.0.0.1"), sample, epoch)
		record, _ = grown(record, named, setOf(Row{Site: "lon", Prefix: prefix}), epoch)
		if !slices.Equal(record.Sites, want) || record.Whole() != (spell == 0) {
			t.Errorf("after %d recurrences it has %v, and is whole: %v", spell, record.Sites, record.Whole())
		}
	}
}
