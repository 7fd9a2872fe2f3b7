package alias

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
)

// View is what some sites have seen. Any number of views can be resolved together.
type View struct {
	// Sites names the members of a SiteSet, in order.
	Sites []string
	Addrs []Address
	Steps []Step
	Tests []evidence.AliasTest
	// Gateways are left out of Addrs, since each may be another router at another site.
	Gateways []Gateway
}

// Gateway is a private address that is a site's first hop.
type Gateway struct {
	Addr netip.Addr
	Site string
}

// Address is one that a router has answered from.
type Address struct {
	Addr netip.Addr
	// Hosts are some of the destinations that come right after it, and the agents whose only gateway it is.
	Hosts []netip.Addr
	Back  Distances
	// Beyond samples the destinations of the flows that met it.
	Beyond Sample
}

// Sample holds the highest marks of some hosts, falling, and then zeros. Samples of like sets overlap.
type Sample [4]uint32

// Mark stands for a host in a Sample.
func Mark(host netip.Addr) uint32 { return uint32(rank(host)>>32) | 1 }

// Add offers a mark to the sample.
func (s *Sample) Add(mark uint32) {
	for i := 0; i < len(s) && mark > s[len(s)-1] && mark != s[i]; i++ {
		if mark > s[i] {
			s[i], mark = mark, s[i]
		}
	}
}

// Merge offers it all those of another.
func (s *Sample) Merge(other Sample) {
	for _, mark := range other {
		s.Add(mark)
	}
}

func (s *Sample) overlaps(other *Sample) bool {
	return slices.ContainsFunc(s[:], func(mark uint32) bool { return mark != 0 && slices.Contains(other[:], mark) })
}

// Distances holds the sites that replies reached after n hops, at n modulo its length.
type Distances [3]SiteSet

// Add records that a reply reached a site after so many hops.
func (d *Distances) Add(site int, hops uint8) { d[int(hops)%len(d)].Add(site) }

// sampledHosts is how many hosts SampleHost keeps.
const sampledHosts = 4

// SampleHost keeps a few of the hosts that it is given. Every view prefers the
// same ones, so views that saw one router by different addresses are likely to have one in common.
func (a *Address) SampleHost(host netip.Addr) {
	if len(a.Hosts) == sampledHosts && rank(host) >= rank(a.Hosts[sampledHosts-1]) {
		return
	}
	at, found := slices.BinarySearchFunc(a.Hosts, rank(host), func(h netip.Addr, r uint64) int { return cmp.Compare(rank(h), r) })
	if !found {
		a.Hosts = slices.Insert(a.Hosts[:min(len(a.Hosts), sampledHosts-1)], at, host)
	}
}

func rank(host netip.Addr) uint64 {
	const odd = 0x9e3779b97f4a7c15
	b := host.As16()
	return (binary.BigEndian.Uint64(b[:8])*odd + binary.BigEndian.Uint64(b[8:])) * odd
}

// Step is a pair of addresses that flows met at successive TTLs.
type Step struct {
	// Near and Far index the view's Addrs.
	Near, Far uint32
	Flows     uint32
	Sites     SiteSet
}

const maxSites = 256

// SiteSet is a set of sites by number. Past maxSites they share places, and then tell less apart.
type SiteSet [maxSites / 64]uint64

// Add puts a site in the set.
func (s *SiteSet) Add(site int) { s[site/64%len(s)] |= 1 << (site % 64) }

func (s SiteSet) or(t SiteSet) SiteSet {
	return SiteSet{s[0] | t[0], s[1] | t[1], s[2] | t[2], s[3] | t[3]}
}

func (s SiteSet) and(t SiteSet) SiteSet {
	return SiteSet{s[0] & t[0], s[1] & t[1], s[2] & t[2], s[3] & t[3]}
}

func (s SiteSet) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s SiteSet) all(yield func(int) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(64*i + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}
