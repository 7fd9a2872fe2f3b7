package solve

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// A trial can swing only its own probes, and most of a full policer's load is others'. So loss that stays without a name gets a hush:
// the whole fleet's probes that lose with its witnesses are cut to a trickle. A limit's loss then falls, stays down, and is back
// as soon as the hush is lifted. A fault's does not fall, or else it was repaired and does not come back. See journal/the-hush.md.

const (
	// Loss is tested once it has had no name for hushAfter, by when few names are still to come. Heavy loss that a limit may well explain waits less.
	hushAfter, hushSuspectAfter = 90 * time.Second, 35 * time.Second
	// Witnesses are picked by their loss over pickSpan, and it is then sized on fresh probes for sizeFor.
	pickSpan, sizeFor = 30 * time.Second, 10 * time.Second
	// Plans take some of fallsWithin to reach all agents, and the traces that loss has drawn take the rest to die down.
	// Light loss draws few.
	fallsWithin, lightFallsWithin = 36 * time.Second, 24 * time.Second
	// The loss must stay down in each hushStep for leastDown, and longer than it has ever paused, up to mostDown.
	// A fault that is repaired under a hush must still clear within a minute.
	hushStep, leastDown, mostDown = 8 * time.Second, 32 * time.Second, 56 * time.Second
	// A calm ends no verdict within returnsWithin of a hush. Loss that is not back within awaitedFor may be a new fault's.
	returnsWithin, awaitedFor = 10 * time.Second, 30 * time.Second
	// Loss that was not all gone may have only eased, which the few probes of a hush cannot show.
	easedShowsWithin = 48 * time.Second
	// Loss that stays is hushed again after hushAgain, which doubles up to mostHushDoublings times.
	hushAgain, mostHushDoublings = 30 * time.Second, 6
	// So many hushes are on at once, each with so many places.
	mostHushes, mostHushed = 12, 6
	// A flow plainly loses heavily if it has lost plainLosses probes, and twice the share heavy.
	plainLosses = 3
	// Heavy loss has gone if no more than strayLoss is left. Agents' own traces still fill a small policer now and then.
	strayLoss = 0.03
	// mostTestRate is the most probes a second on the tested witnesses.
	mostTestRate = 50
)

// A hushPhase is how far an experiment has got.
type hushPhase uint8

const (
	idle hushPhase = iota
	sizing
	hushing
	lifted
)

// A hush is a problem's experiment.
type hush struct {
	Phase hushPhase
	// Entered is when the phase began.
	Entered clock.Time
	// Places are where the tested witnesses seem to lose. Around holds all addresses on their paths, if they lose heavily.
	Places []hushedPlace
	Around []netip.Addr
	// Choked is set if they have never been well.
	Choked bool
	// Rate is what they lost before it. It must fall to Goal, and Left is what it did fall to.
	Rate, Goal, Left float64
	// DownFor is how long it must stay there.
	DownFor time.Duration
	// Failures counts those that the loss has outlasted.
	Failures int
	// Worked is when the loss was last down under one, unless that proved to be a repair. Returned is set if it came back after the last.
	Worked   clock.Time
	Returned bool
	// Limited is set once one has shown a limit.
	Limited bool
	// Named is when the problem last had a name.
	Named clock.Time
}

// castsDoubt reports whether the size of the witnesses' loss may be a limit's doing, or the hush's.
func (h *hush) castsDoubt() bool { return h.Limited || h.Phase >= hushing }

// A hushedPlace let at least Passed probes a second through while it was losing.
type hushedPlace struct {
	Place  place
	Passed float64
}

