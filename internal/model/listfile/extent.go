package listfile

import (
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"go4.org/netipx"
)

// maskBits returns the length of a netmask such as 255.255.0.0 or 0xffff0000, or of a wildcard mask such as 0.0.255.255.
func maskBits(text string) (int, bool) {
	if !strings.HasPrefix(text, "255.") && !strings.HasPrefix(text, "0") && !strings.HasPrefix(text, "ffff:") {
		return 0, false
	}
	addr, _ := netip.ParseAddr(text)
	mask := addr.AsSlice()
	if n, err := strconv.ParseUint(text, 0, 32); err == nil && strings.HasPrefix(text, "0xff") {
		mask = big.NewInt(int64(n)).Bytes()
	} else if text[0] == '0' {
		for i := range mask {
			mask[i] = ^mask[i]
		}
	}
	ones, _ := net.IPMask(mask).Size()
	return ones, ones > 0
}

// isMask reports whether the text can only be a mask. The default route's address is none.
func isMask(text string) bool {
	_, masked := maskBits(text)
	return masked && text != "0.0.0.0"
}

// extent returns what an address stands for if a later word is its mask, its length, its size or
// the end of its range. The range is not valid if the word can be none of these.
func extent(addr netip.Addr, word string) netipx.IPRange {
	word = strings.TrimPrefix(word, "/")
	// A spreadsheet may give a length decimals.
	if length, decimals, cut := strings.Cut(word, "."); cut && decimals != "" && strings.Trim(decimals, "0") == "" && whole.MatchString(length) {
		word = length
	}
	bits, sized := maskBits(word)
	n, err := strconv.Atoi(word)
	if err == nil && n <= addr.BitLen() {
		bits, sized = n, true
	}
	if sized {
		return netipx.RangeOfPrefix(netip.PrefixFrom(addr, bits).Masked())
	}
	if err == nil && n%256 == 0 && addr.Is4() && addr.As4()[3] == 0 {
		first := new(big.Int).SetBytes(addr.AsSlice())
		return netipx.IPRangeFrom(addr, addrOf(first.Add(first, big.NewInt(int64(n-1))), 4))
	}
	// Hosts that are far apart are more likely two entries.
	last, _ := parseAddr(word)
	span := netipx.IPRangeFrom(addr, last)
	if addr.Less(last) && (netip.PrefixFrom(addr, addr.BitLen()/4).Contains(last) || isBlock(span, addr)) {
		return span
	}
	return netipx.IPRange{}
}

// isBlock reports whether a range starts at the address, and has the edges of a network.
func isBlock(span netipx.IPRange, addr netip.Addr) bool {
	const least = 8
	return span.IsValid() && span.From() == addr && addr.As16()[15]%least == 0 && span.To().As16()[15]%least == least-1
}

// spell writes a range as prefixes.
func spell(span netipx.IPRange) string {
	const most = 4
	if prefixes := span.Prefixes(); len(prefixes) <= most {
		return strings.Trim(fmt.Sprint(prefixes), "[]")
	}
	return fmt.Sprint("the prefixes from ", span.From(), " to ", span.To())
}

// addrOf is not valid if the number does not fit an address of so many bytes.
func addrOf(n *big.Int, size int) netip.Addr {
	if n.BitLen() > 8*size {
		return netip.Addr{}
	}
	addr, _ := netip.AddrFromSlice(n.FillBytes(make([]byte, size)))
	return addr
}

// integerRange writes out the ends of a range that are given as whole numbers. It leaves any other as it is.
func integerRange(first, last string) (string, string) {
	const longest = 39
	from, ok := new(big.Int).SetString(first[:min(len(first), longest+1)], 10)
	to, ok2 := new(big.Int).SetString(last[:min(len(last), longest+1)], 10)
	// Smaller numbers are no address in use, and so belong to some other column.
	if !ok || !ok2 || to.BitLen() <= 16 || from.Sign() > 0 && from.BitLen() <= 24 {
		return first, last
	}
	size := 4
	if to.BitLen() > 32 {
		size = 16
	}
	ends := []netip.Addr{addrOf(from, size), addrOf(to, size)}
	if slices.Contains(ends, netip.Addr{}) {
		return first, last
	}
	return ends[0].String(), ends[1].String()
}
