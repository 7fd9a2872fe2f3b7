//go:build long

package oncall_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

var (
	seeds     = flag.Uint64("seeds", 1, "how many seeds each outage gets")
	churnSize = flag.String("churn-size", "small", "the size of a network whose hosts go off and on")
	churnS    = flag.Float64("churn-s", 120, "how many seconds that goes on")
	// A small network has too few hosts for 1% an hour to be any at all.
	churnShare = flag.Float64("churn-share", 0.5, "the share of hosts that go off in an hour")
)

// outage is what happens on three-transits from its given second, and how often that should page.
type outage struct {
	name   string
	events []scenario.Event
	pages  int
}

func outages(atS float64) []outage {
	return []outage{
		{"hosts-off", []scenario.Event{hostOff(atS, "10.10.10.0/24"), hostOff(atS, "10.11.21.0/24"), hostOff(atS, "10.12.13.0/24")}, 0},
		{"dead", []scenario.Event{linkLoss(atS, "a-nyc~mob-br", "a-nyc", 1)}, 1},
		{"return-dead", []scenario.Event{linkLoss(atS, "b-fra~dsl-br", "dsl-br", 1)}, 1},
		{"ix-30", []scenario.Event{linkLoss(atS, "ix-ams-dsl", "k-ams", 0.3)}, 1},
	}
}

