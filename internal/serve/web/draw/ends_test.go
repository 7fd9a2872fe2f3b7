package draw

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestADeadHostIsMarkedAndItsNeighbourIsNot(t *testing.T) {
	to := func(dst string) verdict.FlowEvidence {
		return verdict.FlowEvidence{Site: "ams", Dst: netip.MustParseAddrPort(dst), Path: []netip.Addr{netip.MustParseAddr("100.64.0.1")}}
	}
	picture := Picture{
		Flows:  []verdict.FlowEvidence{to("10.0.1.1:80"), to("10.0.2.1:80"), to("10.0.3.1:80")},
		Places: []verdict.Place{{Scope: verdict.ScopeDestination, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.0.2.0/24")}}},
	}
	marked := 0
	for _, n := range picture.Graph().Nodes {
		if n.Marked {
			if marked++; n.Title != "10.0.2.1" {
				t.Errorf("%q is marked", n.Title)
			}
		}
	}
	if marked != 1 {
		t.Errorf("%d nodes are marked", marked)
	}
}
