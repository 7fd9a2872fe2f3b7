package solve

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

var (
	linkBefore   = verdict.Link{Near: hopAddr('a'), Far: hopAddr('k')}
	linkRepaired = verdict.Link{Near: hopAddr('k'), Far: hopAddr('u')}
)

func trialOn(s *Solver, links ...verdict.Link) *trial {
	f := finding{Kind: inNetwork, Place: verdict.Place{Scope: scopeOf(links), Links: links}, Holds: []place{{Kind: arrival, Far: links[0].Far}}, Rate: 0.03, At: s.Now}
	return &trial{Live: true, Began: period{s.Now.Add(-time.Second), s.Now, s.Now}, Finding: f}
}

// afterRepair returns a solver a minute after it named linkRepaired, whose verdict has cleared.
func afterRepair() (*Solver, *problem) {
	s := New(Defaults())
	s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(100)
	t := trialOn(s, linkRepaired)
	p := s.newProblem(loss, t.Began)
	p.take(t)
	p.verdict().State, p.verdict().Place, p.life.Phase = verdict.Cleared, t.Finding.Place, incident.Cleared
	s.Now = s.Now.Add(time.Minute)
	return s, p
}

func TestARelapseKeepsItsProviderOnlyIfItsPlaceIsTheLikeliestSuspect(t *testing.T) {
	for _, suspects := range [][]verdict.Link{{linkRepaired, linkBefore}, {linkBefore, linkRepaired}} {
		s, p := afterRepair()
		s.relapse(p, period{At: s.Now})
		p.Harms = []*harm{{Rate: 0.03, Seen: s.Now, Candidates: []verdict.Place{{Links: suspects[:1]}, {Links: suspects[1:]}}}}
		p.life.Describe(s.describe(p), s.Now)
		if v := p.verdict(); v.KeepsPlace() != (suspects[0] == linkRepaired) {
			t.Errorf("with the suspects %v it is %s", suspects, v.ReasonCode)
		}
	}
}

func TestHarmThatGoesOnIsNotMergedIntoAClearedVerdict(t *testing.T) {
	for _, phase := range []incident.Phase{incident.Hurt, incident.Cleared} {
		s, cause := afterRepair()
		cause.life.Phase = phase
		echo := s.newProblem(loss, cause.Began)
		echo.life.Watch(&incident.Panel{ID: 1, Rate: 0.03, Share: 1, Flows: []incident.Candidate{{Flow: new(seam.Flow), Suffered: true}}}, s.Now)
		s.release(echo, 1, cause)
		if echo.open() == cause.open() {
			t.Errorf("beside a cause whose verdict is open: %v, it has the reason %q", cause.open(), echo.verdict().ReasonCode)
		}
	}
}

func TestASegmentReopensAClearedLinkUnlessProbesSpeakAgainstThatLink(t *testing.T) {
	for _, unlikely := range [][]verdict.Link{nil, {linkBefore}, {linkRepaired}} {
		s, p := afterRepair()
		wide := trialOn(s, linkBefore, linkRepaired)
		wide.unlikely = unlikelyLinks{s.Now, unlikely}
		reopens := s.ownerOf(wide) == p
		if reopens == slices.Contains(unlikely, linkRepaired) {
			t.Errorf("with %v unlikely, reopens is %v", unlikely, reopens)
		}
	}
}
