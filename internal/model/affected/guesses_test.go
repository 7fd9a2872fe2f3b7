package affected

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

func TestANarrowerNameDropsHealthyRowsAndKeepsSteeredOnes(t *testing.T) {
	prefix := netip.MustParsePrefix("10.1.0.0/24")
	steered, stayed, healthy := Row{Site: "ams", Prefix: prefix, Measured: true}, Row{Site: "fra", Prefix: prefix}, Row{Site: "lon", Prefix: prefix, Measured: true}
	link, segment := onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Named, "10.0.0.2")
	segment.Scope, segment.Links = verdict.ScopeSegment, append(segment.Links, link.Links...)
	for name, c := range map[string]struct {
		before []*verdict.Verdict
		after  time.Duration
		want   []Row
	}{
		"a segment narrows at once":       {[]*verdict.Verdict{segment}, time.Second, []Row{steered, stayed}},
		"a segment narrows late":          {[]*verdict.Verdict{segment}, time.Minute, []Row{steered, stayed}},
		"a name comes back after a doubt": {[]*verdict.Verdict{link, onLink(verdict.Undetermined, "10.0.0.2")}, time.Hour, []Row{steered, stayed}},
		"one part is repaired":            {[]*verdict.Verdict{segment}, time.Hour, []Row{steered, stayed, healthy}},
	} {
		var record *Record
		var guesses Guesses
		for _, v := range c.before {
			record, _ = grown(record, v, setOf(steered, stayed, healthy), epoch)
			guesses = guesses.After(v, epoch)
		}
		now := epoch.Add(c.after)
		var outdone *Set
		if guesses.Outdone(link, now) != nil {
			outdone = setOf(healthy, stayed)
		}
		for _, u := range guesses.Updates(record, link, setOf(stayed), outdone, now) {
			record = u.Apply(record)
		}
		if got, _ := record.Set().Table().Page("", netip.Prefix{}, 0, 10); !slices.Equal(got, c.want) || !record.Covers(link) {
			t.Errorf("%s: got %v", name, got)
		}
		if guesses.After(link, now).Outdone(link, now) != nil {
			t.Errorf("%s: it narrows again", name)
		}
	}
}

// A segment's rows come only from its links that hurt, so a name that narrows to those replaces no place.
func TestANameThatNarrowsToItsSurveyedLinkKeepsSteeredRows(t *testing.T) {
	steered := Row{Site: "ams", Prefix: netip.MustParsePrefix("10.1.0.0/24"), Measured: true}
	link, segment := onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Named, "10.0.0.2")
	segment.Scope, segment.Links = verdict.ScopeSegment, append(segment.Links, link.Links...)
	hurting := *segment
	hurting.Links = link.Links
	record, _ := grown(nil, segment, setOf(steered), epoch)
	guesses, now := Guesses{}.After(&hurting, epoch), epoch.Add(20*time.Second)
	if guesses.Outdone(link, now) != nil {
		t.Fatal("a place is replaced")
	}
	for _, u := range guesses.Updates(record, link, setOf(), nil, now) {
		record = u.Apply(record)
	}
	if got, _ := record.Set().Table().Page("", netip.Prefix{}, 0, 10); !slices.Equal(got, []Row{steered}) || !record.Covers(link) {
		t.Errorf("got %v", got)
	}
}
