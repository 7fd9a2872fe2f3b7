package seam

import (
	"hash/fnv"
	"net/netip"
	"strconv"
)

// A private address that is the gateway of several sites is another router at each. On the seam it then carries its site, as a zone.
// Globals.Routers lists each such address, and no verdict that leaves the hub holds one.

// A Locale stands for a site in such an address. 0 is none.
type Locale uint64

// LocaleOf returns a site's.
func LocaleOf(site string) Locale {
	h := fnv.New64a()
	h.Write([]byte(site))
	return Locale(h.Sum64() | 1<<63)
}

// Own returns an address as the site's own.
func (l Locale) Own(addr netip.Addr) netip.Addr {
	if l == 0 {
		return addr
	}
	return netip.AddrFrom16(addr.As16()).WithZone(strconv.FormatUint(uint64(l), 16))
}

// Plain undoes Own.
func Plain(addr netip.Addr) netip.Addr { return addr.WithZone("").Unmap() }