// hush moves each problem's experiment on.
func (s *Solver) hush() {
	s.FullLimits = slices.DeleteFunc(s.FullLimits, func(l fullLimit) bool { return l.Until < s.Now })
	running := 0
	for _, p := range s.Problems {
		if !p.open() || p.verdict().State == verdict.Named {
			p.Hush, p.life.Tested = hush{Named: s.Now}, nil
		}
		running += int(oneIf(p.Hush.Phase != idle))
	}
	for _, p := range s.Problems {
		if p.Symptom != loss || p.Hush.Named == s.Now || p.life.ReadAt != s.Now {
			continue
		}
		if running > 0 && s.starved(p) {
			p.life.HoldOpen(s.Now.Add(s.params.Patience))
		}
		switch p.Hush.Phase {
		case idle:
			if running < mostHushes && s.dueForHush(p) {
				s.pickTested(p)
				running += int(oneIf(p.Hush.Phase != idle))
			}
		case sizing:
			s.sizeLoss(p)
		case hushing:
			s.awaitFall(p)
		case lifted:
			s.awaitReturn(p)
		}
	}
}

// starved reports whether another's hush leaves some witnesses of a problem too few probes to show their loss.
func (s *Solver) starved(p *problem) bool {
	return p.Hush.Phase != hushing && p.life.Mostly(func(f *seam.Flow) bool { return s.Now.Sub(f.Hushed) <= s.params.Patience })
}

func (s *Solver) dueForHush(p *problem) bool {
	h := &p.Hush
	rested := s.Now.Sub(h.Entered) >= hushAgain<<min(max(0, h.Failures-1), mostHushDoublings)
	wait := hushAfter
	if reason := p.verdict().ReasonCode; reason == mayBeLimit || reason == verdict.UnlikeALimit || reason == refuted || p.verdict().RefutedAt != 0 {
		wait = hushSuspectAfter
	}
	return p.life.Phase == incident.Hurt && rested && s.unnamedFor(p) >= wait
}

func (s *Solver) unnamedFor(p *problem) time.Duration { return s.Now.Sub(max(p.Opened, p.Hush.Named)) }

func (s *Solver) enter(p *problem, phase hushPhase, why string) {
	h := &p.Hush
	if s.Log != nil {
		s.Log(fmt.Sprintf("%.2f hush of %s %s: %d flows, %.3f to %.3f, of %.3f at most, at %v", second(s.Now), p.ID, why, len(p.life.Tested), h.Rate, h.Left, h.Goal, h.Places))
	}
	h.Phase, h.Entered, p.life.Hushed = phase, s.Now, phase == hushing
	if phase == idle {
		h.Places, h.Around, p.life.Tested = nil, nil, nil
	}
}

func (s *Solver) failHush(p *problem, why string) {
	p.Hush.Failures++
	p.Hush.Worked, p.Hush.Returned = 0, false
	s.enter(p, idle, why)
}

// pickTested chooses the witnesses of an experiment. Those that lose heavily go first, if they have much of the loss, and among them the choked.
// Otherwise it takes all that cross the places which lose.
func (s *Solver) pickTested(p *problem) {
	h, all := &p.Hush, p.life.Unexplained(s.Now.Add(-pickSpan))
	slices.SortStableFunc(all, func(a, b incident.Tally) int { return cmp.Compare(b.Lost, a.Lost) })
	losers := talliesWhere(all, func(t incident.Tally) bool {
		return (t.Lost >= plainLosses || t.Flow.Choked) && t.Lost >= max(1, 2*heavy*t.Sent)
	})
	choked := talliesWhere(losers, func(t incident.Tally) bool { return t.Flow.Choked })
	hasMuch := func(some []incident.Tally) bool { return len(some) > 0 && 3*sumTallies(some).K >= sumTallies(all).K }
	tested := losers
	// The two kinds take turns, so that neither can keep the other from its test.
	h.Choked = hasMuch(losers) && len(choked) > 0 && (h.Failures%2 == 0 || len(choked) == len(losers))
	switch {
	case h.Choked:
		tested = choked
		fallthrough
	case hasMuch(losers):
		h.Places, h.Around = s.lossyPlaces(tested), s.addressesOn(losers)
	case s.unnamedFor(p) < hushAfter:
		return
	default:
		h.Places = s.lossyPlaces(all)
		tested = talliesWhere(all, func(t incident.Tally) bool {
			return slices.ContainsFunc(h.Places, func(at hushedPlace) bool { return s.crossing(at.Place)(t.Flow) })
		})
	}
	if len(tested) == 0 {
		s.enter(p, idle, "finds no place that loses")
		return
	}
	for _, t := range tested {
		p.life.Tested = including(p.life.Tested, t.Flow.Key())
	}
	h.Rate, h.Left, h.Goal = sumTallies(tested).rate(), 0, 0
	// About two lost probes a second, and at most half of what the smallest common policers forward. A fall in part takes more to show.
	p.life.TestRate = min(mostTestRate, max(leastPoliced, 2/max(slightLoss, h.Rate), 2*leastPoliced*oneIf(h.Choked)))
	s.enter(p, sizing, "picks its flows")
}

