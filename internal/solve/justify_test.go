package solve

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// pleaOn claims a stretch of the flow abcde, which suffers. Each of its links is a rival, and none is cleared.
func pleaOn(s stretch) plea {
	v, flows := viewOf(map[string]float64{"abcde": 20})
	w := flows["abcde"]
	w.crosses, w.count, w.suffers[0] = true, count{1000, 30}, 1
	v.panel, v.others, v.odds, v.p, v.least, v.heard = v.others, nil, newOdds(0.001), 0.03, 0.03, nil
	v.renewChart()
	v.draw()
	p := plea{view: v, c: &claim{along: bounds{w, s}, ends: []bounds{{w, s}}}}
	for ttl := 2; ttl <= 5; ttl++ {
		r := &rival{place: place{Kind: arrival, Far: w.path[ttl].addr}, weighed: true}
		r.join(w, ttl, true)
		r.parts[0].in, p.all = 1, append(p.all, r)
	}
	p.best = p.all[s.to-2]
	return p
}

func linksBy(names ...string) (links []verdict.Link) {
	for _, name := range names {
		links = append(links, verdict.Link{Near: hopAddr(rune(name[0])), Far: hopAddr(rune(name[1]))})
	}
	return links
}

func TestNoClaimIsSetOrKeptWhoseLastRouterAnswersWell(t *testing.T) {
	for _, u := range []use{toName, toNarrow, toWiden, toKeep} {
		for lost, want := range map[float64]bool{0: true, 30: false} {
			p := pleaOn(stretch{3, 4})
			p.heard, p.c.along.hops = []hearing{{ways: []way{{}}}}, []hopCount{{ttl: 4, late: count{1000, lost}}}
			if f := p.flaw(u); (f != nil && f.rule == ruleHopsAgree) != want {
				t.Errorf("for use %d with %v of 1000 replies lost, the flaw is %v", u, lost, f)
			}
		}
	}
}

func TestNoClaimIsKeptWhoseFirstRouterSuffers(t *testing.T) {
	for near, want := range map[float64]bool{3: false, 8: true} {
		p := pleaOn(stretch{3, 4})
		if p.c.near = near; (p.flaw(toKeep) != nil) != want {
			t.Errorf("with %v nats, the flaw is %v", near, p.flaw(toKeep))
		}
	}
}

func TestAClaimWaitsWhileItsFlowsComeToANamedLinksAddress(t *testing.T) {
	for cleared, want := range map[float64]bool{0: true, 10: false} {
		p := pleaOn(stretch{2, 3})
		p.noteFaulty(&trial{Finding: finding{Place: verdict.Place{Links: linksBy("xd")}}})
		p.all[2].cleared = cleared
		if f := p.flaw(toName); (f != nil && f.rule == ruleSeveral) != want {
			t.Errorf("with that link cleared by %v nats, the flaw is %v", cleared, f)
		}
	}
}

func TestLaterWindowsOfCountsMustClearMore(t *testing.T) {
	v, _ := viewOf(nil)
	v.Live, v.now = true, v.now.Add(30*time.Second)
	first := v.uneased()
	if v.now = v.now.Add(90 * time.Second); v.uneased() > 0.9*first {
		t.Errorf("probes that come back count %v in the fourth window, and %v in the first", v.uneased(), first)
	}
}

func TestARouterKeepsItsNameIfOnlyTheLinkIntoItComesBackInDoubt(t *testing.T) {
	for from, want := range map[int][]verdict.Link{2: linksBy("cd", "bc"), 1: nil} {
		p := pleaOn(stretch{from, 4})
		p.Finding.Place = verdict.Place{Scope: verdict.ScopeRouter, Routers: []netip.Addr{hopAddr('c')}, Links: linksBy("cd")}
		if kept := p.widen(p.c, p.all); kept != (want != nil) || kept && !slices.Equal(p.Finding.Links, want) {
			t.Errorf("from hop %d it is kept: %v, with %v", from, kept, p.Finding.Links)
		}
	}
}

func TestARoutersVerdictListsOnlyItsOwnLinks(t *testing.T) {
	s, router := New(Defaults()), []netip.Addr{hopAddr('c')}
	s.atlas = pleaOn(stretch{3, 4}).atlas
	p := s.newProblem(loss, period{})
	p.found = []*trial{{Finding: finding{Place: verdict.Place{Scope: verdict.ScopeRouter, Routers: router, Links: linksBy("cd")}}}}
	p.Routers, p.Links = router, linksBy("cd", "bc", "de")
	if got := s.describeFound(p).Place.Links; !slices.Equal(got, linksBy("cd", "bc")) {
		t.Errorf("it lists %v", got)
	}
}

func TestARoutersNameStandsUnderAnotherOfItsAddresses(t *testing.T) {
	p := pleaOn(stretch{3, 4})
	p.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{hopAddr('x'): {Kin: hopAddr('c')}}})
	p.Finding.Routers = []netip.Addr{hopAddr('x')}
	if p.best.place = (place{Kind: router, Near: hopAddr('c')}); !p.routerStands([]*rival{p.best}) {
		t.Error("it is taken back")
	}
}
