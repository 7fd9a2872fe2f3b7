package state

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/verdict"
)

func TestImpactIsASampleUntilItHasItsRecordsCount(t *testing.T) {
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Far: netip.MustParseAddr("100.64.0.1")}}}
	probed := verdict.Impact{TrafficShare: 0.01, Sites: 1, Prefixes: 2}
	named := verdict.Verdict{ID: "v-1", State: verdict.Named, Place: place, Impact: &probed}
	suspected := verdict.Verdict{ID: "v-1", State: verdict.Undetermined, Candidates: []verdict.Place{place}, Impact: &probed}
	for name, c := range map[string]struct {
		v       verdict.Verdict
		version byte
		before  verdict.Impact
		after   verdict.Impact
	}{
		"a name":         {named, entryVersion, verdict.Impact{Sites: 1, Prefixes: 2, Sample: true}, verdict.Impact{Sites: 2, Prefixes: 100}},
		"a suspect":      {suspected, entryVersion, verdict.Impact{Sites: 1, Prefixes: 2, Sample: true}, verdict.Impact{Sites: 1, Prefixes: 3, Sample: true}},
		"an older entry": {named, countedSince - 1, verdict.Impact{Sites: 1, Prefixes: 2}, verdict.Impact{Sites: 1, Prefixes: 2}},
	} {
		s, found := New(), new(affected.Set)
		for n := range byte(100) {
			prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, n}), 24)
			found.Add(found.Site("ams"), prefix, n < 3)
			found.Add(found.Site("fra"), prefix, false)
		}
		s.Version, c.before.TrafficShare, c.after.TrafficShare = c.version, probed.TrafficShare, probed.TrafficShare
		before := *s.follow([]verdict.Verdict{c.v})[0].Impact
		s.Affected = map[string]*affected.Record{c.v.ID: affected.Updates(nil, &c.v, found, epoch)[0].Apply(nil)}
		if after := *s.follow([]verdict.Verdict{c.v})[0].Impact; before != c.before || after != c.after {
			t.Errorf("%s: it is %+v, and then %+v", name, before, after)
		}
	}
}
