package listfile

import (
	"fmt"
	"net/netip"
	"strings"
)

func notAddress(text string) error {
	return fmt.Errorf("%.80q is not an address or a prefix; write it like 192.0.2.1 or 192.0.2.0/24, in the first column", text)
}

func parseAddr(text string) (netip.Addr, error) {
	addr, err := netip.ParseAddr(text)
	if err != nil || addr.Zone() != "" {
		return netip.Addr{}, notAddress(text)
	}
	return addr.Unmap(), nil
}

// parsePrefix keeps any host bits. An address is a prefix of full length.
func parsePrefix(text string) (netip.Prefix, error) {
	if !strings.Contains(text, "/") {
		addr, err := parseAddr(text)
		return netip.PrefixFrom(addr, addr.BitLen()), err
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return prefix, notAddress(text)
	}
	return unmapped(prefix, text)
}

// unmapped reads an IPv4 prefix that is written as IPv6. Databases keep such an address beside either version's length.
func unmapped(prefix netip.Prefix, text string) (netip.Prefix, error) {
	const mappedBits, ipv4Bits = 96, 32
	addr, bits := prefix.Addr(), prefix.Bits()
	endsInIPv4 := addr.Is6() && strings.Contains(text, ".")
	switch {
	case addr.Is4In6() && bits >= mappedBits:
		return netip.PrefixFrom(addr.Unmap(), bits-mappedBits), nil
	case addr.Is4In6() && bits > 0 && bits <= ipv4Bits:
		return netip.PrefixFrom(addr.Unmap(), bits), nil
	case bits > 0 && (addr.Is4In6() || endsInIPv4 && (bits <= ipv4Bits || strings.HasPrefix(text, "::"))):
		return netip.Prefix{}, fmt.Errorf("%.80q mixes IPv4 and IPv6; write an IPv4 prefix like 192.0.2.0/24", text)
	}
	return prefix, nil
}