func talliesWhere(all []incident.Tally, wanted func(incident.Tally) bool) []incident.Tally {
	return slices.DeleteFunc(slices.Clone(all), func(t incident.Tally) bool { return !wanted(t) })
}

func sumTallies(tallies []incident.Tally) (sum count) {
	for _, t := range tallies {
		sum.add(count{t.Sent, t.Lost}, 1)
	}
	return sum
}

// addressesOn returns those of the routers on some flows' paths, as flows in either direction show them.
func (s *Solver) addressesOn(tallies []incident.Tally) (addrs []netip.Addr) {
	for _, t := range tallies {
		for _, step := range t.Flow.Steps() {
			addrs = append(append(addrs, step.Near), s.atlas.kinOf(step.Near)...)
		}
	}
	return distinct(addrs, netip.Addr.Compare)
}

// lossyPlaces returns, for the witnesses that lose most, the place on each one's path that has the largest part in the fleet's loss.
// A full policer drops from all flows alike, so no place that loses far less than they do is why.
func (s *Solver) lossyPlaces(tallies []incident.Tally) (places []hushedPlace) {
	const farLess = 3
	least := max(slightLoss, sumTallies(tallies).rate()/farLess)
	for _, t := range tallies {
		var worst *gauge
		for _, step := range t.Flow.Steps() {
			for _, at := range placesOf(s.atlas, step) {
				if g := s.Gauges.at(at); g != nil && g.gross().All.rate() >= least && (worst == nil || g.gross().Blame > worst.gross().Blame) {
					worst = g
				}
			}
		}
		if t.Lost > 1 && worst != nil && len(places) < mostHushed {
			places = including(places, s.hushedAt(worst))
		}
	}
	return places
}

func (g *gauge) gross() *gross { return &g.Meters[loss].Gross }

func (s *Solver) hushedAt(g *gauge) hushedPlace {
	const slots = int(sizeFor / slotLength)
	load := g.perSecond()
	for _, extra := range s.Gauges.loads.extra(s.Gauges.across(s.atlas.selector(g.Place)), slotOf(s.Now)-int64(slots), slots) {
		load += extra / float64(slots)
	}
	return hushedPlace{g.Place, max(leastPoliced, load*(1-min(1, g.gross().All.rate())))}
}

func (p *problem) testedLoss(from, to clock.Time) count {
	sent, lost := p.life.TestedLoss(from, to)
	return count{sent, lost}
}

