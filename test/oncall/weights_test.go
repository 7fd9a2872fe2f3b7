//go:build long

package oncall_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// drawn is a scenario that is built link by link.
type drawn struct{ *scenario.Scenario }

// fourBranches leads from four sites by way of router a, and four branches, to the routers d0 to d3.
func fourBranches(seed uint64, rate, durationS float64) drawn {
	d := drawn{&scenario.Scenario{Seed: seed, ProbesPerAgentPerS: rate, DurationS: durationS}}
	for i := range byte(4) {
		d.chain(fmt.Sprint("s", i), fmt.Sprint("p", i%2), "a", fmt.Sprint("m", i), "b", fmt.Sprint("d", i))
		d.Sites = append(d.Sites, scenario.Site{
			ID: fmt.Sprint("site", i), Router: fmt.Sprint("s", i), Gateway: netip.AddrFrom4([4]byte{198, 18, i, 254}), Agents: []netip.Addr{netip.AddrFrom4([4]byte{198, 18, i, 1})},
		})
	}
	return d
}

func (d drawn) chain(routers ...string) {
	for i, id := range routers {
		if !slices.ContainsFunc(d.Routers, func(r scenario.Router) bool { return r.ID == id }) {
			d.Routers = append(d.Routers, scenario.NewRouter(id))
		}
		if i > 0 && !slices.ContainsFunc(d.Links, func(l scenario.Link) bool { return l.A == routers[i-1] && l.B == id }) {
			near := netip.AddrFrom4([4]byte{100, 64, byte(len(d.Links))})
			d.Links = append(d.Links, scenario.NewLink(routers[i-1]+"-"+id, routers[i-1], id, near, near.Next()))
		}
	}
}

func (d drawn) prefix(router string, weight float64) netip.Prefix {
	n := len(d.Prefixes)
	p := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(n >> 8), byte(n)}), 24)
	d.Prefixes = append(d.Prefixes, scenario.NewPrefix(p, router, p.Addr().Next()))
	d.Prefixes[n].Weight = weight
	return p
}

// shares returns the least and the most traffic that the chosen verdicts ever claim, each over its true share.
func (d drawn) shares(t *testing.T, truth func(*verdict.Verdict) float64) (least, most float64) {
	var all []float64
	must(lab.Virtual{Scenario: d.Scenario, Answered: func(a verdict.Answer) {
		for _, v := range a.Verdicts {
			if v.Impact != nil && truth(&v) > 0 {
				all = append(all, v.Impact.TrafficShare/truth(&v))
			}
		}
	}}.Run(t.Context()))
	if all == nil {
		t.Fatal("there is no verdict")
	}
	t.Logf("from %.2f to %.2f times the true share", slices.Min(all), slices.Max(all))
	return slices.Min(all), slices.Max(all)
}

func eachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed+1)
		})
	}
}

func TestUnnamedLossOnLightPrefixesHasTheirShareOfTraffic(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		d := fourBranches(seed, 300, 100)
		for i := range 16 {
			d.prefix(fmt.Sprint("d", i%4), 1000)
		}
		for i := range 8 {
			d.chain("a", fmt.Sprint("x", i%2), "e", fmt.Sprint("f", i%2))
			d.prefix(fmt.Sprint("f", i%2), 0.05)
		}
		d.Events = append(d.Events, linkLoss(45, "e-f1", "e", 0.2))
		if _, most := d.shares(t, func(*verdict.Verdict) float64 { return 0.2 / 16000 }); most > 4 {
			t.Fail()
		}
	})
}

func TestEachOfManyDeadHostsHasItsOwnShareOfTraffic(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		d := fourBranches(seed, 800, 170)
		for i := range 400 {
			if p := d.prefix(fmt.Sprint("d", i%4), 1); i%4 == 0 && i < 56 {
				d.Events = append(d.Events, hostOff(75, p.String()))
			}
		}
		// Harm to several prefixes may stand for all that are dead.
		if _, most := d.shares(t, func(v *verdict.Verdict) float64 { return float64(1+13*one(v.Impact.Prefixes > 1)) / 400 }); most > 2 {
			t.Fail()
		}
	})
}

func (d drawn) leastShareOfWayIn(t *testing.T) float64 {
	for i := range 24 {
		d.prefix(fmt.Sprint("d", i%4), 1)
	}
	d.Events = append(d.Events, linkLoss(35, "s0-p0", "p0", 0.05))
	want := trueShare(d.Scenario, true)
	least, most := d.shares(t, func(v *verdict.Verdict) float64 {
		return want * float64(one(len(v.Links) == 1 && v.Links[0].Far == d.Links[0].AAddr))
	})
	if most > 2 {
		t.Error("it is far too high")
	}
	return least
}

func TestAFaultOnASitesOnlyWayInKeepsItsShareOfTraffic(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		if fourBranches(seed, 300, 160).leastShareOfWayIn(t) < 0.5 {
			t.Fail()
		}
	})
}

func TestKnownAFaultOnOneOfTwoWaysInLosesItsShareOfTraffic(t *testing.T) {
	t.Parallel()
	d := fourBranches(1, 300, 160)
	d.chain("s0", "p1")
	d.Routers[0].Transit = false
	var wrong error
	if least := d.leastShareOfWayIn(t); least < 0.5 {
		wrong = fmt.Errorf("it fell to %.2f of the true share", least)
	}
	knownbug.Shows(t, `it fell to \S+ of the true share`, wrong)
}
