package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestGaugesStandInForACensus(t *testing.T) {
	link := func(near, far byte) verdict.Link {
		return verdict.Link{Near: netip.AddrFrom4([4]byte{10, 0, 0, near}), Far: netip.AddrFrom4([4]byte{10, 0, 0, far})}
	}
	rate := func(l verdict.Link, share float32) seam.Rate {
		return seam.Rate{Step: seam.Step{Near: l.Near, Far: l.Far}, PerSecond: 10, Share: share}
	}
	// Another shard's flows to the site's agents come in by the uplink, and one of them goes out by it.
	uplink, wayIn, transit := link(1, 5), link(9, 4), link(5, 7)
	s := New(Defaults())
	s.Step(&seam.Cut{Now: clock.FromSeconds(1.8e9), Globals: new(seam.Globals), Reports: []seam.Report{
		{Shard: 0, Rates: []seam.Rate{rate(uplink, 0.125), rate(transit, 0.125)}},
		{Shard: 1, Rates: []seam.Rate{rate(uplink, 0.001), rate(wayIn, 0), rate(transit, 0.125)}},
	}})
	if got := s.oppositeShare([]verdict.Link{wayIn}); got < 0.125 || got > 0.127 {
		t.Errorf("%v of traffic crosses the way in the other way", got)
	}
	for want, links := range [][]verdict.Link{{wayIn}, {uplink, wayIn, transit}, {transit}} {
		if got := s.fewestSites(links); got != want {
			t.Errorf("%v carry at least %d sites, not %d", links, want, got)
		}
	}
}

func TestOneSitesRunOfLossesStandsForNoOtherSitesTraffic(t *testing.T) {
	near, far := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.3")
	cut := &seam.Cut{Now: clock.FromSeconds(1.8e9), Globals: new(seam.Globals)}
	var flows []*seam.Flow
	for shard := range 6 {
		cut.Reports = append(cut.Reports, seam.Report{Shard: shard, Rates: []seam.Rate{{Step: seam.Step{Near: near, Far: far}, PerSecond: 10, Share: 1.0 / 6}}})
		flows = append(flows, &seam.Flow{ID: seam.FlowID(shard) << 56, Site: string(rune('a' + shard)), Hops: []seam.Hop{{Addr: near}, {Addr: far}}})
	}
	s := New(Defaults())
	s.Step(cut)
	m := &s.Gauges.at(place{Kind: arrival, Far: far}).Meters[loss]
	m.Run, m.Level = count{K: 13, N: 13}, 1
	v := &view{court: &court{Params: new(Defaults()), atlas: s.atlas, gauges: &s.Gauges}, trial: &trial{Symptom: loss}, odds: new(odds)}
	v.p = 1
	for sites, want := range map[int]float64{1: 1.0 / 6, 6: 12.0 / 13} {
		m.Witnesses = nil
		for _, f := range flows[:sites] {
			m.Witnesses = append(m.Witnesses, seam.Harm{Flow: f})
		}
		if got, _ := v.extent([]*witness{{member: &member{Flow: flows[0]}}}); got < want-0.01 || got > want+0.01 {
			t.Errorf("losses at %d sites stand for %.2f of the traffic, and should for %.2f", sites, got, want)
		}
	}
}
