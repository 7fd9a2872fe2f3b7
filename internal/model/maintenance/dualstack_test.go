package maintenance

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAWindowHoldsALinkThatIsListedInBothVersionsOfIP(t *testing.T) {
	six := func(n byte) netip.Addr { return netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 15: n}) }
	plain := Window{ID: "m", From: 10, Until: 20, Link: []netip.Addr{at(4), at(5)}}
	mapped, other, ended := plain, plain, plain
	mapped.Mapped.Aliases = map[netip.Addr][]netip.Addr{at(4): {six(101), six(4)}, at(5): {six(5), six(9)}}
	other.Link = []netip.Addr{six(4), six(5)}
	ended.Link, ended.Until = other.Link, 12
	for name, c := range map[string]struct {
		windows []Window
		fars    []byte
		held    bool
	}{
		"a window for each":             {[]Window{plain, other}, []byte{5}, true},
		"one window, and aliases":       {[]Window{mapped}, []byte{5}, true},
		"the other window has ended":    {[]Window{plain, ended}, []byte{5}, false},
		"a parallel link is listed too": {[]Window{mapped}, []byte{5, 9}, false},
		"a link to another router":      {[]Window{mapped}, []byte{13}, false},
	} {
		v := named(nil, 101, 5)
		for _, far := range c.fars {
			v.Links = append(v.Links, verdict.Link{Near: six(101), Far: six(far)})
		}
		if held := Covering(c.windows, &v, "") != ""; held != c.held {
			t.Errorf("%s: held is %v", name, held)
		}
	}
}
