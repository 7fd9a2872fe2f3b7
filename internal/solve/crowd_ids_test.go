package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

func TestInACrowdAnIDDoesNotPassToAnotherFault(t *testing.T) {
	link := func(near, far rune, hidden int) verdict.Place {
		return verdict.Place{Links: []verdict.Link{{Near: hopAddr(near), Far: hopAddr(far), HiddenHops: hidden}}}
	}
	found := func(second float64, at verdict.Place) *trial {
		when := clock.FromSeconds(second)
		f := finding{Kind: inNetwork, Place: at, Holds: []place{{Kind: arrival, Far: at.Links[0].Far}}, Rate: 0.03, At: when}
		return &trial{Live: true, Began: period{when.Add(-time.Second), when, when}, Finding: f}
	}
	cleared := func(_ *Solver, p *problem) {
		p.take(found(100, link('a', 'd', 2)))
		p.life.Phase = incident.Cleared
	}
	// Each stretch has a link of the one before.
	walked := func(s *Solver, p *problem) {
		ab, bc := link('a', 'b', 0), link('b', 'c', 0)
		for _, at := range []verdict.Place{ab, {Links: append(ab.Links, bc.Links...)}} {
			s.Now = s.Now.Add(enclosureStands)
			s.takeEnclosure(p, &harm{Enclosure: &enclosure{Place: at, Proved: s.Now}})
		}
	}
	for name, c := range map[string]struct {
		setUp func(*Solver, *problem)
		at    verdict.Place
		joins bool
	}{
		"a cleared name's own link":       {cleared, link('a', 'd', 2), true},
		"another silence from its router": {cleared, link('a', 'x', 1), false},
		"the first stretch":               {walked, link('a', 'b', 0), true},
		"only a later stretch":            {walked, link('b', 'c', 0), false},
	} {
		s := New(Defaults())
		s.atlas, s.crowded = newAtlas(&seam.Globals{}), true
		p := s.newProblem(loss, found(100, c.at).Began)
		p.Rate = 0.03
		c.setUp(s, p)
		joins := s.ownerOf(found(200, c.at)) == p
		if joins != c.joins {
			t.Errorf("%s: joins is %v", name, joins)
		}
	}
}
