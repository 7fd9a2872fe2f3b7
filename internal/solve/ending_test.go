package solve

import (
	"net/netip"
	"slices"
	"testing"
)

func TestALargerHarmWithNoCalmPastDoesNotDisplaceNews(t *testing.T) {
	at := func(addr string) place { return place{Kind: target, Far: netip.MustParseAddr(addr)} }
	news, lossy := harm{Place: at("10.0.0.1"), Size: 0.01, News: true}, harm{Place: at("10.0.1.1"), Size: 0.1}
	in := &incident{Harms: []harm{news}}
	for range 3 {
		in.note([]*worry{{Rate: 0.3, Harm: lossy}})
	}
	for _, want := range []harm{news, lossy} {
		if !slices.ContainsFunc(in.Harms, func(h harm) bool { return h.Place == want.Place }) {
			t.Errorf("no vigil would test %v", want.Place)
		}
	}
}
