package solve

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestAFindingJoinsOnlyItsOwnFault(t *testing.T) {
	link := func(near, far byte) []verdict.Link {
		return []verdict.Link{{Near: netip.AddrFrom4([4]byte{100, 64, near, 1}), Far: netip.AddrFrom4([4]byte{100, 64, far, 1})}}
	}
	at := func(second float64) period {
		when := clock.FromSeconds(second)
		return period{when.Add(-4 * time.Second), when, when.Add(4 * time.Second)}
	}
	found := func(second float64, only evidence.Kind, links []verdict.Link) *trial {
		f := finding{Kind: inNetwork, Place: verdict.Place{Links: links}, Holds: []place{{Kind: arrival, Far: links[0].Far}}, Rate: 0.1, At: at(second).To}
		return &trial{Live: true, Began: at(second), Kinds: narrowing{only, true}, Finding: f}
	}
	named := func(only evidence.Kind) func(*problem, *trial) {
		return func(p *problem, _ *trial) { p.take(found(100, only, link(1, 2))); p.verdict().Only = only }
	}
	silent := func(near, far byte) []verdict.Link { l := link(near, far); l[0].HiddenHops = 1; return l }
	flapsInSilence := func(p *problem, _ *trial) {
		p.take(found(100, evidence.AnyKind, silent(1, 2)))
		p.Worsened = at(200).At
	}
	suspects := func(p *problem, _ *trial) { p.verdict().Candidates = []verdict.Place{{Links: link(1, 2)}} }
	harmAt := func(links []verdict.Link, outward bool) func(*problem, *trial) {
		return func(p *problem, _ *trial) {
			p.Wide, p.Harms = true, []*harm{{Trial: 9, Outward: outward, Rate: 0.1, Began: at(100), Candidates: []verdict.Place{{Links: links}}}}
		}
	}
	ownTrial := func(p *problem, t *trial) { t.Problem, p.Harms = p.ID, []*harm{{}, {}} }
	for name, c := range map[string]struct {
		setUp   func(*problem, *trial)
		finding *trial
		joins   bool
	}{
		"the named link":                      {named(evidence.Datagrams), found(105, evidence.Datagrams, link(1, 2)), true},
		"other packets on the named link":     {named(evidence.OfDSCP(18)), found(105, evidence.Datagrams, link(1, 2)), false},
		"the suspect, under a wrong date":     {suspects, found(200, evidence.AnyKind, link(1, 2)), true},
		"the suspect's other direction":       {suspects, found(200, evidence.AnyKind, link(2, 1)), true},
		"the same way out of a silent router": {flapsInSilence, found(200, evidence.AnyKind, silent(3, 2)), true},
		"back through that router":            {flapsInSilence, found(200, evidence.AnyKind, silent(2, 3)), false},
		"the cause of an echo":                {harmAt(link(1, 2), false), found(102, evidence.AnyKind, link(3, 4)), true},
		"beside harm on another way out":      {harmAt(link(1, 2), true), found(102, evidence.AnyKind, link(3, 4)), false},
		"another side of that harm's silence": {harmAt(silent(1, 2), true), found(102, evidence.AnyKind, silent(1, 3)), true},
		"another link":                        {suspects, found(200, evidence.AnyKind, link(3, 4)), false},
		"its trial finds the source":          {ownTrial, found(102, evidence.AnyKind, link(3, 4)), true},
		"its trial moves on to a later loss":  {ownTrial, found(200, evidence.AnyKind, link(3, 4)), false},
	} {
		s := New(Defaults())
		s.atlas = newAtlas(&seam.Globals{})
		p := s.newProblem(loss, at(100))
		p.Rate = 0.1
		if c.setUp(p, c.finding); (s.ownerOf(c.finding) == p) != c.joins {
			t.Errorf("%s: joins is %v", name, !c.joins)
		}
	}
}

// Findings that stand still must settle, in whatever order they came and however their links and routers touch.
func TestStandingFindingsGetNoMoreIDs(t *testing.T) {
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		addr := func() netip.Addr { return netip.AddrFrom4([4]byte{100, 64, byte(dice.IntN(8)), 1}) }
		s := New(Defaults())
		s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(110)
		const findings, cuts = 4, 30
		settled := 0
		for cut := range cuts {
			s.Now = s.Now.Add(time.Second)
			if cut < findings {
				l, began := verdict.Link{Near: addr(), Far: addr(), HiddenHops: dice.IntN(2)}, clock.FromSeconds(100+6*dice.Float64())
				f := finding{Kind: inNetwork, Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{l}}, Holds: []place{s.placeOf(l)}, Rate: 0.1, At: s.Now}
				if dice.IntN(3) == 0 {
					f.Scope, f.Routers, f.Holds = verdict.ScopeRouter, []netip.Addr{l.Near}, []place{{Kind: router, Near: l.Near}}
				}
				s.Trials = append(s.Trials, &trial{ID: seam.TrialID(cut + 1), Live: true, Sight: suffering, Began: period{began.Add(-pastStep), began, began.Add(pastStep)}, Finding: f})
			}
			s.linkProblems()
			s.indexFindings()
			if s.identify(); cut == cuts/2 {
				settled = s.Book.Issued
			}
		}
		if s.Book.Issued > settled {
			t.Fatalf("seed %d: %d findings have had %d ids", seed, findings, s.Book.Issued)
		}
	}
}

