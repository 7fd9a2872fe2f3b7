package feed

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/packet/bmp"

	"hopscope/internal/model/listfile"
)

func listed(t *table) string {
	o := origins{}
	o.update(t.appendTo(nil, t.filters), 0, 0)
	return strings.ReplaceAll(strings.TrimSpace(string(networksText(o.list(nil, nil)))), "\n", ", ")
}

func TestOriginsFollowTheRouter(t *testing.T) {
	a, b, c := peerAt("192.0.2.1", 0), peerAt("192.0.2.2", 0), peerAt("2001:db8::3", 0)
	accepted, sentOut, inVRF := peerAt("192.0.2.2", bmp.BMP_PEER_FLAG_POST_POLICY), peerAt("192.0.2.2", bmp.BMP_PEER_FLAG_ADJ_RIB_TYP), a
	inVRF.PeerDistinguisher = 1
	const p, p6 = "198.51.100.0/24", "2001:db8:1::/48"
	narrow := []bgp.PathAttributeInterface{
		bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{bgp.NewAsPathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint16{1, bgp.AS_TRANS})}),
		bgp.NewPathAttributeAs4Path([]*bgp.As4PathParam{bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint32{1, 70000})}),
	}
	// In four bytes, these add up as one segment too.
	aggregate := []bgp.PathAttributeInterface{bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{
		bgp.NewAsPathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint16{64500, 64499, 64501}), bgp.NewAsPathParam(bgp.BGP_ASPATH_ATTR_TYPE_SET, []uint16{64502, 64503}),
	})}
	twoBytes := peerAt("192.0.2.1", bmp.BMP_PEER_FLAG_TWO_AS)
	noExport := bgp.NewPathAttributeCommunities([]uint32{64512<<16 | 7400, uint32(bgp.COMMUNITY_NO_EXPORT)})
	labelled := bgp.NewPathAttributeMpReachNLRI("2001:db8::1", []bgp.AddrPrefixInterface{bgp.NewLabeledIPv6AddrPrefix(48, "2001:db8:1::", *bgp.NewMPLSLabelStack(100))})
	down := must(bmp.NewBMPPeerDownNotification(a, bmp.BMP_PEER_DOWN_REASON_REMOTE_NO_NOTIFICATION, nil, nil).Serialize())
	for name, test := range map[string]struct {
		messages [][]byte
		want     string
	}{
		"both families":             {[][]byte{announce(a, pathTo(1, 2), p6, p)}, p + " AS2, " + p6 + " AS2"},
		"most peers":                {[][]byte{announce(a, pathTo(1), p), announce(b, pathTo(2), p), announce(c, pathTo(2), p)}, p + " AS2"},
		"a new origin":              {[][]byte{announce(a, pathTo(1), p), announce(a, pathTo(2), p)}, p + " AS2"},
		"one withdraws":             {[][]byte{announce(a, pathTo(1), p, p6), announce(b, pathTo(2), p), withdraw(a, p, p6)}, p + " AS2"},
		"a peer goes down":          {[][]byte{announce(a, pathTo(1), p, p6), announce(b, pathTo(2), p), down}, p + " AS2"},
		"a filtered route":          {[][]byte{announce(a, pathTo(1), p, p6), announce(b, pathTo(1), p), announce(accepted, pathTo(2), p)}, p + " AS2"},
		"our own":                   {[][]byte{announce(a, pathTo(), p)}, p + " AS64496"},
		"two-byte numbers":          {[][]byte{announce(a, narrow, p)}, p + " AS70000"},
		"two bytes that fit four":   {[][]byte{announce(twoBytes, aggregate, p)}, p + " AS64501"},
		"four bytes that claim two": {[][]byte{announce(twoBytes, pathTo(1, 2), p)}, p + " AS2"},
		"steered":                   {[][]byte{announce(a, append(pathTo(), noExport), p, p6), announce(b, append(pathTo(2), noExport), p)}, p + " AS2"},
		"labelled":                  {[][]byte{announce(a, append(pathTo(2), labelled))}, p6 + " AS2"},
		"all accepted ones go":      {[][]byte{announce(b, pathTo(1), p), announce(accepted, pathTo(2), p6), withdraw(accepted, p6)}, ""},
		"what owns nothing": {[][]byte{
			announce(a, pathTo(1), "0.0.0.0/0", "2000::/3", "198.51.100.1/32", "2001:db8::/64"), announce(sentOut, pathTo(1), p), announce(inVRF, pathTo(1), p),
		}, ""},
	} {
		var routes table
		for _, message := range test.messages {
			if err := routes.take(message); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		if got := listed(&routes); got != test.want {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestAPrefixStaysWhileAnyOfAPeersPathsDoes(t *testing.T) {
	from := peerAt("192.0.2.1", 0)
	open := bgp.NewBGPOpenMessage(1, 90, "192.0.2.1", []bgp.OptionParameterInterface{bgp.NewOptionParameterCapability([]bgp.ParameterCapabilityInterface{
		bgp.NewCapAddPath([]*bgp.CapAddPathTuple{bgp.NewCapAddPathTuple(bgp.RF_IPv4_UC, bgp.BGP_ADD_PATH_BOTH)}),
	})})
	path := func(id uint32) []*bgp.IPAddrPrefix {
		nlri := bgp.NewIPAddrPrefix(24, "198.51.100.0")
		nlri.SetPathLocalIdentifier(id)
		return []*bgp.IPAddrPrefix{nlri}
	}
	var routes table
	for _, message := range []*bmp.BMPMessage{
		bmp.NewBMPPeerUpNotification(from, "192.0.2.9", 179, 179, open, open),
		bmp.NewBMPRouteMonitoring(from, bgp.NewBGPUpdateMessage(nil, pathTo(2), path(2))),
		bmp.NewBMPRouteMonitoring(from, bgp.NewBGPUpdateMessage(nil, pathTo(1), path(1))),
		bmp.NewBMPRouteMonitoring(from, bgp.NewBGPUpdateMessage(path(1), nil, nil)),
	} {
		if err := routes.take(must(message.Serialize(&bgp.MarshallingOption{AddPath: map[bgp.RouteFamily]bgp.BGPAddPathMode{bgp.RF_IPv4_UC: bgp.BGP_ADD_PATH_BOTH}}))); err != nil {
			t.Fatal(err)
		}
	}
	if got := listed(&routes); got != "198.51.100.0/24 AS2" || routes.size != 1 {
		t.Errorf("%d routes: %s", routes.size, got)
	}
}

func peerUp(from bmp.BMPPeerHeader, families ...bgp.RouteFamily) []byte {
	var tuples []*bgp.CapAddPathTuple
	for _, family := range families {
		tuples = append(tuples, bgp.NewCapAddPathTuple(family, bgp.BGP_ADD_PATH_BOTH))
	}
	open := bgp.NewBGPOpenMessage(1, 90, "192.0.2.1", []bgp.OptionParameterInterface{
		bgp.NewOptionParameterCapability([]bgp.ParameterCapabilityInterface{bgp.NewCapAddPath(tuples)}),
	})
	return must(bmp.NewBMPPeerUpNotification(from, "192.0.2.9", 179, 179, open, open).Serialize())
}

// With a path id, the first message would give 2a00::/12 to its origin.
func TestRoutesThatLackTheAgreedPathIDsAreReadAsSent(t *testing.T) {
	from := peerAt("192.0.2.1", 0)
	var routes table
	_ = routes.take(peerUp(from, bgp.RF_IPv4_UC, bgp.RF_IPv6_UC))
	if err := routes.take(announce(from, pathTo(1), "3fff:10c:2a00::/48")); err == nil || listed(&routes) != "" {
		t.Errorf("a message that fits both ways gives %q and %v", listed(&routes), err)
	}
	_ = routes.take(announce(from, pathTo(2), "198.51.100.0/24"))
	_ = routes.take(announce(from, pathTo(3), "3fff:110:2001::/48"))
	if got := listed(&routes); got != "198.51.100.0/24 AS2, 3fff:10c:2a00::/48 AS1, 3fff:110:2001::/48 AS3" {
		t.Error(got)
	}
}

func TestAPeerUpForEachFamilyKeepsThePathIDsOfBoth(t *testing.T) {
	from, nlri := peerAt("192.0.2.1", 0), bgp.NewIPAddrPrefix(24, "198.51.100.0")
	nlri.SetPathLocalIdentifier(1)
	withID := &bgp.MarshallingOption{AddPath: map[bgp.RouteFamily]bgp.BGPAddPathMode{bgp.RF_IPv4_UC: bgp.BGP_ADD_PATH_BOTH}}
	var routes table
	_ = routes.take(peerUp(from, bgp.RF_IPv4_UC))
	_ = routes.take(peerUp(from, bgp.RF_IPv6_UC))
	err := routes.take(must(bmp.NewBMPRouteMonitoring(from, bgp.NewBGPUpdateMessage(nil, pathTo(2), []*bgp.IPAddrPrefix{nlri})).Serialize(withID)))
	if got := listed(&routes); got != "198.51.100.0/24 AS2" {
		t.Error(got, err)
	}
}

func FuzzARefusedMessageChangesNoRoute(f *testing.F) {
	from := peerAt("192.0.2.1", 0)
	first, second := announce(from, pathTo(1), "198.51.100.0/24"), announce(from, pathTo(2, 3), "198.51.100.0/24", "2001:db8::/32")
	for at := bmp.BMP_HEADER_SIZE; at < len(second); at++ {
		damaged := slices.Clone(second)
		damaged[at] ^= 0xff
		f.Add(damaged)
		f.Add(second[:at])
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var routes table
		if err := routes.take(first); err != nil || len(message) < bmp.BMP_HEADER_SIZE {
			t.Skip(err)
		}
		if err := routes.take(slices.Clip(slices.Clone(message))); err != nil && listed(&routes) != "198.51.100.0/24 AS1" {
			t.Errorf("after %v: %s", err, listed(&routes))
		}
	})
}

func TestAnOwnerOutlastsItsRouteAndATie(t *testing.T) {
	p, q := keyFor("198.51.100.0/24"), keyFor("203.0.113.0/24")
	o := origins{p: {asn: 2}, q: {asn: 9}}
	for hour := 1; hour <= 25; hour++ {
		o.update([]announcement{{p, 1, false}, {p, 2, false}, {p, 3, false}, {p, 3, false}, {p, 2, false}, {p, 1, false}}, time.Hour, 24*time.Hour)
		if _, kept := o[q]; kept != (hour <= 24) || o[p].asn != 2 {
			t.Fatalf("after %d hours: %v", hour, o)
		}
	}
}

func TestTheOperatorsLinesWinAndNamesStay(t *testing.T) {
	read := func(text string) []listfile.Network { return must(listfile.Networks("", strings.NewReader(text))) }
	o := originsIn(read("192.0.2.0/24 AS1\n198.51.100.0/24 AS2\n203.0.113.0/24 AS3\n"))
	got := string(networksText(o.list(read("192.0.2.0/24 AS2 Ours\n192.0.2.9/32 AS4\n"), read("10.0.0.0/8 AS2 Old\n11.0.0.0/8 AS3 Three\n"))))
	if got != "192.0.2.0/24 AS2 Ours\n192.0.2.9/32 AS4\n198.51.100.0/24 AS2 Ours\n203.0.113.0/24 AS3 Three\n" {
		t.Error(got)
	}
}

func TestKeysKeepTheirPrefixes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		addr, _ := netip.AddrFromSlice(words(random.Int(), random.Int(), random.Int(), random.Int())[:4<<(2*random.IntN(2))])
		p := netip.PrefixFrom(addr, shortestBits+random.IntN(longestBits(addr)-shortestBits+1))
		if k, ok := keyOf(p); !ok || k.prefix() != p.Masked() {
			t.Fatalf("%s comes back as %s", p, k.prefix())
		}
	}
}

// BenchmarkFullTable has one route to an UPDATE, which is the worst case.
func BenchmarkFullTable(b *testing.B) {
	messages := make([][]byte, 1_000_000)
	for i := range messages {
		messages[i] = announce(peerAt("192.0.2.1", 0), pathTo(1, 2, 3, uint32(1+i%70_000)), fmt.Sprintf("%d.%d.%d.0/24", 11+i>>16, i>>8&255, i&255))
	}
	for b.Loop() {
		var routes table
		for _, message := range messages {
			if err := routes.take(message); err != nil {
				b.Fatal(err)
			}
		}
	}
}
