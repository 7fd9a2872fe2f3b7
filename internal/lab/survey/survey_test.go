package survey

import (
	"testing"

	"hopscope/internal/lab/scenario"
)

func TestADualStackAgentWalksToATargetOfItsOtherVersion(t *testing.T) {
	sc, err := scenario.Parse("dual.json", []byte(`{"duration_s": 1, "routers": [{"id": "s"}, {"id": "d"}],
		"links": [{"id": "l", "a": "s", "b": "d", "a_addr": "100.64.0.0", "b_addr": "100.64.0.1", "a_addr6": "2001:db8:1::2", "b_addr6": "2001:db8:1::3"}],
		"sites": [{"id": "s", "router": "s", "gateway": "198.18.0.254", "agents": ["198.18.0.1", "198.18.0.2"], "gateway6": "2001:db8:2::fe", "agents6": ["2001:db8:2::1"]}],
		"prefixes": [{"prefix": "2001:db8:3::/48", "router": "d", "target": "2001:db8:3::1"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for agent, links := range []int{1, 0} {
		if flow := NewMap(sc).Walk(sc.Sites[0].Agents[agent], sc.Prefixes[0].Target, 0, 0); len(flow.Forward) != links || len(flow.Return) != links {
			t.Errorf("agent %d takes %+v, want %d links each way", agent, flow, links)
		}
	}
}
