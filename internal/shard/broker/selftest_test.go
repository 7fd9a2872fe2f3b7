package broker_test

import (
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// canBorrow returns what the status says of each site over IPv4, with repeats left out.
func canBorrow(t *testing.T, v lab.Virtual) map[string]string {
	t.Helper()
	said, last := map[string]string{}, map[string]api.Tested{}
	v.Inspect = func(_ clock.Time, e *engine.Engine) {
		for _, s := range e.Atlas.Borrowing() {
			if s.IPVersion == 4 && last[s.Site] != s.CanBorrow {
				said[s.Site], last[s.Site] = said[s.Site]+" "+string(s.CanBorrow), s.CanBorrow
			}
		}
	}
	if _, err := v.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	return said
}

func TestATestThatStaysInsideItsSiteProvesNothing(t *testing.T) {
	t.Parallel()
	sc := star()
	sc.Sites, sc.Links[1].ChecksSource = sc.Sites[:2], true
	if said := canBorrow(t, lab.Virtual{Scenario: sc})["b"]; said != " untested" {
		t.Errorf("of a site behind a filter, the status said%s", said)
	}
}

func TestASiteIsTestedOnceAThirdReflects(t *testing.T) {
	t.Parallel()
	for filters, want := range map[bool]string{true: " untested no", false: " untested yes"} {
		sc := star()
		sc.DurationS, sc.Links[1].ChecksSource = 45, filters
		if said := canBorrow(t, lab.Virtual{Scenario: sc, Restart: lateThirdSite})["b"]; said != want {
			t.Errorf("with a filter %v, the status said%s", filters, said)
		}
	}
}

func lateThirdSite(second float64, i int, c *agent.Config) bool {
	if i == 2 && second == 1 {
		c.ReflectPort = 0
	}
	return i == 2 && (second == 1 || second == 15)
}

func TestOtherSitesFiltersDoNotCountAgainstASender(t *testing.T) {
	t.Parallel()
	sc := star()
	sc.ProbesPerAgentPerS = 100
	for i := range byte(15) {
		id, near, host := fmt.Sprint("s", i), netip.AddrFrom4([4]byte{100, 65, i, 0}), netip.AddrFrom4([4]byte{198, 19, i, 1})
		l := scenario.NewLink(id+"-core", id, "core", near, near.Next())
		l.AAddr6, l.BAddr6, l.ChecksSource = twin(l.AAddr), twin(l.BAddr), i < 10
		sc.Routers, sc.Links = append(sc.Routers, scenario.NewRouter(id)), append(sc.Links, l)
		sc.Sites = append(sc.Sites, scenario.Site{ID: id, Router: id, Gateway: host.Next(), Agents: []netip.Addr{host}, BorrowSources: true})
	}
	said := canBorrow(t, lab.Virtual{Scenario: sc})
	for i := range 15 {
		if id, want := fmt.Sprint("s", i), map[bool]string{true: " untested no", false: " untested yes"}[i < 10]; said[id] != want {
			t.Errorf("of %s, the status said%s, want%s", id, said[id], want)
		}
	}
}
