package plan

import (
	"iter"
	"net/netip"
)

// likelyHosts are the offsets that most often answer. A negative one counts from the end of the prefix's first /24 or /112.
// So prefixes that start alike are searched alike, and the cluster can tell that they have settled on one address.
var likelyHosts = [...]int{1, -2, 2, 10, 100, 129, 3, 5}

// HostsPerRound is how many addresses of a prefix are tried before the search rests.
// After the likely hosts comes, in a prefix wider than a /24, its own last host.
func HostsPerRound(prefix netip.Prefix) int {
	if isWide(prefix) {
		return len(likelyHosts) + 1
	}
	return len(likelyHosts)
}

func isWide(prefix netip.Prefix) bool { return prefix.Addr().Is4() && prefix.Bits() < 24 }

// Candidate is the n'th address to try in a masked prefix: the likely ones, and then
// the rest of its first 65,536 in a scattered order.
func Candidate(prefix netip.Prefix, n int) netip.Addr {
	size := 1 << min(16, prefix.Addr().BitLen()-prefix.Bits())
	const oddStride = 40503
	offset := n * oddStride
	switch {
	case n < len(likelyHosts) && isWide(prefix):
		offset = likelyHosts[n] & 255
	case n < len(likelyHosts):
		offset = likelyHosts[n]
	case n < HostsPerRound(prefix):
		offset = -2
	}
	offset &= size - 1
	if prefix.Addr().Is4() && size > 2 {
		offset = max(1, min(offset, size-2)) // never the network or its broadcast
	}
	b := prefix.Addr().AsSlice()
	b[len(b)-2] |= byte(offset >> 8)
	b[len(b)-1] |= byte(offset)
	addr, _ := netip.AddrFromSlice(b)
	return addr
}

// Likely yields the likely hosts of a target that is searched. Where one's search has settled on such a host,
// so has that of each other with the same First which tries it.
func (t Target) Likely() iter.Seq[netip.Addr] {
	return func(yield func(netip.Addr) bool) {
		for n := range likelyHosts {
			if t.Addr.IsValid() || !t.Prefix.IsValid() || !yield(Candidate(t.Prefix.Masked(), n)) {
				return
			}
		}
	}
}

// Tries reports whether addr is one of the target's Likely hosts.
func (t Target) Tries(addr netip.Addr) bool {
	for host := range t.Likely() {
		if host == addr {
			return true
		}
	}
	return false
}
