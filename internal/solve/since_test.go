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

func beganAt(second float64) period {
	at := clock.FromSeconds(second)
	return period{at.Add(-4 * time.Second), at, at.Add(4 * time.Second)}
}

// unnamedSince100 returns a solver at second 125, and its one problem.
func unnamedSince100() (*Solver, *problem) {
	s := New(Defaults())
	s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(105)
	p := s.newProblem(loss, beganAt(100))
	p.Rate, p.Wide, s.Now = 0.1, true, clock.FromSeconds(125)
	p.life.Date(p.Began.At, false)
	return s, p
}

func lossyLinkSince(second float64) *trial {
	links := []verdict.Link{{Near: netip.MustParseAddr("192.0.2.1"), Far: netip.MustParseAddr("192.0.2.2")}}
	f := finding{Kind: inNetwork, Place: verdict.Place{Links: links}, Holds: []place{{Kind: arrival, Far: links[0].Far}}, Rate: 0.1, At: clock.FromSeconds(125)}
	began := beganAt(second)
	return &trial{Live: true, Began: began, Onset: began.At, Opened: began.To, Finding: f}
}

func TestANameDoesNotKeepTheDateOfOtherHarm(t *testing.T) {
	for name, c := range map[string]struct {
		onset, want    float64
		retry, unknown bool
	}{
		"the same onset":              {onset: 102, want: 102},
		"a later one":                 {onset: 108, want: 108, unknown: true},
		"a later one that is a guess": {onset: 108, want: 100, retry: true, unknown: true},
	} {
		s, p := unnamedSince100()
		found := lossyLinkSince(c.onset)
		if found.Problem, found.Retry = p.ID, c.retry; c.retry {
			found.Began.From = 0
		}
		s.joinFinding(found)
		if v := p.verdict(); found.Problem != p.ID || v.Since != clock.FromSeconds(c.want) || v.SinceUnknown != c.unknown {
			t.Errorf("%s: %s is dated %v, unknown %v", name, found.Problem, second(v.Since), v.SinceUnknown)
		}
	}
}

func TestASickAgentDoesNotDateWiderHarm(t *testing.T) {
	for later, want := range map[float64]bool{103: false, 112: true} {
		_, p := unnamedSince100()
		p.Harms = []*harm{{Place: place{Kind: agent}, Began: p.Began}, {Began: beganAt(later), Reach: seam.Reach{Sites: []string{"ams", "fra"}}}}
		if p.doubtAgentsDate(); p.verdict().SinceUnknown != want {
			t.Errorf("with wider harm from %v s, unknown is not %v", later, want)
		}
	}
}

func TestAFlapThatHadNoNameComesBackUnderItsID(t *testing.T) {
	s, p := unnamedSince100()
	found := lossyLinkSince(120)
	p.verdict().Candidates = []verdict.Place{{Routers: []netip.Addr{netip.MustParseAddr("192.0.2.9")}}, found.Finding.Place}
	p.life.Phase = incident.Cleared
	if s.ownerOf(found) != p {
		t.Error("it gets another")
	}
}

func TestALaterFaultWithNoCalmBeforeItTakesNoOtherID(t *testing.T) {
	for onset, joins := range map[float64]bool{104: true, 150: false} {
		s, p := unnamedSince100()
		found := lossyLinkSince(onset)
		found.Began.From = 0
		if s.joinFinding(found); (found.Problem == p.ID) != joins {
			t.Errorf("from %v s: joins is %v", onset, !joins)
		}
	}
}