// sizeLoss begins the hush once fresh probes have shown the loss that must fall. No load makes an outage.
func (s *Solver) sizeLoss(p *problem) {
	h := &p.Hush
	if s.obeyed().Sub(h.Entered) < sizeFor {
		return
	}
	lost := p.testedLoss(h.Entered, s.Now)
	h.Rate = lost.rate()
	if h.Rate < 1.5*slightLoss || lost.K < plainLosses || h.Rate > mostPolicedLoss {
		s.enter(p, idle, fmt.Sprintf("has nothing to test in %.0f probes", lost.N))
		return
	}
	h.DownFor = min(mostDown, max(leastDown, p.life.Pause.Truncate(hushStep)+2*hushStep))
	h.Goal = min(strayLoss, max(h.Rate/3, slightLoss/2))
	if h.Choked {
		// Their policer has always been full, and agents' own traces may keep it so. It is enough that it plainly lets more through.
		const more = 1.3
		h.Goal = max(h.Rate/more, 1-more*(1-h.Rate))
	}
	s.enter(p, hushing, "begins")
}

// awaitFall lifts the hush once the loss has stayed down, or has failed to.
func (s *Solver) awaitFall(p *problem) {
	h := &p.Hush
	p.life.HoldOpen(s.Now.Add(returnsWithin))
	// down is the latest time in which the loss was never back at its old level, and was at its goal in all.
	var down time.Duration
	var left count
	for span := hushStep; span <= min(h.DownFor, s.Now.Sub(h.Entered)); span += hushStep {
		from := s.Now.Add(-span - settled)
		step := p.testedLoss(from, from.Add(hushStep))
		if step.versus(h.Rate, h.Goal) >= s.params.Witness || step.dead() {
			break
		}
		if left.add(step, 1); left.N > 0 && left.rate() <= h.Goal {
			down, h.Left, h.Worked = span, left.rate(), s.Now
		}
	}
	age := s.obeyed().Sub(h.Entered)
	switch {
	case down == h.DownFor && left.versus(max(leastBase, h.Left), h.Rate) >= s.params.Margin:
		if h.Left > slightLoss {
			p.life.HoldOpen(s.Now.Add(easedShowsWithin))
		}
		s.enter(p, lifted, "has kept the loss down")
	case down == 0 && (age > fallsWithin || h.Around == nil && age > lightFallsWithin), age > fallsWithin+h.DownFor+hushStep:
		s.failHush(p, "leaves the loss")
	}
}

// awaitReturn takes the loss for a limit's if it comes back once the hush is lifted.
func (s *Solver) awaitReturn(p *problem) {
	h := &p.Hush
	back := p.testedLoss(max(h.Entered, s.Now.Add(-2*hushStep)), s.Now)
	isBack := back.rate() > h.Goal && back.versus(min(back.rate(), h.Rate), max(2*leastBase, h.Left)) >= s.params.Margin
	switch {
	case isBack && (h.Choked || h.Returned):
		s.learnHushed(p)
	case isBack:
		// A fault may pause under one hush by chance, so flows that have been well need a second.
		h.Returned, h.Failures = true, 0
		s.enter(p, idle, "may be why the loss fell")
	case s.obeyed().Sub(h.Entered) > awaitedFor:
		h.Worked, h.Returned = 0, false
		s.enter(p, idle, "was not why the loss fell")
	}
}

// learnHushed keeps the fleet under the limit that a hush has shown, and lets go of the witnesses that showed it.
func (s *Solver) learnHushed(p *problem) {
	for _, at := range p.Hush.Places {
		l := first(s.Limits, func(l *limit) bool { return l.Place == at.Place })
		if l == nil {
			l = &limit{Place: at.Place}
			s.Limits = append(s.Limits, l)
		}
		if l.Firm {
			at.Passed = max(leastPoliced, min(at.Passed, settledShare*l.PerSecond)) // It was too high.
		}
		l.Firm, l.PerSecond, l.Passed, l.Until, l.Rises, l.Raised = true, at.Passed, at.Passed, s.Now.Add(limitFor), 0, 0
	}
	p.life.Policed = !p.Dosed && !p.wasNamed() && p.verdict().RefutedAt == 0
	// Light loss leaves traces whole, so the limit holds its flows, and their own calm will show that it is over.
	if p.Hush.Around != nil {
		p.life.DropTested(p.Hush.Left)
		s.FullLimits = append(s.FullLimits, fullLimit{p.Hush.Around, p.Hush.Rate, s.Now.Add(limitFor)})
	}
	p.Hush.Failures, p.Hush.Limited, s.HushWorked = 0, true, max(s.HushWorked, p.Hush.Worked)
	s.enter(p, idle, "shows a limit")
	if len(p.life.Groups) == 0 {
		s.end(p, nil)
	}
}

