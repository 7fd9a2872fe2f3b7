package solve

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func linksBy(names ...string) (links []verdict.Link) {
	for _, name := range names {
		links = append(links, verdict.Link{Near: hopAddr(rune(name[0])), Far: hopAddr(rune(name[1]))})
	}
	return links
}

// One trial names the router c, and another a segment through it.
func TestARoutersVerdictListsOnlyItsOwnLinks(t *testing.T) {
	s, router := New(Defaults()), []netip.Addr{hopAddr('c')}
	s.atlas = newAtlas(&seam.Globals{})
	p := s.newProblem(loss, period{})
	p.found = []*trial{{Finding: finding{Place: verdict.Place{Scope: verdict.ScopeRouter, Routers: router, Links: linksBy("cd")}}}}
	p.Routers, p.Links = router, linksBy("cd", "bc", "de")
	if got := s.describeFound(p).Place.Links; !slices.Equal(got, linksBy("cd", "bc")) {
		t.Errorf("it lists %d links: %v", len(got), got)
	}
}

func TestARoutersNameStandsUnderAnotherOfItsAddresses(t *testing.T) {
	v, _ := viewOf(nil)
	v.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{hopAddr('x'): {Kin: hopAddr('c')}}})
	v.Finding.Routers = []netip.Addr{hopAddr('x')}
	for near, want := range map[rune]bool{'c': true, 'd': false} {
		if got := v.routerStands([]*rival{{place: place{Kind: router, Near: hopAddr(near)}}}); got != want {
			t.Errorf("with the router %c likeliest, it stands: %v", near, got)
		}
	}
}
