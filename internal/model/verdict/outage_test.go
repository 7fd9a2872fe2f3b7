package verdict

import (
	"net/netip"
	"slices"
	"testing"
)

func TestSuspectedHostsCountTowardsAnOutage(t *testing.T) {
	host := Place{Scope: ScopeDestination}
	for _, c := range []struct {
		reason   ReasonCode
		loss     float64
		prefixes int
		want     Severity
	}{
		{LoneTarget, 0.5, 1, Critical},
		{MayBeEnds, 1, 1, Critical},
		{MayBeLimit, 0.99, 1, Critical},
		{MayBeLimit, 0.5, 1, Info},
		{Unprobed, 1, 1, Info},
		{MayBeEcho, 1, 1, Info},
		{MayBeEnds, 1, 10, Info},
	} {
		suspected := Verdict{State: Undetermined, ReasonCode: c.reason, Loss: c.loss, Candidates: []Place{host}, Severity: Info, Impact: &Impact{TrafficShare: 0.03, Sites: 5, Prefixes: c.prefixes}}
		all := append(slices.Repeat([]Verdict{suspected}, 11), Verdict{State: Named, Place: host, Severity: Info, Impact: &Impact{TrafficShare: 0.02, Sites: 5, Prefixes: 1}})
		if GradeOutages(all); all[11].Severity != c.want || all[0].Severity != Info {
			t.Errorf("%v: the named host is %s, and a suspected one %s", c, all[11].Severity, all[0].Severity)
		}
	}
}

func TestOnlyAPageAboutTheSameHostsStandsForTheirOutage(t *testing.T) {
	prefixes := func(from, count int) (list []netip.Prefix) {
		for i := range count {
			list = append(list, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 1, byte(from + i)}), 24))
		}
		return list
	}
	for name, c := range map[string]struct {
		suspect Scope
		hurt    []netip.Prefix
		want    Severity
	}{
		"other prefixes":            {ScopeLink, prefixes(100, 10), Critical},
		"other hosts, perhaps":      {ScopeDestination, prefixes(100, 10), Critical},
		"one of the hosts too":      {ScopeLink, prefixes(11, 10), Critical},
		"a link that lost its name": {ScopeLink, prefixes(100, 1), Critical},
		"the same prefixes":         {ScopeLink, prefixes(0, 12), Info},
		"a host that lost its name": {ScopeDestination, prefixes(100, 1), Info},
	} {
		var all []Verdict
		for i := range 12 {
			all = append(all, Verdict{State: Named, Place: Place{Scope: ScopeDestination, Prefixes: prefixes(i, 1)}, Severity: Info, Impact: &Impact{TrafficShare: 0.02, Sites: 5, Prefixes: 1}})
		}
		all = append(all, Verdict{
			State: Undetermined, Severity: Critical, Candidates: []Place{{Scope: c.suspect}},
			Impact: &Impact{TrafficShare: 0.2, Sites: 5, Prefixes: len(c.hurt)}, Evidence: &Evidence{Prefixes: c.hurt},
		})
		GradeOutages(all)
		if GradeOutages(all); all[0].Severity != c.want || all[1].Severity != Info {
			t.Errorf("beside a page for %s, the first host is %s and the second %s", name, all[0].Severity, all[1].Severity)
		}
	}
}
