package draw

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestARouteMarksLimitedHops(t *testing.T) {
	hop := netip.MustParseAddr("100.64.0.1")
	p := Picture{
		Flows: []verdict.FlowEvidence{{Path: []netip.Addr{hop}}}, Hops: map[netip.Addr]api.Hop{hop: {ASN: 7, RepliesPerS: 100}},
		Places: []verdict.Place{{Routers: []netip.Addr{hop}}},
	}
	if got := p.Route()[1].Note; got != "AS7; limits its replies" {
		t.Error(got)
	}
}
