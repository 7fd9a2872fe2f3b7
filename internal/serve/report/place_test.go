package report

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/verdict"
)

// Each letter is an address. A capital is another address of the same router, which only "K" is known to be.
func TestOnlyWhatIsNamedIsMarked(t *testing.T) {
	addr := func(letter rune) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, 0, byte(letter)}) }
	router := func(a netip.Addr) netip.Addr {
		if a == addr('K') {
			return addr('k')
		}
		return a
	}
	for _, c := range []struct {
		links, path string
		crosses     bool
		want        string
	}{
		{"ab", "xaby", true, "ab"},
		{"ab", "xAby", true, "Ab"},
		{"ab", "xzby", false, ""},
		{"kb", "xKby", false, "Kb"},
		{"ab ba", "xaby", true, "ab"},
		{"ab ba", "xAby", true, "Ab"},
		{"ab ba", "xbay", true, "ba"},
		{"ab ba", "xa", true, ""},
		{"ab bc", "xbcy", true, "bc"},
	} {
		place, flow := verdict.Place{}, verdict.FlowEvidence{Crosses: c.crosses}
		for link := range strings.FieldsSeq(c.links) {
			place.Links = append(place.Links, verdict.Link{Near: addr(rune(link[0])), Far: addr(rune(link[1]))})
		}
		for _, letter := range c.path {
			flow.Path = append(flow.Path, addr(letter))
		}
		var got string
		for i, named := range NamedHops(place, flow, router) {
			if named {
				got += c.path[i : i+1]
			}
		}
		if got != c.want {
			t.Errorf("%+v: marked %q", c, got)
		}
	}
}
