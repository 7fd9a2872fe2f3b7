package feed

import (
	"encoding/binary"
	"log/slog"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/packet/bmp"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// This file writes what routers send. goflow2 has no encoders.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	router = netip.MustParseAddr("127.0.0.1")
	quiet  = slog.New(slog.DiscardHandler)
)

func testMetrics() *metrics {
	return newMetrics(prometheus.NewRegistry(), Routers{router: "ams"}, quiet)
}

func valueOf(metric prometheus.Metric) float64 {
	var m dto.Metric
	_ = metric.Write(&m)
	return m.GetCounter().GetValue() + m.GetGauge().GetValue()
}

func keyFor(prefix string) key {
	k, _ := keyOf(netip.MustParsePrefix(prefix))
	return k
}

func peerAt(addr string, flags uint8) bmp.BMPPeerHeader {
	return *bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_GLOBAL, flags, 0, addr, 64496, "192.0.2.1", 0)
}

func nlriOf(prefixes []string) (v4 []*bgp.IPAddrPrefix, v6 []bgp.AddrPrefixInterface) {
	for _, text := range prefixes {
		if p := netip.MustParsePrefix(text); p.Addr().Is4() {
			v4 = append(v4, bgp.NewIPAddrPrefix(uint8(p.Bits()), p.Addr().String()))
		} else {
			v6 = append(v6, bgp.NewIPv6AddrPrefix(uint8(p.Bits()), p.Addr().String()))
		}
	}
	return v4, v6
}

func pathTo(asns ...uint32) []bgp.PathAttributeInterface {
	var path []bgp.AsPathParamInterface
	if len(asns) > 0 {
		path = append(path, bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, asns))
	}
	return []bgp.PathAttributeInterface{bgp.NewPathAttributeOrigin(0), bgp.NewPathAttributeAsPath(path), bgp.NewPathAttributeNextHop("192.0.2.1")}
}

func announce(from bmp.BMPPeerHeader, attributes []bgp.PathAttributeInterface, prefixes ...string) []byte {
	v4, v6 := nlriOf(prefixes)
	if v6 != nil {
		attributes = append(attributes, bgp.NewPathAttributeMpReachNLRI("2001:db8::1", v6))
	}
	return must(bmp.NewBMPRouteMonitoring(from, bgp.NewBGPUpdateMessage(nil, attributes, v4)).Serialize())
}

func withdraw(from bmp.BMPPeerHeader, prefixes ...string) []byte {
	var attributes []bgp.PathAttributeInterface
	v4, v6 := nlriOf(prefixes)
	if v6 != nil {
		attributes = append(attributes, bgp.NewPathAttributeMpUnreachNLRI(v6))
	}
	return must(bmp.NewBMPRouteMonitoring(from, bgp.NewBGPUpdateMessage(v4, attributes, nil)).Serialize())
}

func shorts(values ...int) (b []byte) {
	for _, v := range values {
		b = binary.BigEndian.AppendUint16(b, uint16(v))
	}
	return b
}

func words(values ...int) (b []byte) {
	for _, v := range values {
		b = binary.BigEndian.AppendUint32(b, uint32(v))
	}
	return b
}

// An exporting gives a datagram that says that 1,000 bytes went to each address, sampled 1 in 10.
type exporting func(dsts ...netip.Addr) []byte

var exports = map[string]exporting{
	"NetFlow 5": netflow5,
	"NetFlow 9": func(dsts ...netip.Addr) []byte {
		options := slices.Concat(set(1, shorts(257, 4, 4, 1, 4, 34, 4, 0)), set(257, words(0, 10)))
		return slices.Concat(shorts(9, 3+len(dsts)), words(0, 0, 0, 1), options, set(0, template(dsts[0])), set(256, flowRecords(dsts)))
	},
	"IPFIX": func(dsts ...netip.Addr) []byte {
		return ipfix(set(3, shorts(257, 2, 1, 149, 4, 34, 4)), set(257, words(1, 10)), set(2, template(dsts[0])), set(256, flowRecords(dsts)))
	},
	"sFlow": func(dsts ...netip.Addr) []byte { return sflowOf(1, dsts) },
}

func netflow5(dsts ...netip.Addr) []byte {
	b := slices.Concat(shorts(5, len(dsts)), words(0, 0, 0, 0), shorts(0, 10))
	for _, dst := range dsts {
		b = slices.Concat(b, words(1), dst.AsSlice(), words(0, 0, 1, 1000), make([]byte, 24))
	}
	return b
}

func set(id int, body []byte) []byte { return append(shorts(id, 4+len(body)), body...) }

func ipfix(sets ...[]byte) []byte {
	body := slices.Concat(sets...)
	return slices.Concat(shorts(10, 16+len(body)), words(0, 0, 1), body)
}

// template has a destination, bytes, and as many other fields as routers send.
func template(like netip.Addr) []byte {
	dst := shorts(12, 4)
	if like.Is6() {
		dst = shorts(28, 16)
	}
	return slices.Concat(shorts(256, 12), dst, shorts(1, 4, 2, 4, 7, 2, 11, 2, 10, 4, 14, 4, 16, 4, 17, 4, 21, 4, 22, 4, 58, 4))
}

func flowRecords(dsts []netip.Addr) (b []byte) {
	for _, dst := range dsts {
		b = slices.Concat(b, dst.AsSlice(), words(1000), make([]byte, 36))
	}
	return b
}

// sflowOf gives expanded samples of Ethernet headers, each of which claims so many records.
func sflowOf(records int, dsts []netip.Addr) []byte {
	b := words(5, 1, 0, 0, 0, 0, len(dsts))
	for _, dst := range dsts {
		ip := slices.Concat(shorts(0x0800, 0x4500, 986, 0, 0, 64<<8|17, 0), words(1), dst.AsSlice())
		if dst.Is6() {
			ip = slices.Concat(shorts(0x86dd, 0x6000, 0, 946, 17<<8|64), make([]byte, 16), dst.AsSlice())
		}
		header := slices.Concat(make([]byte, 12), ip, shorts(4000, 4000, 8, 0, 0))
		sample := slices.Concat(words(0, 0, 0, 10, 0, 0, 0, 1, 0, 2, records), words(1, 16+len(header), 1, 1000, 0, len(header)), header)
		b = slices.Concat(b, words(3, len(sample)), sample)
	}
	return b
}
