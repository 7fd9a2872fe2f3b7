//go:build long

package oncall_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
)

// asRegistered gives the list that a routing table would: each link's subnet is one side's. That is
// the network with more routers, as a provider is, except for the given share of borders.
func asRegistered(sc *scenario.Scenario, odd float64) (list []listfile.Network) {
	asnOf, size, dice := map[string]uint32{}, map[uint32]int{}, rand.New(rand.NewPCG(sc.Seed, 0))
	for _, r := range sc.Routers {
		asnOf[r.ID] = r.ASN
		size[r.ASN]++
	}
	ownEdge := asnOf[sc.Sites[0].Router]
	size[ownEdge] = 0
	for _, l := range sc.Links {
		provider, customer := asnOf[l.A], asnOf[l.B]
		if size[provider] < size[customer] != (dice.Float64() < odd) {
			provider = customer
		}
		list = append(list, listfile.Network{Prefix: netip.PrefixFrom(l.AAddr, 31).Masked(), ASN: provider})
	}
	for _, p := range sc.Prefixes {
		list = append(list, listfile.Network{Prefix: p.Prefix, ASN: asnOf[p.Router]})
	}
	return append(list, listfile.Network{Prefix: netip.MustParsePrefix("198.18.0.0/15"), ASN: ownEdge})
}

func TestRoutersAreGivenToThoseWhoRunThem(t *testing.T) {
	t.Parallel()
	var all, wrong, wrongAndSure, unsure, wrongByAddress int
	for seed := range uint64(2) {
		for _, family := range gen.Families {
			sc := must(gen.Realistic.New(family.Name, "tiny", seed)).Scenario
			sc.DurationS = 20
			list, last := asRegistered(sc, 0.1), new(engine.Engine)
			must(lab.Virtual{Scenario: sc, Inspect: func(_ clock.Time, e *engine.Engine) {
				if last != e {
					last = e
					e.SetNetworks(list)
				}
			}}.Run(t.Context()))
			asnOf, routerOf := map[string]uint32{}, sc.RouterAddrs()
			for _, r := range sc.Routers {
				asnOf[r.ID] = r.ASN
			}
			truth := map[netip.Addr]uint32{}
			for addr, router := range routerOf {
				truth[addr] = asnOf[router]
			}
			for addr, hop := range last.Paths(api.Query{Limit: api.MaxLookupFlows}).Hops {
				for _, n := range list {
					if !n.Prefix.Contains(addr) {
						continue
					}
					all, wrongByAddress = all+1, wrongByAddress+one(n.ASN != truth[addr])
					wrong, unsure = wrong+one(hop.ASN != truth[addr]), unsure+one(hop.Unsure)
					wrongAndSure += one(hop.ASN != truth[addr] && !hop.Unsure)
				}
			}
		}
	}
	t.Logf("of %d addresses, the list alone gives %d to the wrong network. Now %d are wrong, %d of them with no doubt given; %d are in doubt",
		all, wrongByAddress, wrong, wrongAndSure, unsure)
	if 3*wrong > wrongByAddress || wrongAndSure > 0 || 3*unsure > all {
		t.Fail()
	}
}

func one(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
