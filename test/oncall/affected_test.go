//go:build long

package oncall_test

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/server"
)

var scenarioFile = flag.String("scenario", "", "a scenario whose first event the tests of look-ups and impact run on, in place of their own")

// reader is a desk that also keeps the records of what incidents hurt, and reads as a node does.
type reader struct {
	*desk
	engine *engine.Engine
	now    clock.Time
}

// read runs a scenario, and calls look at every whole second.
func read(t *testing.T, sc *scenario.Scenario, look func(second int, r *reader)) *reader {
	r := &reader{desk: newDesk(lab.VirtualStart)}
	must(lab.Virtual{Scenario: sc, Answered: r.hear, Inspect: func(now clock.Time, e *engine.Engine) {
		elapsed := now.Sub(lab.VirtualStart)
		if r.engine, r.now = e, now; elapsed%time.Second != 0 {
			return
		}
		for _, v := range r.Latest().Verdicts {
			if old := r.AffectedRecords()[v.ID]; v.Open() && (!old.Covers(&v) || elapsed%(10*time.Second) == 0) {
				r.Apply(must(state.AffectedEntry(0, affected.Updates(old, &v, e.Affected(&v), now))))
			}
		}
		look(int(elapsed/time.Second), r)
	}}.Run(t.Context()))
	return r
}

func (r *reader) view() *server.View {
	view := &server.View{Record: r.Record(), Now: r.now, Affected: r.AffectedRecords()}
	// The desk is given answers and no batches, so it knows of no sites.
	view.FreshUntil = r.now.Add(state.StaleAfter)
	return view
}

func (r *reader) standing(q api.Query) api.Standing {
	return r.view().StandingIn(r.engine.Lookup, api.Subject{Query: q, Traffic: true, WholeWay: true})
}

func (r *reader) open() []verdict.Verdict {
	return slices.DeleteFunc(slices.Clone(r.Latest().Verdicts), func(v verdict.Verdict) bool { return !v.Open() })
}

// crossing returns the share of each site's flows to a prefix that the fault lies on, going out or coming back.
func crossing(sc *scenario.Scenario, network *emu.Network, fault *scenario.Event, p *scenario.Prefix, back bool) map[string]float64 {
	const flows = 32
	link := slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == fault.Link })
	shares, path := map[string]float64{}, network.Path
	if back {
		path = network.ReplyPath
	}
	for _, site := range sc.Sites {
		for port := range uint16(flows) {
			flow := evidence.Flow{Src: site.Agents[int(port)%len(site.Agents)], Dst: p.Target, Proto: evidence.TCP, SrcPort: 40000 + port, DstPort: 443}
			steps, _ := path(lab.VirtualStart, flow, nil)
			if slices.ContainsFunc(steps, func(s emu.Step) bool {
				return int(s.Link) == link && (fault.From == "" || s.Back == (fault.From == sc.Links[link].B))
			}) {
				shares[site.ID] += 1.0 / flows
			}
		}
	}
	return shares
}

// withOneFault returns the scenario of the flag, or else a generated one, cut to its first event and 40 s of that.
func withOneFault(t *testing.T, seed uint64) *scenario.Scenario {
	var sc *scenario.Scenario
	if *scenarioFile != "" {
		sc = must(scenario.Load(*scenarioFile))
	} else {
		net := must(gen.Realistic.New("internet", "small", seed))
		if err := (gen.Schedule{Faults: 1, HoldS: 500}).Stage(net, gen.Options{WarmS: 50}); err != nil {
			t.Fatal(err)
		}
		sc = net.Scenario
	}
	fault := sc.Events[0]
	sc.Events, sc.DurationS = sc.Events[:1], fault.AtS+40
	return sc
}

func TestEveryPrefixThatMayCrossAFaultShowsIt(t *testing.T) {
	t.Parallel()
	for seed := range *seeds + 1 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := withOneFault(t, seed+1)
			r, network := read(t, sc, func(int, *reader) {}), emu.New(sc, lab.VirtualStart)
			r.coverageAgreesWithLookUps(t)
			at := slices.IndexFunc(r.open(), func(v verdict.Verdict) bool { return len(affected.Places(&v)) > 0 && !affected.AtHosts(&v) })
			if at < 0 {
				t.Fatal("the fault has no verdict")
			}
			v := r.open()[at]
			record := r.AffectedRecords()[v.ID]
			var hurt, untraced, healthy, missed, spared, wrongly int
			for i := range sc.Prefixes {
				p := &sc.Prefixes[i]
				s, kept := r.standing(api.Query{Prefix: p.Prefix}), record.Holds("", p.Prefix)
				switch {
				case s.Sent == 0:
				case len(crossing(sc, network, &sc.Events[0], p, false)) > 0:
					hurt, missed = hurt+1, missed+one(!kept)
					healthy, untraced = healthy+one(s.Health == api.Healthy), untraced+one(slices.Contains(s.Untraced, v.ID))
				default:
					spared, wrongly = spared+1, wrongly+one(kept)
				}
			}
			t.Logf("%s %s: of %d prefixes across it, %d have no flow there, %d read healthy, and the record lacks %d. It holds %d of the %d others, and takes %d bytes. Whole: %v.",
				v.State, v.Scope, hurt, untraced, healthy, missed, wrongly, spared, record.Size(), record.Whole())
			// A segment or a way back covers more than the link that fails.
			if hurt == 0 || healthy > 0 || record.Whole() && missed > 0 || v.Scope == verdict.ScopeLink && record.Whole() && wrongly > spared/20 {
				t.Fail()
			}
		})
	}
}