func TestAnOutagePagesOnceAndAHostNever(t *testing.T) {
	t.Parallel()
	for _, o := range outages(70) {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				sc := threeTransits(200, o.events...)
				sc.Seed += seed
				if err := o.pagesBy(t, sc, 100); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func (o outage) pagesBy(t *testing.T, sc *scenario.Scenario, byS float64) error {
	if d := watch(t, sc); len(d.seen) == 0 || len(d.pages) != o.pages || o.pages > 0 && (d.pages[0].atS > byS || d.pages[0].Ends != 0) {
		return fmt.Errorf("seed %d: want a verdict, and %d pages that come by %v s and stand", sc.Seed, o.pages, byS)
	}
	return nil
}

// On this seed the partial loss is neither proved a fault nor found to be a limit.
func TestAnOutageOnAYoungMapPagesOnce(t *testing.T) {
	t.Parallel()
	for _, o := range outages(40) {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			sc := threeTransits(100, o.events...)
			if o.name == "ix-30" {
				sc.Seed = 13
			}
			if err := o.pagesBy(t, sc, 70); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCongestionInEachMinuteIsOneIncident(t *testing.T) {
	t.Parallel()
	sc := threeTransits(480)
	for at := 70.0; at < 320; at += 60 {
		sc.Events = append(sc.Events, until(at+20, linkLoss(at, "atl0", "a-lon", 0.1)))
	}
	d := watch(t, sc)
	if len(d.pages) != 1 {
		t.Fatal("want one page")
	}
	v := d.seen[d.pages[0].Subject]
	began, ended, first := v.Began().Sub(d.start).Seconds(), v.Ended.Sub(d.start).Seconds(), v.Evidence.Series[0].Time.Sub(d.start).Seconds()
	if d.pages[0].Outcome != "cleared" || began < 60 || began > 80 || first > 80 || ended < 320 || ended > 345 {
		t.Errorf("it lasted from 70 s to 330 s, but the ticket says:\n%s", report.Explain(&v))
	}
}

func TestThePageGoesToThoseWhoRunTheRouters(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault scenario.Event
		call  string
	}{
		"inside a transit":         {linkLoss(70, "atl0", "a-lon", 0.1), "Alpha Transit (AS64501)"},
		"inside an access network": {linkLoss(70, "cab-br~cab-g1", "cab-br", 0.1), "Example Cable (AS64511)"},
		"at a border":              {linkLoss(70, "a-nyc~mob-br", "a-nyc", 0.1), "Alpha Transit (AS64501) and AS64513"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The only link into a network cannot be told from an unseen link out of it, so each gets a second.
			sc := threeTransits(120, c.fault)
			sc.Links = append(sc.Links, scenario.NewLink("twin", "cab-br", "cab-g1", netip.MustParseAddr("100.71.0.6"), netip.MustParseAddr("100.71.0.7")))
			border := scenario.NewLink("border", "a-nyc", "mob-br", netip.MustParseAddr("100.65.0.200"), netip.MustParseAddr("100.65.0.201"))
			border.CostAB, border.CostBA = 110, 110
			sc.Links = append(sc.Links, border)
			d := watch(t, sc)
			if len(d.pages) != 1 {
				t.Fatal("want one page")
			}
			if report.Contact(d.pages[0].Verdict) != c.call {
				t.Errorf("want a page for %s", c.call)
			}
		})
	}
}

// No probe tells the only link into a network from an unseen link out of it.
func TestALoneBorderLinkPagesWithNoName(t *testing.T) {
	t.Parallel()
	sc := threeTransits(120, linkLoss(70, "a-nyc~mob-br", "a-nyc", 0.1))
	d := watch(t, sc)
	if len(d.pages) != 1 || d.pages[0].Verdict.State != verdict.Undetermined || d.pages[0].Ends != 0 {
		t.Fatal("want one page that stands, for an undetermined verdict")
	}
	for _, change := range d.Record().Changes {
		if change.State == verdict.Named {
			t.Errorf("something was named: %+v", change)
		}
	}
	routerOf := maps.Collect(sc.RouterAddrs())
	broken := func(l verdict.Link) bool { return routerOf[l.Near] == "a-nyc" && routerOf[l.Far] == "mob-br" }
	if suspects := d.pages[0].Verdict.Candidates; len(suspects) == 0 || !slices.ContainsFunc(suspects[0].Links, broken) {
		t.Errorf("the link is not the first of the suspects %+v", suspects)
	}
}

// churn switches hosts off for one to five minutes each.
func churn(quirks gen.Quirks) *scenario.Scenario {
	const warmS = 60
	size, perHour, seconds := *churnSize, *churnShare, *churnS
	sc := must(quirks.New("internet", size, 1)).Scenario
	sc.DurationS, sc.Events = warmS+seconds, nil
	dice := rand.New(rand.NewPCG(1, 1))
	for _, i := range dice.Perm(len(sc.Prefixes))[:int(perHour*float64(len(sc.Prefixes))*seconds/3600)] {
		at := warmS + seconds*dice.Float64()
		sc.Events = append(sc.Events, until(at+60+240*dice.Float64(), hostOff(at, sc.Prefixes[i].Prefix.String())))
	}
	return sc
}

func (d *desk) expectOnlyHosts(t *testing.T, sc *scenario.Scenario) {
	t.Helper()
	hosts := 0
	for _, v := range d.seen {
		if slices.ContainsFunc(v.Whereabouts(), func(p verdict.Place) bool { return p.Scope == verdict.ScopeDestination }) {
			hosts++
		}
	}
	t.Logf("%d of %d hosts went off, and %d verdicts were about hosts. %v", len(sc.Events), len(sc.Prefixes), hosts, d)
	if hosts == 0 || len(d.pages) > 0 {
		t.Fail()
	}
}

func TestHostsGoingOffAndOnPageNobody(t *testing.T) {
	t.Parallel()
	sc, d := churn(gen.Realistic), newDesk(lab.VirtualStart)
	must(lab.Virtual{Scenario: sc, Answered: d.follow(t)}.Run(t.Context()))
	d.expectOnlyHosts(t, sc)
}

// follow is hear for a long run, of which it logs each minute.
func (d *desk) follow(t *testing.T) func(verdict.Answer) {
	next := time.Minute
	return func(a verdict.Answer) {
		if d.hear(a); a.Watermark.Sub(d.start) >= next {
			t.Log("after", next, d)
			next += time.Minute
		}
	}
}
