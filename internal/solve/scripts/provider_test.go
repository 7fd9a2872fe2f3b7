//go:build long

package scripts

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

func TestADrainDoesNotChangeAVerdictsProvider(t *testing.T) {
	t.Parallel()
	sc := network(t, diamond, loss("a2-out", "a2", 0.1), object{"kind": "link_cost", "link": "in-a2", "cost_ab": 9, "cost_ba": 9, "at_s": 60})
	sc.DurationS, sc.ProbesPerAgentPerS = 90, 200
	// The network before each link numbers it, so only what lies behind out shows whose that is.
	networks := []listfile.Network{{Prefix: netip.MustParsePrefix("10.0.0.0/8"), ASN: 2}, {Prefix: netip.MustParsePrefix("198.18.0.0/16"), ASN: 1}}
	for _, l := range sc.Links {
		n := listfile.Network{Prefix: netip.PrefixFrom(l.AAddr, 31), ASN: 1}
		if l.A == "out" {
			n.ASN = 2
		}
		networks = append(networks, n)
	}
	var last verdict.Verdict
	_, err := lab.Virtual{
		Scenario: sc, Cores: 1,
		Inspect: func(_ clock.Time, e *engine.Engine) { e.SetNetworks(networks) },
		Answered: func(a verdict.Answer) {
			if len(a.Verdicts) > 0 {
				last = a.Verdicts[0]
			}
		},
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if last.ReasonCode != verdict.Drained || !slices.Equal(last.ASNs, []uint32{1, 2}) || !slices.Equal(last.LastNamed.ASNs, last.ASNs) {
		t.Errorf("the verdict is %s, with the networks %v, and last named %+v", last.ReasonCode, last.ASNs, last.LastNamed)
	}
}
