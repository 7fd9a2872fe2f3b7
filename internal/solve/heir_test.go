package solve

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

func TestAVerdictIsMergedOnlyIntoOneThatCoversIt(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }
	at := func(second float64) period {
		when := clock.FromSeconds(second)
		return period{when.Add(-4 * time.Second), when, when.Add(4 * time.Second)}
	}
	named, other := verdict.Link{Near: addr(1), Far: addr(2)}, verdict.Link{Near: addr(3), Far: addr(4)}
	held := verdict.Link{Near: addr(1), Far: addr(5)}
	for name, c := range map[string]struct {
		crosses, suspects verdict.Link
		began             float64
		toldApart, merged bool
	}{
		"an echo all along":                {other, other, 100, false, true},
		"harm that was told apart":         {other, other, 100, true, false},
		"harm on the same wire":            {other, named, 100, true, true},
		"harm across the fault":            {named, other, 100, true, true},
		"harm on a link that is not named": {held, held, 100, true, false},
		"harm across it, from long before": {named, other, 40, true, false},
	} {
		s := New(Defaults())
		s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(160)
		s.Trials = []*trial{{ID: 1, Live: true, Sight: suffering, Began: at(100), Finding: finding{
			Kind: inNetwork, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{named}}, Holds: []place{s.placeOf(named), s.placeOf(held)}, Rate: 0.03, At: at(105).At,
		}}}
		s.indexFindings()
		s.identify()

		flow := &seam.Flow{Live: true, Reached: true, Hops: []seam.Hop{{Addr: c.crosses.Near}, {Addr: c.crosses.Far}}}
		h := &harm{
			Place: s.placeOf(c.suspects), Candidates: []verdict.Place{{Links: []verdict.Link{c.suspects}}}, Sufferers: []*seam.Flow{flow},
			WayBack: true, News: true, Rate: 0.03, Began: at(c.began), Seen: s.Now,
		}
		p := s.newProblem(loss, h.Began)
		if p.Rate, p.Wide, p.News, p.Harms = h.Rate, true, true, []*harm{h}; c.toldApart {
			p.Distinct = at(110).At
		}
		p.life.Watch(&incident.Panel{ID: h.group(), Rate: h.Rate, Share: 1, Flows: []incident.Candidate{{Flow: flow, To: 2, Suffered: true}}}, s.Now)
		if s.reconsider(p); (p.verdict().MergedInto != "") != c.merged {
			t.Errorf("%s: merged is %v", name, !c.merged)
		}
	}
}

func TestARefutedNameIsNotMergedIntoAFaultThatItsFlowsAvoid(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }
	began := period{clock.FromSeconds(96), clock.FromSeconds(100), clock.FromSeconds(104)}
	named := verdict.Link{Near: addr(1), Far: addr(2)}
	flow := &seam.Flow{Agent: "agent", Live: true, Reached: true, Hops: []seam.Hop{{Addr: addr(1)}, {Addr: addr(2)}, {Addr: addr(3)}, {Addr: addr(4)}}}
	for name, c := range map[string]struct {
		found          verdict.Link
		twoWay, merged bool
	}{
		"elsewhere":                       {verdict.Link{Near: addr(8), Far: addr(9)}, false, false},
		"elsewhere, with no known way":    {verdict.Link{Near: addr(8), Far: addr(9)}, true, true},
		"further along its flows":         {verdict.Link{Near: addr(3), Far: addr(4)}, false, true},
		"another link of the same router": {verdict.Link{Near: addr(1), Far: addr(9)}, false, true},
	} {
		s := New(Defaults())
		s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(115)
		tr := &trial{ID: 1, Live: true, Sight: suffering, Began: began}
		p := s.newProblem(loss, began)
		s.Trials = []*trial{tr}
		tr.Finding = finding{Kind: inNetwork, Place: verdict.Place{Links: []verdict.Link{named}}, Holds: []place{s.placeOf(named)}, Rate: 0.03}
		p.take(tr)
		p.TwoWay, p.InNetwork, p.verdict().ReasonCode = c.twoWay, false, refuted
		p.life.Watch(&incident.Panel{Placed: true, Rate: 0.03, Share: 1, Flows: []incident.Candidate{{Flow: flow, From: 1, To: 2, Suffered: true}}}, s.Now)

		tr.Finding.Links, tr.Finding.Holds = []verdict.Link{c.found}, []place{s.placeOf(c.found)}
		if s.leave(p, s.newProblem(loss, began), tr); (p.verdict().MergedInto != "") != c.merged {
			t.Errorf("%s: merged is %v", name, !c.merged)
		}
	}
}

func TestARouterTakesInNoOtherRoutersLinkToASharedAddress(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }
	began := period{clock.FromSeconds(96), clock.FromSeconds(100), clock.FromSeconds(104)}
	far := addr(9)
	for answers, want := range map[seam.Answering]int{seam.Unknown: 1, seam.ByLinkIn: 1, seam.ByOneAddress: 2, seam.ByLinkOut: 2} {
		s := New(Defaults())
		s.atlas = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{far: {ID: far, Kin: far, Answers: answers}}})
		s.Now = clock.FromSeconds(115)
		links := []verdict.Link{{Near: addr(2), Far: addr(3)}, {Near: addr(3), Far: far}}
		for i, f := range []finding{
			{Place: verdict.Place{Scope: verdict.ScopeRouter, Routers: []netip.Addr{addr(1)}, Links: []verdict.Link{{Near: addr(1), Far: far}}}, Holds: []place{{Kind: router, Near: addr(1)}}},
			{Place: verdict.Place{Scope: verdict.ScopeSegment, Links: links}, Holds: []place{s.placeOf(links[0])}},
		} {
			f.Kind, f.Rate, f.At = inNetwork, 0.03, s.Now
			s.Trials = append(s.Trials, &trial{ID: seam.TrialID(i + 1), Live: true, Sight: suffering, Began: began, Finding: f})
		}
		s.indexFindings()
		if s.identify(); len(s.Problems) != want {
			t.Errorf("where the address answers in way %d, there are %d verdicts", answers, len(s.Problems))
		}
	}
}
