package solve

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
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
func TestKnownARoutersVerdictListsLinksThatAreNotItsOwn(t *testing.T) {
	s, router := New(Defaults()), []netip.Addr{hopAddr('c')}
	s.atlas = newAtlas(&seam.Globals{})
	p := s.newProblem(loss, period{})
	p.found = []*trial{{Finding: finding{Place: verdict.Place{Scope: verdict.ScopeRouter, Routers: router, Links: linksBy("cd")}}}}
	p.Routers, p.Links = router, linksBy("cd", "bc", "de")
	var wrong error
	if got := s.describeFound(p).Place.Links; !slices.Equal(got, linksBy("cd", "bc")) {
		wrong = fmt.Errorf("it lists %d links: %v", len(got), got)
	}
	knownbug.Shows(t, `it lists 3 links`, wrong)
}
