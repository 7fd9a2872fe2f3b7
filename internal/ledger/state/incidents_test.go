package state

import (
	"fmt"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestHostsGoingOffDoNotPushAPagedFaultOutOfHistory(t *testing.T) {
	l := &timeline{State: New()}
	l.solve(1, verdict.Verdict{ID: "paged", State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeLink}})
	for round := range 2 + maxChanges/200 {
		var hosts []verdict.Verdict
		for i := range 200 {
			hosts = append(hosts, verdict.Verdict{ID: fmt.Sprint(round, "-", i), State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeDestination}})
		}
		l.solve(float64(2+round), hosts...)
	}
	if len(l.Changes) > maxChanges || len(l.Past) > maxPast || l.Changes[0].ID != "paged" || l.Past[0].ID != "paged" || l.Changes[1].ID == "0-0" {
		t.Errorf("%d changes from %s, and %d verdicts from %s", len(l.Changes), l.Changes[0].ID, len(l.Past), l.Past[0].ID)
	}
}

func TestHostsThatFailTogetherPageOnce(t *testing.T) {
	for _, c := range []struct {
		hosts, apartS, want int
	}{{20, 1, 1}, {9, 1, 0}, {20, 600, 0}} {
		l := &timeline{State: New()}
		var hosts []verdict.Verdict
		for i := range c.hosts {
			hosts = append(hosts, verdict.Verdict{
				ID: fmt.Sprint(i), State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeDestination},
				Since: clock.FromSeconds(float64(i * c.apartS)), Impact: &verdict.Impact{TrafficShare: 0.025, Prefixes: 1},
			})
			// Each new one is the heaviest, and must not page again.
			hosts[i].Impact.TrafficShare += float64(i) / 1e4
			l.solve(float64(1+i), hosts...)
		}
		paged := 0
		for _, change := range l.Changes {
			if change.Severity == verdict.Critical {
				paged++
			}
		}
		if paged != c.want {
			t.Errorf("%+v: %d pages", c, paged)
		}
	}
}

func TestAFaultThatLeavesItsSiteIsLoggedOnce(t *testing.T) {
	l := &timeline{State: New()}
	for i, sites := range [][]string{{"ams"}, {"ams", "fra"}, {"ams"}, {"fra"}, {"ams", "fra"}} {
		now := float64(10 + 10*i)
		l.solve(now, verdict.Verdict{ID: "v-1", State: verdict.Named, Place: verdict.Place{Scope: verdict.ScopeLink}, Evidence: &verdict.Evidence{To: at(now), Sites: sites}})
	}
	if len(l.Changes) != 2 || l.Changes[0].Site != "ams" || l.Changes[1].Site != "" {
		t.Errorf("the changes are %+v", l.Changes)
	}
}

func TestTheHistoryGetsAFaultAtItsWorst(t *testing.T) {
	s := New()
	s.Version = version4 + 1
	for _, loss := range []float64{0.1, 0.11, 0.5, 0.1, 0.5, 0.1} {
		s.Committed.Verdicts = s.follow([]verdict.Verdict{{ID: "v-1", State: verdict.Named, Symptom: verdict.Loss, Loss: loss}})
	}
	if len(s.Changes) != 1 || len(s.versions) != 2 || s.versions[1].Loss != 0.5 {
		t.Errorf("there are %d changes, and the versions are %+v", len(s.Changes), s.versions)
	}
}
