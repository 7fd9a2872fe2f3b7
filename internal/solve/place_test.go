package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/seam"
)

func TestAgentsWithOneAddressAreDifferentPlaces(t *testing.T) {
	flow := func(name string) *seam.Flow {
		f := &seam.Flow{Agent: name, Site: "site", Live: true, Reached: true, Hops: []seam.Hop{{Addr: netip.MustParseAddr("172.17.0.1")}}}
		f.Tuple.Src, f.Tuple.Dst = netip.MustParseAddr("172.17.0.2"), netip.MustParseAddr("203.0.113.1")
		return f
	}
	d, found := newAtlas(&seam.Globals{}).selector(agentOf(flow("sick"))), newIndex[bool]()
	found.add(d, true)
	for name, want := range map[string]bool{"sick": true, "well": false} {
		_, crosses := locate(&d, flow(name))
		if explained := found.any(flow(name), func(bool) bool { return true }); crosses != want || explained != want {
			t.Errorf("the %s agent's flow crosses the sick one: %v, and is explained by it: %v", name, crosses, explained)
		}
	}
}

func TestAFlowKeepsItsAgentWhenItIsRetired(t *testing.T) {
	if live, retired := agentOf(&seam.Flow{Agent: "ams-1", Live: true}), agentOf(&seam.Flow{Agent: "ams-1"}); live != retired {
		t.Errorf("%+v became %+v", live, retired)
	}
}
