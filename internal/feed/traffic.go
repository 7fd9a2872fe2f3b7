package feed

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/gaissmai/bart"

	"hopscope/internal/base/prefixes"
	"hopscope/internal/model/listfile"
)

const (
	// maxCounted pairs of a site and a prefix take about 150 MB. The heavy ones come first, since they have most of the samples.
	maxCounted = 4_000_000
	// maxRecordBytes is an hour at 10 Tbit/s. A record of more is damaged, and would outweigh all others for a day.
	maxRecordBytes = 4.5e15
	// An address with no route is counted in the longest prefix that the Internet carries.
	usualBits4, usualBits6 = 24, 48
)

type record struct {
	dst netip.Addr
	// bits is the length of the router's route to it, or 0.
	bits int
	// asn is the router's word on who owns it, and rate that on its sampling. Either may be 0.
	asn         uint32
	bytes, rate float64
}

// counts holds the bytes that each site has sent to each prefix.
type counts map[string]map[key]float64

// traffic sums records between updates.
type traffic struct {
	ownASNs []uint32
	ignored prefixes.Set
	metrics *metrics

	mu sync.Mutex
	// routes is nil until the networks are known. Records from before would make targets of the wrong length.
	routes prefixes.Table[uint32]
	counts counts
	pairs  int
}

func newTraffic(ownASNs []uint32, ignored []netip.Prefix, m *metrics) *traffic {
	t := &traffic{ownASNs: ownASNs, ignored: new(bart.Lite), metrics: m, counts: counts{}}
	for _, prefix := range ignored {
		t.ignored.Insert(prefix)
	}
	return t
}

func (t *traffic) route(networks []listfile.Network) {
	routes := new(bart.Table[uint32])
	for _, n := range networks {
		routes.Insert(n.Prefix, n.ASN)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.routes = routes
}

func (t *traffic) add(site string, records []record) (outcomes [len(outcomeNames)]int) {
	t.mu.Lock()
	for _, r := range records {
		outcomes[t.count(site, r)]++
	}
	t.mu.Unlock()
	for outcome, n := range outcomes {
		t.metrics.records[outcome].Add(float64(n))
	}
	return outcomes
}

// outcome is what became of a record.
type outcome int

const (
	counted outcome = iota
	early
	unusable
	ignored
	overflowed
)

var outcomeNames = [...]string{counted: "counted", early: "early", unusable: "unusable", ignored: "ignored", overflowed: "overflowed"}

func (t *traffic) count(site string, r record) outcome {
	switch {
	case t.routes == nil:
		return early
	case !r.dst.IsValid() || r.bytes == 0 || r.bytes > maxRecordBytes:
		return unusable
	}
	prefix, wanted := t.prefixOf(r)
	if !wanted {
		return ignored
	}
	sent := t.counts[site]
	if sent == nil {
		sent = map[key]float64{}
		t.counts[site] = sent
	}
	if t.pairs >= maxCounted && sent[prefix] == 0 {
		return overflowed
	}
	t.pairs -= len(sent)
	sent[prefix] += r.bytes
	t.pairs += len(sent)
	return counted
}

// prefixOf returns the target that a record counts for. Agents will probe it, so a private or reserved address must be a listed network's.
func (t *traffic) prefixOf(r record) (_ key, wanted bool) {
	if !r.dst.IsGlobalUnicast() || t.ignored.Contains(r.dst) || r.asn != 0 && slices.Contains(t.ownASNs, r.asn) {
		return 0, false
	}
	prefix, asn, routed := t.routes.LookupPrefixLPM(netip.PrefixFrom(r.dst, longestBits(r.dst)))
	switch {
	case routed && slices.Contains(t.ownASNs, asn), !routed && !isPublic(r.dst):
		return 0, false
	case routed:
		return keyOf(prefix)
	}
	if k, stated := keyOf(netip.PrefixFrom(r.dst, r.bits)); stated {
		return k, true
	}
	if r.dst.Is4() {
		return keyOf(netip.PrefixFrom(r.dst, usualBits4))
	}
	return keyOf(netip.PrefixFrom(r.dst, usualBits6))
}

// reserved are the rest of what no public network uses: this network, shared space, protocol assignments and the old class E.
var (
	reserved   = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("240.0.0.0/4")}
	globalIPv6 = netip.MustParsePrefix("2000::/3")
)

func isPublic(addr netip.Addr) bool {
	if addr.Is6() {
		return globalIPv6.Contains(addr)
	}
	return !addr.IsPrivate() && !slices.ContainsFunc(reserved, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// drain returns what has been counted since the last call.
func (t *traffic) drain() counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	drained := t.counts
	t.counts, t.pairs = counts{}, 0
	return drained
}
