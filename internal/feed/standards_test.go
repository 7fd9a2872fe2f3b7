package feed

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/plan"
)

func netflow9(sets ...[]byte) []byte {
	return slices.Concat(shorts(9, len(sets)), words(0, 0, 0, 1), slices.Concat(sets...))
}

// sflowWith has one compact sample of 1 in 10, after any others.
func sflowWith(others int, before []byte, records ...[]byte) []byte {
	sample := slices.Concat(words(0, 0, 10, 0, 0, 0, 0, len(records)), slices.Concat(records...))
	return slices.Concat(words(5, 1, 0, 0, 0, 0, others+1), before, words(1, len(sample)), sample)
}

func TestRecordsMeanWhatTheirStandardSays(t *testing.T) {
	const a, b = 203<<24 | 113<<8 | 1, 198<<24 | 51<<16 | 100<<8 | 1
	plain, toA, toB := shorts(256, 2, 12, 4, 1, 4), set(256, words(a, 1000)), set(256, words(b, 1000))
	with := func(element int) []byte { return shorts(256, 3, 12, 4, 1, 4, element, 4) }
	rateOf1000 := slices.Concat(set(3, shorts(257, 2, 1, 149, 4, 34, 4)), set(257, words(1, 1000)))
	behind := func(between ...int) []byte {
		header := slices.Concat(make([]byte, 12), shorts(between...), shorts(0x4500, 986, 0, 0, 64<<8|17, 0), words(b, a), shorts(4000, 4000, 8, 0))
		header = append(header, make([]byte, -len(header)&3)...)
		return slices.Concat(words(1, 16+len(header), 1, 1000, 0, len(header)), header)
	}
	for name, test := range map[string]struct {
		// The datagrams come from two ports in turn, if twoPorts is set.
		datagrams [][]byte
		twoPorts  bool
		toA, toB  float64
	}{
		"an initiator's bytes": {datagrams: [][]byte{ipfix(set(2, shorts(256, 2, 12, 4, 231, 4)), toA)}, toA: 1000},
		"total bytes":          {datagrams: [][]byte{ipfix(set(2, shorts(256, 2, 12, 4, 85, 4)), toA)}, toA: 1000},
		"no bytes out":         {datagrams: [][]byte{netflow9(set(0, with(23)), set(256, words(a, 1000, 0)))}, toA: 1000},
		"a rate in the record": {datagrams: [][]byte{netflow9(set(0, with(34)), set(256, words(a, 1000, 50)))}, toA: 50_000},
		"our own AS":           {datagrams: [][]byte{netflow9(set(0, with(17)), set(256, words(a, 1000, 64496, b, 1000, 1)))}, toB: 1000},
		"padding":              {datagrams: [][]byte{append(netflow9(set(0, plain), toA), make([]byte, 22)...)}, toA: 1000},
		"a packet taken and 99 skipped": {
			datagrams: [][]byte{ipfix(set(3, shorts(257, 3, 1, 149, 4, 305, 4, 306, 4)), set(257, words(1, 1, 99)), set(2, plain), toA)}, toA: 100_000,
		},
		"two samplers": {datagrams: [][]byte{netflow9(
			set(1, shorts(257, 4, 8, 1, 4, 48, 4, 50, 4, 0)), set(257, words(0, 1, 100, 0, 2, 10_000)), set(0, with(48)), set(256, words(a, 1000, 1, b, 1, 2)),
		)}, toA: 100_000, toB: 10_000},
		"a set with no template": {datagrams: [][]byte{ipfix(rateOf1000, set(2, plain), set(300, words(1)), toA), ipfix(toB)}, toA: 1e6, toB: 1e6},
		"two processes": {datagrams: [][]byte{
			ipfix(set(2, plain)), ipfix(set(2, shorts(256, 2, 1, 4, 12, 4))), ipfix(toA), ipfix(set(256, words(1000, b))),
		}, twoPorts: true, toA: 1000, toB: 1000},
		"NetFlow 9 from another port": {datagrams: [][]byte{netflow9(set(0, plain)), netflow9(toA)}, twoPorts: true, toA: 1000},
		"a service tag":               {datagrams: [][]byte{sflowWith(0, nil, behind(0x88a8, 1, 0x8100, 2, 0x0800))}, toA: 10_000},
		"an entropy label":            {datagrams: [][]byte{sflowWith(0, nil, behind(0x8847, 1, 0x40, 0, 0x7040, 0x4500, 0x0140))}, toA: 10_000},
		"an unknown next hop":         {datagrams: [][]byte{sflowWith(0, nil, words(1002, 12, 0, 0, 0), behind(0x0800))}, toA: 10_000},
		"a vendor's sample":           {datagrams: [][]byte{sflowWith(1, words(9<<12|1, 4, 7), behind(0x0800))}, toA: 10_000},
		"reserved addresses":          {datagrams: [][]byte{netflow5(addrs("100.64.0.1", "240.0.0.1", "0.1.2.3", "203.0.113.1")...)}, toA: 10_000},
	} {
		c := testCollector()
		for i, datagram := range test.datagrams {
			port := uint16(2055)
			if test.twoPorts {
				port += uint16(i % 2)
			}
			c.take(router, port, datagram)
		}
		got, want := map[netip.Prefix]float64{}, map[netip.Prefix]float64{netip.MustParsePrefix("203.0.113.0/24"): test.toA, netip.MustParsePrefix("198.51.100.0/24"): test.toB}
		for k, bytes := range c.traffic.drain()["ams"] {
			got[k.prefix()] = bytes
		}
		if maps.DeleteFunc(want, func(_ netip.Prefix, bytes float64) bool { return bytes == 0 }); !maps.Equal(got, want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestKnownAnAgentsOwnProbesCountAsTraffic(t *testing.T) {
	const target, synBytes = 203<<24 | 113<<8 | 1, 44
	c := testCollector()
	c.take(router, 2055, ipfix(set(2, shorts(256, 3, 12, 4, 1, 4, 7, 4)), set(256, words(target, synBytes, plan.FirstPort))))
	var err error
	if got := c.traffic.drain(); len(got) > 0 {
		err = errors.New("a probe keeps its target listed")
	}
	knownbug.Shows(t, "a probe keeps its target listed", err)
}
