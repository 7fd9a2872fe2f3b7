package listfile

import (
	"net/netip"
	"strconv"
	"strings"
)

// AppendNetwork writes a line that Networks reads back. It is the quickest kind to read, if the name is plain.
func AppendNetwork(text []byte, n Network) []byte {
	text = strconv.AppendUint(append(n.Prefix.AppendTo(text), " AS"...), uint64(n.ASN), 10)
	switch {
	case n.Name == "":
	case isPlainName(n.Name):
		text = append(append(text, ' '), n.Name...)
	default:
		text = append(text, ` "`+strings.ReplaceAll(n.Name, `"`, `""`)+`"`...)
	}
	return append(text, '\n')
}

// takePlain does all that take would, if the line is plain and its prefix is new.
func (h *headerless) takePlain(text string, networks *[]Network, seen map[netip.Prefix]int, paths *pathFinder) bool {
	n, plain := plainNetwork(text)
	_, known := seen[n.Prefix]
	if !plain || known || paths.header || len(*networks) >= maxRows {
		return false
	}
	seen[n.Prefix] = len(*networks)
	*networks = append(*networks, n)
	h.unsized = true
	if n.Name != "" {
		paths.longer++
	}
	return true
}

// plainNetwork reads such a line in a third of the time, since none of the doubts about other lines can arise.
// Every node reads a table of a million lines at each change of it.
func plainNetwork(text string) (_ Network, plain bool) {
	cell, rest, _ := strings.Cut(text, " AS")
	number, name, named := strings.Cut(rest, " ")
	asn, err := strconv.ParseUint(number, 10, 32)
	if err != nil || named && !isPlainName(name) {
		return Network{}, false
	}
	prefix, err := netip.ParsePrefix(cell)
	plain = err == nil && prefix.Bits() > defaultRouteBits && !prefix.Addr().Is4In6() && !strings.HasPrefix(cell, "255.")
	return Network{Prefix: prefix.Masked(), ASN: uint32(asn), Name: strings.Clone(name)}, plain
}

// isPlainName holds for words that cannot be taken for AS numbers, cells, quotes or a comment.
func isPlainName(name string) bool {
	isLetter := func(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
	if name == "" || !isLetter(name[0]) || name[len(name)-1] == ' ' || strings.Contains(name, "  ") {
		return false
	}
	if after := strings.TrimLeft(name, "ASNasn"); name[0]|0x20 == 'a' && after != "" && '0' <= after[0] && after[0] <= '9' {
		return false
	}
	for _, c := range []byte(name) {
		if !isLetter(c) && strings.IndexByte("0123456789 .,-&_()", c) < 0 {
			return false
		}
	}
	return true
}
