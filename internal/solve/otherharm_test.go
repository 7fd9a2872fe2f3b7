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

func hopAt(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }

func flowOver(hops ...byte) *seam.Flow {
	f := &seam.Flow{Reached: true}
	for _, n := range hops {
		f.Hops = append(f.Hops, seam.Hop{Addr: hopAt(n), Fresh: true})
	}
	return f
}

func TestAStretchJoinsANameInItOnlyIfItsFlowsCrossThat(t *testing.T) {
	before, named := verdict.Link{Near: hopAt(1), Far: hopAt(2)}, verdict.Link{Near: hopAt(2), Far: hopAt(3)}
	for next, joins := range map[byte]bool{3: true, 4: false} {
		s := New(Defaults())
		s.atlas = newAtlas(&seam.Globals{})
		p := s.newProblem(loss, period{})
		p.take(&trial{Finding: finding{Kind: inNetwork, Place: verdict.Place{Links: []verdict.Link{named}}, Holds: []place{s.placeOf(named)}}})
		h := &harm{
			Sufferers: []*seam.Flow{flowOver(1, 2, 3), flowOver(1, 2, next), flowOver(1, 2, next)},
			Enclosure: &enclosure{Place: verdict.Place{Links: []verdict.Link{before, named}}, Holds: []place{s.placeOf(before)}},
		}
		if got := s.homeByPlace(h, nil) == p; got != joins {
			t.Errorf("with most flows going on to %v, joins is %v", hopAt(next), got)
		}
	}
}

func TestOnlyItsOwnPrefixesRenewAReturnPath(t *testing.T) {
	own, other := netip.MustParsePrefix("10.0.1.0/24"), netip.MustParsePrefix("10.0.2.0/24")
	for hurt, stands := range map[netip.Prefix]bool{own: true, other: false} {
		s := New(Defaults())
		s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(100)
		p := s.newProblem(loss, period{})
		v := p.verdict()
		v.State, v.Place, p.Renewed = verdict.Named, verdict.Place{Scope: verdict.ScopeReturnPath, Prefixes: []netip.Prefix{own}}, s.Now
		s.Now = s.Now.Add(time.Minute)
		p.Harms = []*harm{{WayBack: true, Rate: 0.03, Seen: s.Now, Reach: seam.Reach{Prefixes: []netip.Prefix{hurt}}}}
		if got := s.describeHarms(p).Reason == ""; got != stands {
			t.Errorf("a minute later %v suffers, and the name stands: %v", hurt, got)
		}
	}
}

func TestAVerdictWhoseHarmPassesToAnotherIsMergedAndNotCleared(t *testing.T) {
	const hurt, calm = 0, 1 // These are how a group of witnesses reads.
	for _, restCalm := range []bool{false, true} {
		s := New(Defaults())
		p, heir := s.newProblem(loss, period{}), s.newProblem(loss, period{})
		for id := range byte(2) {
			f := flowOver(1, 2+id)
			f.Agent, f.Tuple.SrcPort = "a", uint16(id)
			p.life.Watch(&incident.Panel{ID: uint32(id), Rate: 0.1, Share: 1, Flows: []incident.Candidate{{Flow: f, To: 2, Suffered: true}}}, s.Now)
		}
		p.life.Groups[0].Sight = hurt
		if restCalm {
			p.life.Groups[1].Sight = calm
		}
		s.release(p, 0, heir)
		if merged := p.verdict().MergedInto == heir.ID; merged != restCalm {
			t.Errorf("with its other witnesses calm %v, merged is %v", restCalm, merged)
		}
	}
}
