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
