package owner

import (
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// AS 3 announces the LAN, and its name does not give the exchange away.
func TestALinkAcrossANamedLANHasItsMembersAndTheExchange(t *testing.T) {
	var networks []listfile.Network
	for asn := range uint32(5) {
		networks = append(networks, listfile.Network{Prefix: netip.PrefixFrom(addr(fmt.Sprint(asn+1, ".0")), 24), ASN: asn + 1})
	}
	lan := listfile.Network{Prefix: netip.PrefixFrom(addr("3.0"), 25), Name: "Meet-me" + verdict.ExchangeMark}
	// Two neighbouring ports are listed alone, as a table of an exchange's members has them.
	networks = append(networks, listfile.Network{Prefix: netip.PrefixFrom(addr("3.6"), 32), ASN: 5}, listfile.Network{Prefix: netip.PrefixFrom(addr("3.7"), 32), ASN: 2})
	lists := shard.Lists{}.WithNetworks(networks).WithExchanges([]listfile.Network{lan})
	list := lists.Network
	m := mapped(list, []string{"1.1 1.9 3.4 4.1 4.3 4.200"})
	for link, want := range map[verdict.Link]string{
		{Near: addr("1.9"), Far: addr("3.4")}: "[1 4] [Meet-me]",
		{Near: addr("1.9"), Far: addr("3.6")}: "[1 5] [Meet-me]",
		{Near: addr("3.4"), Far: addr("4.1")}: "[4] []",
	} {
		verdicts := []verdict.Verdict{{Place: verdict.Place{Links: []verdict.Link{link}}}}
		Kept{}.Name(verdicts, m, Traced{addr("1.9"), addr("3.4"), addr("4.1")}, list)
		verdicts[0].Networks = append(verdicts[0].Networks, "Since unlisted"+verdict.ExchangeMark)
		NameExchanges(&verdicts[0], lists.LAN)
		if got := fmt.Sprint(verdicts[0].ASNs, verdicts[0].Exchanges()); got != want {
			t.Errorf("%v: %s", link, got)
		}
	}
}

func TestANewListKeepsTheHoldersThatItLeavesAlone(t *testing.T) {
	old := testList()
	m := mapped(old, paths, "2.5 3.3")
	now := testList(listfile.Network{Prefix: netip.PrefixFrom(addr("2.7"), 32), ASN: 9})
	kept := m.Relisted(old, now)
	if border, corrected := kept.Of(addr("2.5"), now).ASN, kept.Of(addr("2.7"), now).ASN; border != 4 || corrected != 9 || m.Of(addr("2.7"), old).ASN == 9 {
		t.Errorf("the border is AS%d's, and the corrected router AS%d's", border, corrected)
	}
}
