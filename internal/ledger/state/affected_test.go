package state

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/verdict"
)

func TestWhatAnIncidentHurtCountsOnceAndOutlivesACheckpoint(t *testing.T) {
	s, v := New(), &verdict.Verdict{ID: "v-1", State: verdict.Named}
	prefixes := []netip.Prefix{netip.MustParsePrefix("10.1.0.0/24"), netip.MustParsePrefix("2001:db8::/48")}
	for _, prefix := range prefixes {
		var found affected.Set
		found.Add(found.Site("ams"), prefix, true)
		before := s.AffectedRecords()
		entry := must(AffectedEntry(0, affected.Updates(before[v.ID], v, &found, epoch)))
		if first, again := s.Apply(entry), s.Apply(entry); !first.Took || again.Took || before[v.ID].Holds("", prefix) {
			t.Fatalf("%+v, and then %+v; a reader's record is %+v", first, again, before[v.ID])
		}
		s = restored(s)
	}
	if record := s.AffectedRecords()[v.ID]; record.Prefixes != 2 || !record.Holds("ams", prefixes[0]) || !record.Holds("ams", prefixes[1]) {
		t.Errorf("got %+v", record)
	}
}

func TestTheOldestRecordsGoButNeverThatOfAListedVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		mostBytes, most int
		want            string
	}{"room": {1000, 10, "[0 1 2 3 4]"}, "too many bytes": {300, 10, "[0 3 4]"}, "too many hosts": {1000, 4, "[0 1 3 4]"}} {
		s, records := New(), map[string]*affected.Record{}
		s.Committed.Verdicts = []verdict.Verdict{{ID: "0"}}
		for i, prefixes := range []int{1, 500, 1, 1, 1} {
			records[fmt.Sprint(i)] = &affected.Record{Began: at(float64(i)), Summary: affected.Summary{Prefixes: prefixes}}
		}
		if s.trimAffected(records, c.mostBytes, c.most); fmt.Sprint(slices.Sorted(maps.Keys(records))) != c.want {
			t.Errorf("%s: kept %v", name, slices.Sorted(maps.Keys(records)))
		}
	}
}
