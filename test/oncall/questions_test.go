//go:build long

package oncall_test

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
)

// A question is one thing to ask, with what is true of it.
type question struct {
	kind string
	api.Query
	measured, hurt bool
}

// questions asks of every site, prefix, AS and link, and of some sites and prefixes together.
func (r *reader) questions(sc *scenario.Scenario) (all []question) {
	network, fault, hurtSites := emu.New(sc, lab.VirtualStart), &sc.Events[0], map[string]bool{}
	for i := range sc.Prefixes {
		p := &sc.Prefixes[i]
		out, back := crossing(sc, network, fault, p, false), crossing(sc, network, fault, p, true)
		flows := slices.DeleteFunc(r.engine.Paths(api.Query{Prefix: p.Prefix, Limit: api.MaxPageSize}).Flows, func(f api.MapFlow) bool { return f.Sent == f.Bad })
		all = append(all, question{"prefix", api.Query{Prefix: p.Prefix}, len(flows) > 0, len(out)+len(back) > 0})
		for j, site := range sc.Sites {
			hurt := out[site.ID]+back[site.ID] > 0
			if hurtSites[site.ID] = hurtSites[site.ID] || hurt; hurt || (i+j)%len(sc.Sites) == 0 {
				measured := slices.ContainsFunc(flows, func(f api.MapFlow) bool { return f.Site == site.ID })
				all = append(all, question{"pair", api.Query{Site: site.ID, Prefix: p.Prefix}, measured, hurt})
			}
		}
	}
	for _, site := range sc.Sites {
		all = append(all, question{"site", api.Query{Site: site.ID}, true, hurtSites[site.ID]})
	}
	faulty, asked := sc.Links[slices.IndexFunc(sc.Links, func(l scenario.Link) bool { return l.ID == fault.Link })], map[uint32]bool{0: true}
	for _, l := range r.engine.Survey().Links {
		if l.Flows > 0 && l.HiddenHops == 0 {
			all = append(all, question{"link", api.Query{Near: l.Near, Far: l.Far}, true, slices.Contains([]netip.Addr{faulty.AAddr, faulty.BAddr}, l.Far)})
		}
		if !asked[l.FarASN] {
			asked[l.FarASN], all = true, append(all, question{"AS", api.Query{ASN: l.FarASN}, true, false})
		}
	}
	return all
}

// health asks as verdicts and links do, and holds that to what paths says.
func (r *reader) health(t *testing.T, q api.Query) api.Health {
	traffic := q.Site != "" || q.Prefix.IsValid()
	own, paths := r.view().StandingIn(r.engine.Lookup, api.Subject{Query: q, Traffic: traffic}).Health, r.standing(q).Health
	if traffic && own != paths {
		t.Errorf("%s is %s, but its paths are %s", q.Encode(), own, paths)
	}
	return own
}

func TestNoQuestionIsHealthyUnlessItIsMeasuredAndUnhurt(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		sc := withOneFault(t, seed)
		read(t, sc, func(second int, r *reader) {
			calm := second == int(sc.Events[0].AtS)-1
			if !calm && second != int(sc.DurationS)-1 {
				return
			}
			measured, healthy := map[string]int{}, map[string]int{}
			for _, q := range r.questions(sc) {
				health := r.health(t, q.Query)
				measured[q.kind] += one(q.measured)
				healthy[q.kind+" "+string(health)] += one(q.measured)
				if health == api.Healthy && (!q.measured || q.hurt && !calm) {
					t.Errorf("at %d s, %s is healthy. Measured: %v, hurt: %v", second, q.Encode(), q.measured, q.hurt)
				}
			}
			t.Logf("at %d s, of %v: %v", second, measured, healthy)
			// Some hosts always lose a few probes, and on so young a map some sites still seek theirs.
			for kind, least := range map[string]float64{"link": 0.95, "AS": 0.85, "prefix": 0.85, "pair": 0.85, "site": 0.25} {
				if calm && float64(healthy[kind+" healthy"]) < least*float64(measured[kind]) {
					t.Errorf("too few of the kind %q are healthy with no fault", kind)
				}
			}
		})
	})
}
