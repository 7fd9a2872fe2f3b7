package scripts

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
)

func TestKnownADualStackLinkPagesTwice(t *testing.T) {
	t.Parallel()
	sc := network(t, diamond, loss("in-a2", "in", 0.1))
	sc.DurationS, sc.ProbesPerAgentPerS = 80, 600
	v6 := func(a netip.Addr) netip.Addr {
		b := a.As4()
		return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, b[0], b[1], b[2], 15: b[3]})
	}
	for i := range sc.Links {
		sc.Links[i].AAddr6, sc.Links[i].BAddr6 = v6(sc.Links[i].AAddr), v6(sc.Links[i].BAddr)
	}
	for i, site := range sc.Sites {
		sc.Sites[i].Gateway6, sc.Sites[i].Agents6 = v6(site.Gateway), []netip.Addr{v6(site.Agents[0])}
	}
	for _, p := range slices.Clone(sc.Prefixes) {
		p.Target = v6(p.Target)
		p.Prefix = netip.PrefixFrom(p.Target, 64).Masked()
		sc.Prefixes = append(sc.Prefixes, p)
	}
	result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	last := result.History.Lines[len(result.History.Lines)-1].Verdicts
	var wrong error
	if len(last) != 1 {
		wrong = fmt.Errorf("there are %d verdicts", len(last))
	}
	knownbug.Shows(t, `there are 2 verdicts`, wrong)
}