func TestAnAgentsAddressShowsTheFaultsThatItsFlowsMeet(t *testing.T) {
	t.Parallel()
	sc := threeTransits(70, linkLoss(40, "a-ams~k-ams", "k-ams", 0.2))
	agent := sc.Sites[slices.IndexFunc(sc.Sites, func(s scenario.Site) bool { return s.Router == "k-ams" })].Agents[0]
	read(t, sc, func(second int, r *reader) {
		if want, checked := map[int]api.Health{39: api.Healthy, 70: api.Faulty}[second]; checked {
			if s := r.standing(api.Query{Addr: agent}); s.Health != want {
				t.Errorf("at %d s: %+v", second, s)
			}
		}
	})
}

func TestALinkShowsItsFaultInEitherOrder(t *testing.T) {
	t.Parallel()
	sc := threeTransits(70, linkLoss(40, "atl0", "a-lon", 0.2))
	r, link := read(t, sc, func(int, *reader) {}), sc.Links[slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == "atl0" })]
	if len(r.open()) == 0 || len(r.open()[0].Links) == 0 {
		t.Fatalf("no link is named: %v", r)
	}
	named := r.open()[0].Links[0]
	for _, ends := range [][2]netip.Addr{{named.Near, named.Far}, {named.Far, named.Near}, {link.AAddr, link.BAddr}, {link.BAddr, link.AAddr}} {
		if s := r.standing(api.Query{Near: ends[0], Far: ends[1]}); s.Health != api.Faulty {
			t.Errorf("%v: %+v", ends, s)
		}
	}
}

func TestADrainedLinkIsStillListedWithItsProviderAfterTenMinutes(t *testing.T) {
	t.Parallel()
	drain := scenario.Event{AtS: 65, Kind: scenario.LinkCost, Link: "atl0", CostAB: 5000, CostBA: 5000}
	sc := threeTransits(700, linkLoss(30, "atl0", "a-lon", 0.2), drain)
	sc.ProbesPerAgentPerS = 200
	r := read(t, sc, func(int, *reader) {})
	if len(r.open()) != 1 {
		t.Fatalf("want one open verdict, of %+v", r.seen)
	}
	v := r.open()[0]
	if !v.Unconfirmed || !v.KeepsPlace() || !slices.Equal(v.ASNs, []uint32{64501}) || v.LastNamed.Links[0].Far != netip.MustParseAddr(far) {
		t.Fatalf("got %+v", v)
	}
	link := v.LastNamed.Links[0]
	for _, q := range []api.Query{{Near: link.Near, Far: link.Far}, {Addr: link.Near}, {Prefix: netip.MustParsePrefix("10.13.10.0/24")}} {
		if s := r.standing(q); s.Health != api.Unconfirmed {
			t.Errorf("%+v is %s", q, s.Health)
		}
	}
}

func (r *reader) coverageAgreesWithLookUps(t *testing.T) {
	survey := r.engine.Survey()
	coverage, watched := survey.Coverage(), 0
	for _, l := range slices.Concat(survey.Links, coverage.BlindSpots) {
		fresh := r.now.Sub(r.engine.Exposures([]api.Subject{{Query: api.Query{Near: l.Near, Far: l.Far}}}, nil, nil)[0].Through) <= api.WatchedFor
		// A look-up takes no heed of silent hops, so another link between the same addresses may vouch for it.
		twin := slices.ContainsFunc(survey.Links, func(o api.MapLink) bool { return o.Near == l.Near && o.Far == l.Far && o.Watched })
		if watched += one(fresh); l.Flows > 0 && (twin != fresh || l.Watched != (l.SecondsToSee > 0)) {
			t.Errorf("a look-up finds it fresh: %v, but the survey has %+v", fresh, l)
		}
	}
	if t.Logf("%d links, of which %d are not watched", coverage.Links, coverage.Unwatched); watched == 0 {
		t.Fail()
	}
}