// lastHushWorked is when loss was last down under a hush that has shown a limit, or still may.
func (s *Solver) lastHushWorked() clock.Time {
	last := s.HushWorked
	for _, p := range s.Problems {
		last = max(last, p.Hush.Worked)
	}
	return last
}

// owedDespiteHush reports whether harm that can have no dose test, for a hush on its flows, must be shown without one.
func (v *view) owedDespiteHush() bool {
	if !v.testing() || !v.mostlyHushed() || v.atFullLimit() {
		return false
	}
	sufferers := v.hurt(v.panel)
	choked := keep(sufferers, (*witness).choked)
	return 2*counted(choked).K <= counted(sufferers).K
}

// mostlyHushed reports whether the trial could take the end of a hush for the onset of a fault. The flows that are new since have no past to mislead it.
func (v *view) mostlyHushed() bool {
	sufferers := v.hurt(v.panel)
	hushed := keep(sufferers, func(w *witness) bool {
		return v.now.Sub(w.Flow.Hushed) <= seam.HushedFor && w.Flow.Hushed <= v.hushWorked.Add(v.Patience)
	})
	return v.Symptom == loss && v.p <= mostPolicedLoss && len(hushed) > 0 && 4*len(hushed) >= len(sufferers)
}

// A fullLimit is heavy loss on flows about some addresses, which a hush has shown to be a limit's.
type fullLimit struct {
	Around []netip.Addr
	Rate   float64
	Until  clock.Time
}

// atFullLimit reports whether the flows that suffer pass by such a limit, and get about as much through as it let.
func (v *view) atFullLimit() bool {
	const alike = 2
	sufferers := v.hurt(v.panel)
	rate := counted(sufferers).rate()
	return rate > heavy && slices.ContainsFunc(v.fullLimits, func(l fullLimit) bool {
		near := keep(sufferers, func(w *witness) bool { return w.Flow.Crosses([]seam.Match{{Near: l.Around}}) })
		return 4*len(near) >= 3*len(sufferers) && 1-min(rate, l.Rate) < alike*(1-max(rate, l.Rate))
	})
}

// policed lists the places that shards must keep the fleet under.
func (s *Solver) policed() (all []seam.Policed) {
	const forTrials, hushedShare = 0.2, 0.3
	add := func(at place, p seam.Policed) {
		if through := s.atlas.selector(at).Through; len(through) > 0 {
			p.Match = through[0]
			all = append(all, p)
		}
	}
	for _, l := range s.Limits {
		add(l.Place, seam.Policed{PerSecond: float32(l.PerSecond), Firm: l.Firm, ForTrials: float32(forTrials * l.PerSecond)})
	}
	anyHeavy := false
	for _, p := range s.Problems {
		h := &p.Hush
		if h.Phase != hushing {
			continue
		}
		for _, at := range h.Places {
			add(at.Place, seam.Policed{PerSecond: float32(hushedShare * at.Passed), Firm: true})
		}
		if h.Around != nil {
			all = append(all, seam.Policed{Match: seam.Match{Near: h.Around}, PerSecond: leastPoliced, Firm: true, Losing: float32(max(heavy, h.Rate/3)), Since: h.Entered})
			anyHeavy = true
		}
	}
	if anyHeavy {
		// A policer is also loaded by the answers of peers, whose own flows may share no address with the witnesses.
		// Flows that have been choked for long are little use to any trial, wherever they are.
		all = append(all, seam.Policed{Firm: true, Choked: true, Since: s.Now.Add(-time.Minute)})
	}
	return all
}
