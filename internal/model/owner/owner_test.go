package owner

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/gaissmai/bart"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// An address here is N.n for host n in the block of AS N. AS 1 is the agents', 2 and 3 are transits,
// 4 and 5 access networks, and 6 an exchange. Only AS 2 has a name.
func addr(short string) netip.Addr { return netip.MustParseAddr("10.0." + short) }

func testList(stated ...listfile.Network) List {
	var table bart.Table[listfile.Network]
	for asn, name := range map[uint32]string{1: "", 2: "Two", 3: "", 4: "", 5: "", 6: "Example-IX"} {
		stated = append(stated, listfile.Network{Prefix: netip.PrefixFrom(addr(fmt.Sprint(asn, ".0")), 24), ASN: asn, Name: name})
	}
	for _, n := range stated {
		table.Insert(n.Prefix, n)
	}
	return table.Lookup
}

// mapped makes a view of each path, which runs from an agent to a destination. Each line of routers lists one's addresses.
func mapped(list List, paths []string, routers ...string) Map {
	var views []*alias.View
	for _, path := range paths {
		hops, view := strings.Fields(path), &alias.View{}
		for i, hop := range hops[1 : len(hops)-1] {
			if view.Addrs = append(view.Addrs, alias.Address{Addr: addr(hop)}); i > 0 {
				view.Steps = append(view.Steps, alias.Step{Near: uint32(i - 1), Far: uint32(i)})
			}
		}
		view.Addrs[0].SampleHost(addr(hops[0]))
		view.Addrs[len(view.Addrs)-1].SampleHost(addr(hops[len(hops)-1]))
		views = append(views, view)
	}
	kin := map[netip.Addr]seam.Router{}
	for _, line := range routers {
		for short := range strings.FieldsSeq(line) {
			kin[addr(short)] = seam.Router{Kin: addr(strings.Fields(line)[0])}
		}
	}
	return Infer(views, kin, list)
}

func expect(t *testing.T, m Map, list List, near, far, want string) {
	t.Helper()
	v := verdict.Verdict{Place: verdict.Place{Links: []verdict.Link{{Near: addr(near), Far: addr(far)}}}}
	m.Name(&v, list)
	if got := fmt.Sprint(v.Owners, v.Doubts); got != want || len(v.ASNs) != len(v.Owners) {
		t.Errorf("%s -> %s: got %s, want %s", near, far, got, want)
	}
}

var paths = []string{
	"1.1 1.9 2.1 2.3 2.5 4.1 4.200",
	"1.1 1.9 3.1 3.3 4.1 4.200",
	"1.1 1.9 2.1 2.3 2.7 5.1 5.200",
}

func TestABorderRouterIsKnownByWhatLiesBehindIt(t *testing.T) {
	list := testList()
	m := mapped(list, paths, "2.5 3.3")
	expect(t, m, list, "1.9", "2.1", "[{1 } {2 Two}] [{10.0.2.1 {0 }}]")
	expect(t, m, list, "2.1", "2.3", "[{2 Two}] []")
	// Two transits lead to AS 4's border, so it is likely neither's.
	expect(t, m, list, "2.3", "2.5", "[{2 Two} {4 }] [{10.0.2.5 {3 }}]")
	expect(t, m, list, "2.5", "4.1", "[{4 }] [{10.0.2.5 {3 }}]")
	// One leads to AS 5's, which might have numbered the link itself.
	expect(t, m, list, "2.3", "2.7", "[{2 Two} {5 }] [{10.0.2.7 {2 Two}}]")
	expect(t, m, list, "2.7", "5.1", "[{5 }] [{10.0.2.7 {2 Two}}]")

	reversed := slices.Clone(paths)
	slices.Reverse(reversed)
	if other := mapped(list, reversed, "2.5 3.3"); fmt.Sprint(other) != fmt.Sprint(m) {
		t.Errorf("the order of the views matters: %v", other)
	}
}

func TestAGuessAtARoutersNetworkIsMarked(t *testing.T) {
	list := testList()
	for want, c := range map[string]struct {
		paths  []string
		router string
	}{
		// AS 3 numbered one of its own links in, and AS 4 the link out.
		"{{3 } {4 } true}": {[]string{"1.1 1.9 2.1 2.3 4.1 4.200", "1.1 1.9 2.1 3.3 4.1 4.200"}, "2.3 3.3"},
		// Nothing behind it is numbered by AS 2.
		"{{2 Two} {4 } true}": {[]string{"1.1 1.9 2.1 2.3 4.1 4.200", "1.1 1.9 2.1 2.3 5.1 5.200"}, "2.3"},
		// It answers from its link out, whose far end is 2.2, so only one link is seen.
		"{{2 Two} {0 } true}": {[]string{"1.1 1.9 2.1 2.3 2.2 2.9 2.200"}, "2.3"},
		// AS 2 numbered a link on each side, but so it would if this were AS 3's.
		"{{2 Two} {3 } true}": {[]string{"1.1 1.9 2.1 2.3 2.5 2.200", "1.1 1.9 3.1 3.3 2.5 2.200"}, "2.3 3.3"},
		// AS 4 leads on to another network, so it may be this router's provider.
		"{{4 } {2 Two} true}": {[]string{"1.1 1.9 2.1 2.3 4.1 4.3 5.1 5.3 5.200", "1.1 1.9 3.1 3.3 4.1 4.3 5.1 5.3 5.200"}, "2.3 3.3"},
	} {
		h := mapped(list, c.paths, c.router).Of(addr("2.3"), list)
		if got := fmt.Sprintf("{%v %v %v}", h.Owner, h.Or, h.Unsure); got != want {
			t.Errorf("%v: got %s, want %s", c.paths, got, want)
		}
	}
}