func TestAGaugeThatWasQuietedDatesNothing(t *testing.T) {
	second := clock.FromSeconds
	tr := trial{Live: true, Retry: true, Onset: second(150), Opened: second(151)}
	if at, known := tr.onsetOf(period{second(90), second(100), second(110)}, 0.03); at != second(110) || known {
		t.Errorf("since is %v, and known is %v", at.Seconds(), known)
	}
}

func TestTheFirstBurstSeenMayNotBeTheFirst(t *testing.T) {
	second := clock.FromSeconds
	tr := trial{Live: true, Onset: second(100), Opened: second(101), Finding: finding{Bursts: true}}
	if _, known := tr.onsetOf(period{second(96), second(100), second(102)}, 0.35); known {
		t.Error("since is known")
	}
}

func TestEveryStandingFindingIsListed(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }
	link := func(near, far byte, hidden int) verdict.Link {
		return verdict.Link{Near: addr(near), Far: addr(far), HiddenHops: hidden}
	}
	for name, claims := range map[string][][]verdict.Link{
		"branches that meet in silence":          {{link(1, 2, 0), link(2, 9, 1)}, {link(1, 3, 0), link(3, 9, 1)}, {link(4, 9, 1)}},
		"segments with a link in common":         {{link(1, 3, 0), link(3, 9, 0)}, {link(2, 4, 0), link(4, 9, 0)}},
		"a link in common at a silent router":    {{link(1, 2, 1), link(2, 3, 0)}, {link(4, 1, 0), link(1, 2, 1)}},
		"one address, from routers taken as kin": {{link(7, 9, 0)}, {link(8, 9, 0)}},
	} {
		s := New(Defaults())
		s.atlas, s.Now = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{addr(8): {Kin: addr(7)}}}), clock.FromSeconds(110)
		began := period{clock.FromSeconds(95), clock.FromSeconds(100), clock.FromSeconds(105)}
		for cut := range 15 {
			if s.Now = s.Now.Add(time.Second); cut < len(claims) {
				l := claims[cut][0]
				f := finding{Kind: inNetwork, Place: verdict.Place{Links: claims[cut]}, Holds: []place{{Kind: span, Near: l.Near, Far: l.Far}}, Rate: 0.1, At: s.Now}
				s.Trials = append(s.Trials, &trial{ID: seam.TrialID(cut + 1), Live: true, Sight: suffering, Began: began, Finding: f})
			}
			s.linkProblems()
			s.indexFindings()
			s.identify()
		}
		for _, tr := range s.Trials {
			if listed := s.problem(tr.Problem).Links; !eachPaired(tr.Finding.Links, listed, func(a, b verdict.Link) bool { return a == b }) {
				t.Errorf("%s: %v is under a verdict that lists %v", name, tr.Finding.Links, listed)
			}
		}
	}
}

func TestRoutersThatFailInAStormShareNoVerdict(t *testing.T) {
	s := New(Defaults())
	s.atlas = newAtlas(&seam.Globals{})
	atRouter := func(n byte) *trial {
		addr := netip.AddrFrom4([4]byte{100, 64, n, 1})
		return &trial{Finding: finding{Kind: inNetwork, Place: verdict.Place{Routers: []netip.Addr{addr}}, Holds: []place{{Kind: router, Near: addr}}}}
	}
	for n := byte(1); n <= stormFaults; n++ {
		s.newProblem(loss, period{}).take(atRouter(n))
		if joins := s.lists(s.Problems[0], atRouter(0)); joins != (n < stormFaults) {
			t.Errorf("beside %d faults, joins is %v", n, joins)
		}
	}
}

func TestAnOnsetIsKnownOnlyIfItIsBorneOut(t *testing.T) {
	for name, c := range map[string]struct {
		from, at, to, gauge, rang, rate, want float64
		known                                 bool
	}{
		"both agree":                            {90, 101, 110, 100, 105, 0.03, 100, true},
		"they nearly agree":                     {90, 100, 110, 106, 107, 0.03, 103, true},
		"stray losses, or a late alarm":         {80, 88, 105, 100, 101, 0.03, 100, false},
		"another fault's losses in the past":    {40, 50, 60, 100, 101, 0.03, 100, false},
		"a slow gauge agrees with a thin past":  {60, 100, 120, 100, 115, 0.03, 100, false},
		"heavy loss needs no gauge":             {96, 100, 108, 150, 170, 0.5, 100, true},
		"flows that were never seen to be well": {0, 100, 108, 100, 101, 0.5, 100, false},
	} {
		second := clock.FromSeconds
		tr := trial{Live: true, Onset: second(c.gauge), Opened: second(c.rang)}
		if at, known := tr.onsetOf(period{second(c.from), second(c.at), second(c.to)}, c.rate); at != second(c.want) || known != c.known {
			t.Errorf("%s: since is %v, and known is %v", name, at.Seconds(), known)
		}
	}
}
