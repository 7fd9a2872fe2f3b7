// Package names puts an operator's names for routers and interfaces beside their addresses.
// They are added to text as it is shown, so they change no verdict, and a new list also names past incidents.
package names

import (
	"net/netip"
	"regexp"
	"strings"
)

// Name is an address's router, and its interface if that is listed.
type Name struct {
	Router    string `json:"router"`
	Interface string `json:"interface,omitempty"`
}

func (n Name) String() string { return strings.TrimSpace(n.Router + " " + n.Interface) }

// Table holds the names of some addresses. It may be nil.
type Table map[netip.Addr]Name

// A word runs on over whatever would make an address part of something else: a port, a length or a host's name.
var word = regexp.MustCompile(`\[?[\w:](?:[\w.:/-]*\w)?(?:::)?(?:/\d+)?`)

// Annotate follows each listed address in a text with its name in brackets.
func (t Table) Annotate(text string) string {
	if len(t) == 0 {
		return text
	}
	return word.ReplaceAllStringFunc(text, func(found string) string {
		addr, _ := netip.ParseAddr(found)
		if name, listed := t[addr]; listed {
			return found + " (" + name.String() + ")"
		}
		return found
	})
}

// In returns the part of the table that a text needs.
func (t Table) In(text []byte) Table {
	part := Table{}
	for _, found := range word.FindAll(text, -1) {
		addr, _ := netip.ParseAddr(string(found))
		if name, listed := t[addr]; listed {
			part[addr] = name
		}
	}
	return part
}