func TestARouterWithNothingHeardBehindItIsUnsure(t *testing.T) {
	list := testList()
	view := &alias.View{Addrs: []alias.Address{{Addr: addr("2.1")}, {Addr: addr("2.3")}}, Steps: []alias.Step{{Near: 0, Far: 1}}}
	expect(t, Infer([]*alias.View{view}, nil, list), list, "2.1", "2.3", "[{2 Two}] [{10.0.2.3 {0 }}]")
}

func TestTheAgentsOwnNetworkIsCalledLast(t *testing.T) {
	v := verdict.Verdict{
		Place:    verdict.Place{Links: []verdict.Link{{Near: addr("1.9"), Far: addr("2.1")}}},
		Evidence: &verdict.Evidence{Flows: []verdict.FlowEvidence{{Src: netip.AddrPortFrom(addr("1.1"), 1), Crosses: true}}},
	}
	if (Map{}).Name(&v, testList()); fmt.Sprint(v.Owners, v.ASNs) != "[{2 Two} {1 }] [1 2]" {
		t.Errorf("got %v and %v", v.Owners, v.ASNs)
	}
}

func TestAnExchangeRunsNoRouter(t *testing.T) {
	list := testList()
	expect(t, mapped(list, []string{"1.1 1.9 6.2 4.1 4.200"}), list, "1.9", "6.2", "[{1 } {4 }] [{10.0.6.2 {0 }}]")
}

func TestAnAddressListedAloneIsTheOperatorsWord(t *testing.T) {
	list := testList(listfile.Network{Prefix: netip.PrefixFrom(addr("2.7"), 32), ASN: 2, Name: "Two"})
	expect(t, mapped(list, paths), list, "2.7", "5.1", "[{2 Two} {5 }] []")
}

func TestANetworkThatSomeLinksAvoidMayBeABystander(t *testing.T) {
	for hops, want := range map[string]string{"2.1 2.3 4.1": "[4]", "1.9 2.1 4.1": "[1 4]", "2.1 2.3 2.5": "[]", "1.9 2.1 1.9": "[]"} {
		var v verdict.Verdict
		for i, h := 1, strings.Fields(hops); i < len(h); i++ {
			v.Links = append(v.Links, verdict.Link{Near: addr(h[i-1]), Far: addr(h[i])})
		}
		if (Map{}).Name(&v, testList()); fmt.Sprint(v.Bystanders) != want {
			t.Errorf("%s: got %v, want %s", hops, v.Bystanders, want)
		}
	}
}

func TestHiddenRoutersAtABorderMayBeAThirdNetworks(t *testing.T) {
	for far, want := range map[string]string{"2.3": "[2] 1", "4.1": "[] 2"} {
		v := verdict.Verdict{Place: verdict.Place{Links: []verdict.Link{{Near: addr("2.1"), Far: addr(far), HiddenHops: 2}}}}
		if (Map{}).Name(&v, testList()); fmt.Sprint(v.ASNs, len(v.Owners)) != want {
			t.Errorf("to %s: got the networks %v and the owners %v, want %s", far, v.ASNs, v.Owners, want)
		}
	}
}

// One hidden hop may be a third network's router, or the only sign of its tunnel.
func TestOneHiddenHopKeepsOnlyNetworksThatAreSeenToBeNeighbours(t *testing.T) {
	for path, want := range map[string]string{"": "[]", "1.1 2.1 3.1 3.3 4.3 4.200": "[]", "1.1 2.1 2.3 4.3 4.200": "[2 4]"} {
		m := Map{}
		if path != "" {
			m = mapped(testList(), []string{path, "4.100 4.1 4.200"})
		}
		v := verdict.Verdict{Place: verdict.Place{Links: []verdict.Link{{Near: addr("2.1"), Far: addr("4.1"), HiddenHops: 1}}}}
		if m.Name(&v, testList()); fmt.Sprint(v.ASNs) != want || len(v.Owners) != 2 {
			t.Errorf("beside the path %q: got the networks %v and the owners %v, want %s", path, v.ASNs, v.Owners, want)
		}
	}
}

func TestANetworkThatIsWhollyATunnelIsKnownByTheOtherEndOfALink(t *testing.T) {
	for holder, want := range map[uint32]string{2: "[2 4] []", 3: "[2 4 3] [3]"} {
		list := testList(listfile.Network{Prefix: netip.PrefixFrom(addr("4.0"), 32), ASN: holder})
		v := verdict.Verdict{Place: verdict.Place{Links: []verdict.Link{{Near: addr("2.3"), Far: addr("4.1")}}}}
		if mapped(list, []string{"1.1 2.1 2.3 4.1 4.200", "1.1 2.1 2.3 2.5 2.200"}).Name(&v, list); fmt.Sprint(v.ASNs, v.Bystanders) != want {
			t.Errorf("if AS %d holds the other end: got the networks %v and the bystanders %v, want %s", holder, v.ASNs, v.Bystanders, want)
		}
	}
}

func TestAHiddenRouterBetweenTwoSitesOfOneNetworkMayBeItsProviders(t *testing.T) {
	// The far router is network 2's, on a link that network 4 has numbered.
	m := Map{addr("4.1"): {Owner: verdict.Owner{ASN: 2}}}
	v := verdict.Verdict{Place: verdict.Place{Links: []verdict.Link{{Near: addr("2.1"), Far: addr("4.1"), HiddenHops: 1}}}}
	if m.Name(&v, testList()); len(v.ASNs) > 0 {
		t.Errorf("got the networks %v", v.ASNs)
	}
}
