package solve

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A limit explains only loss that comes of load. A trial fills it, and then sees nothing else. So loss across a limit is also
// followed on the steady probes, while trials leave it alone. If it goes on under a load that was borne before, it is not the limit's.

// A restingLoss is loss across a limit, as the steady probes show it.
type restingLoss struct {
	Place place
	// Limits are the places whose load it may come of, and Loaded is when trials last added to that.
	Limits        []place
	Since, Loaded clock.Time
	// Carried is the probes a second that the place had without loss.
	Carried float64
	// Seconds counts its probes in the latest seconds of rest, and Second those since Counted.
	Seconds []count
	Second  count
	Counted clock.Time
	// Hosts are the targets of the latest that were lost.
	Hosts []netip.Addr
	// Rate is set once it has lasted. Tried is when it last had a verdict or a trial, which starts from the Witnesses.
	Rate      float64
	Tried     clock.Time
	Witnesses []seam.Harm
}

const (
	// Loss must go on for restSeconds, which outlast the traces that a load leaves behind. They count from settleFor after the load.
	restSeconds, settleFor = 16, 3 * time.Second
	// Light loss is given up to mostRestSeconds to show.
	mostRestSeconds = 3 * restSeconds
	mostResting     = 256
	// A trial of such loss takes up at most gentleShare of each limit.
	gentleShare = 0.65
)

// A calmSpell tells when a place is well by all its probes, also those whose loss is put down to a limit.
type calmSpell struct {
	// Credit counts the probes of its Seconds, less many for each that was lost.
	Credit, Seconds float32
	// Borne is the probes a second of the last one that was long enough.
	Borne float32
}

func (g *gauge) noteCalm(seconds float64) {
	const perLost, enough, long = 60, 150, 6
	m := &g.Meters[loss]
	c := &m.Gross.Calm
	if c.Credit = min(2*enough, c.Credit+float32(m.cut.N-perLost*m.Gross.cut)); c.Credit <= 0 {
		c.Credit, c.Seconds = 0, 0
	} else if c.Seconds += float32(seconds); c.Credit >= enough && c.Seconds >= long {
		c.Borne = float32(g.perSecond())
	}
}

// followAtRest starts to follow the loss on a link that has been well. A full limit makes holes, so those show nothing.
func (s *Solver) followAtRest(at place, limits []place) {
	g := s.Gauges.at(at)
	// A host's limit hides nothing, since the link's other flows avoid it.
	if limits = slices.DeleteFunc(limits, place.isEnd); len(limits) == 0 || g == nil || at.Kind >= exit || g.Meters[loss].Gross.Calm.Borne == 0 {
		return
	}
	r := first(s.Resting, func(r *restingLoss) bool { return r.Place == at })
	if r == nil && len(s.Resting) < mostResting {
		r = &restingLoss{Place: at, Since: s.Now, Carried: float64(g.Meters[loss].Gross.Calm.Borne), Counted: s.Now}
		s.Resting = append(s.Resting, r)
	}
	for i := 0; r != nil && i < len(limits); i++ {
		r.Limits = including(r.Limits, limits[i])
	}
}

// loaded reports whether trials have just added much to a place's steady probes, and brought them near its limit.
func (s *Solver) loaded(at place) bool {
	lanes := s.Gauges.across(s.atlas.selector(at))
	now := steadyRate(lanes)
	most := aboutAsMuch * now
	if l := first(s.Limits, func(l *limit) bool { return l.Place == at }); l != nil {
		most = max(most, gentleShare*l.Passed)
	}
	return now+s.Gauges.loads.extra(lanes, slotOf(s.Now)-2, 1)[0] > most
}

// hidesLoss reports whether loss has lasted at rest across a limit. Trials must then keep well under it, or they would see only their own doing.
func (s *Solver) hidesLoss(l *limit) bool {
	return slices.ContainsFunc(s.Resting, func(r *restingLoss) bool { return r.Rate > 0 && slices.Contains(r.Limits, l.Place) })
}

// countAtRest adds the cut's steady probes to each resting loss, and drops those that have ended or come to nothing.
func (s *Solver) countAtRest(blows []*blow) {
	s.Resting = slices.DeleteFunc(s.Resting, func(r *restingLoss) bool {
		g := s.Gauges.at(r.Place)
		if g == nil || len(s.Limits) == 0 || r.Rate == 0 && s.Now.Sub(r.Since) > history {
			return true
		}
		m := &g.Meters[loss]
		if r.noteHosts(g, blows, s.Gauges.met.at(int(g.index))); len(m.Witnesses) > 0 {
			r.Witnesses = slices.Clone(m.Witnesses)
		}
		if r.Second.add(count{m.cut.N, m.Gross.cut}, 1); s.Now.Sub(r.Counted) < time.Second {
			return false
		}
		if slices.ContainsFunc(r.Limits, s.loaded) {
			r.Loaded = s.Now
		}
		// Load only adds to the loss, so it may end under any.
		if s.Now.Sub(r.Loaded) > settleFor || r.Rate > 0 {
			r.Seconds = append(r.Seconds[max(0, len(r.Seconds)+1-mostRestSeconds):], r.Second)
		}
		r.Second, r.Counted = count{}, s.Now
		s.prolongRest(r)
		return len(r.Seconds) >= restSeconds && !s.goesOn(r, m.usual)
	})
}

// prolongRest keeps trials and raises off a limit while heavy loss goes on there at rest, and is yet to be judged.
// That takes longer than a limit's own rest, and each new test would start it again.
func (s *Solver) prolongRest(r *restingLoss) {
	const seconds, longest = 6, time.Minute
	var lately count
	for _, c := range r.Seconds[max(0, len(r.Seconds)-seconds):] {
		lately.add(c, 1)
	}
	if r.Rate > 0 || s.Now.Sub(r.Since) > longest || lately.rate() <= heavy || s.Now.Sub(r.Loaded) <= settleFor || r.mayBeHosts() {
		return
	}
	for _, l := range s.Limits {
		if until := s.Now.Add(settleFor); slices.Contains(r.Limits, l.Place) {
			if l.Rests = max(l.Rests, until); l.Rises != 0 {
				l.Rises = max(l.Rises, until)
			}
		}
	}
}

// noteHosts is given the places of the gauge's own blows, with one for each time that a flow crosses it.
func (r *restingLoss) noteHosts(g *gauge, blows []*blow, own []int32) {
	const kept = 32
	for i, added := 0, 0; i < len(own) && added < kept && r.Rate == 0 && g.Meters[loss].cut.K > 0; i++ {
		if b := blows[own[i]]; b.symptom == loss && (i == 0 || own[i] != own[i-1]) {
			r.Hosts, added = append(r.Hosts[max(0, len(r.Hosts)+1-kept):], b.Flow.Tuple.Dst), added+1
		}
	}
}

// mayBeHosts reports whether half of a loss is to two targets. Hosts lose at rest too.
func (r *restingLoss) mayBeHosts() bool {
	lost := map[netip.Addr]int{}
	for _, host := range r.Hosts {
		lost[host]++
	}
	counts, others := slices.Sorted(maps.Values(lost)), 0
	for _, n := range counts[:max(0, len(counts)-2)] {
		others += n
	}
	return 2*others <= len(r.Hosts)
}

func (r *restingLoss) halves() (early, late count) {
	for i, c := range r.Seconds {
		early.add(c, oneIf(i < len(r.Seconds)/2))
		late.add(c, oneIf(i >= len(r.Seconds)/2))
	}
	return early, late
}

// bore reports whether the later half's load is about what the place has carried. With very little, a full limit may be hiding the rest behind holes.
func (r *restingLoss) bore(late count) bool {
	load := late.N / float64((len(r.Seconds)+1)/2)
	return settledShare*load <= r.Carried && load >= leastPoliced
}

// goesOn reports whether a loss is still worth following. It gets its rate once it is plain, and alike in both halves of its seconds: traces dwindle.
func (s *Solver) goesOn(r *restingLoss, usual float64) bool {
	early, late := r.halves()
	all := count{early.N + late.N, early.K + late.K}
	evidence := all.versus(max(usual+slightLoss, min(all.rate(), 0.99)), usual)
	within := func(c count) float64 { return max(usual, min(c.rate(), 0.99)) }
	uneven := early.versus(within(early), within(all)) + late.versus(within(late), within(all))
	switch {
	case r.Rate > 0:
		return late.versus(usual, usual+r.Rate/2) < s.params.Margin
	case evidence < s.params.Bracket, late.versus(usual, usual+early.rate()/2) >= s.params.Margin, s.stirred(r.Since), s.stirred(s.Now):
		return false
	case 3*min(early.rate(), late.rate()) < max(early.rate(), late.rate()), uneven >= s.params.Witness, !r.bore(late):
		r.Seconds = r.Seconds[len(r.Seconds)/2:]
		return true
	case evidence < s.params.Hurt || all.rate() < usual+slightLoss || r.mayBeHosts():
		return true
	case s.lowerGuesses(r):
		r.Seconds, r.Loaded = r.Seconds[len(r.Seconds)/2:], s.Now
		return true
	}
	if s.Log != nil {
		s.Log(fmt.Sprintf("%.2f at rest since %.0f: %v lost %.0f/%.0f, then %.0f/%.0f; it had carried %.0f", second(s.Now), second(r.Since), r.Place, early.K, early.N, late.K, late.N, r.Carried))
	}
	r.Rate = min(1, all.rate())
	return true
}

// lowerGuesses puts a loss's limits back to what they were seen to let through, and reports whether any had been raised.
func (s *Solver) lowerGuesses(r *restingLoss) (lowered bool) {
	for _, l := range s.Limits {
		if l.Passed > 0 && slices.Contains(r.Limits, l.Place) {
			lowered = lowered || l.PerSecond > l.Passed
			l.PerSecond, l.Rises, l.Raised = l.Passed, 0, 0
		}
	}
	return lowered
}

// tryAtRest opens a trial for the worst loss that has lasted at rest and has no verdict. Other trials of it may see only the limit.
func (s *Solver) tryAtRest() {
	shown := make([]bool, len(s.Resting))
	lasted := func(r *restingLoss) bool { return r.Rate != 0 && len(r.Witnesses) > 0 }
	if !slices.ContainsFunc(s.Resting, lasted) {
		return
	}
	s.withWitnessesNoted(func() {
		parallel.Each(parallel.Cores(), len(shown), func(_, i int) { shown[i] = lasted(s.Resting[i]) && s.isShown(s.Resting[i]) })
	})
	var worst *restingLoss
	for i, r := range s.Resting {
		switch {
		case !lasted(r):
		case shown[i]:
			r.Tried = s.Now // A verdict sees the repair sooner than these counts do.
		case s.Now.Sub(r.Tried) > s.params.Window && (worst == nil || r.Rate > worst.Rate):
			worst = r
		}
	}
	if worst == nil {
		return
	}
	a := alarm{place: worst.Place, witnesses: worst.Witnesses, rise: worst.Rate, base: s.Gauges.background(), onset: worst.Since}
	if worst.Tried, a.witnesses = s.Now, s.unexplained(a); len(a.witnesses) > 0 {
		t := s.newTrial(a)
		t.Rested, t.Owed, s.Trials = worst.Rate, true, append(s.Trials, t)
	}
}

// isShown reports whether a loss is on the flows of a verdict, or of a trial that will give one.
func (s *Solver) isShown(r *restingLoss) bool {
	flows := make([]*seam.Flow, len(r.Witnesses))
	for i, h := range r.Witnesses {
		flows[i] = h.Flow
	}
	shares := func(at place) bool { return s.mostlyAcross(flows, at) }
	selector, across := s.atlas.selector(r.Place), s.crossing(r.Place)
	return slices.ContainsFunc(s.Trials, func(t *trial) bool { return t.Owed && shares(t.Suspect) }) || slices.ContainsFunc(s.Problems, func(p *problem) bool {
		return p.open() && p.Symptom == loss && (p.mayBeWatched(&selector) && p.life.Mostly(across) || slices.ContainsFunc(p.Harms, func(h *harm) bool { return shares(h.Place) }))
	})
}

// showAtRest gives a loss that has lasted at rest its verdict, before the trial probes more than its panel and so fills the limit.
// A trial of level loss has had its test, and ends at the limit that it guessed.
func (v *view) showAtRest() {
	if v.Rested == 0 {
		v.end = atLimit
	}
	if v.gain < v.Witness || !v.waited(settleFor) || len(v.hurt(v.panel)) == 0 {
		if v.end == notYet && v.waited(v.Window) {
			v.end = wasUnplaced
		}
		return
	}
	if v.mostlyOldLoss() || v.atFullLimit() {
		v.end = wasUnplaced
		return
	}
	_, open := v.eliminate()
	v.why, v.p = mayBeLimit, min(v.p, cmp.Or(v.Rested, 1)/shares[v.cell/len(rates)])
	w := v.harmOf()
	w.AtRest = v.Rested > 0
	w.News, w.Candidates, w.Evidence = true, v.candidates(open), v.proof(v.hurt(v.panel), nil, v.p, nil)
	if w.Began.From == 0 {
		w.Began = period{v.Onset.Add(-v.Window), v.Onset, v.Onset} // Their past also holds the limit's loss.
	}
	v.nominateFor(w)
	v.trial.panel.AtRest = w.AtRest
	v.harm, v.Owed = w, false
}

// mostlyOldLoss reports whether most of the sufferers' loss says nothing of the link: that of flows which were never seen well, and at rest
// that of the lossiest host too, which gets a trial of its own. The link's calm was then other flows'.
func (v *view) mostlyOldLoss() bool {
	sufferers := v.hurt(v.panel)
	choked := v.alwaysChoked(sufferers)
	byHost, worstHost := map[netip.Addr]float64{}, 0.0
	for _, w := range sufferers {
		if v.Rested > 0 && !slices.Contains(choked, w) {
			byHost[w.Flow.Tuple.Dst] += w.K
			worstHost = max(worstHost, byHost[w.Flow.Tuple.Dst])
		}
	}
	return 2*(counted(choked).K+worstHost) > counted(sufferers).K
}

// alwaysChoked returns the few of the suspect's flows that have lost heavily for as long as they are known.
func (v *view) alwaysChoked(ws []*witness) []*witness {
	const leastCalm = 10
	if v.widely() {
		return nil // The link's calm was theirs.
	}
	choked := keep(ws, (*witness).choked)
	before, _ := splitAtRise(pastOf(choked))
	if calm := sumOf(before); calm.N >= leastCalm && calm.rate() <= heavy {
		return nil
	}
	return choked
}

// choked reports whether a flow has never been well, and loses heavily in the trial. A fault that has eased leaves flows that only did.
func (w *witness) choked() bool { return !w.Flow.Well && w.rate() > 2*heavy }

// restedRate returns the loss at rest that most of an alarm's flows have, or 0.
func (s *Solver) restedRate(a *alarm) float64 {
	if a.symptom != loss || len(s.Resting) == 0 {
		return 0
	}
	rates := make([]float64, len(a.witnesses))
	for i, h := range a.witnesses {
		rates[i] = s.lostAtRest(h.Flow)
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2]
}

// lostAtRest returns the most loss that has lasted at rest on a flow's path, or 0.
func (s *Solver) lostAtRest(f *seam.Flow) (rate float64) {
	s.resting.any(f, func(r *restingLoss) bool {
		rate = max(rate, r.Rate)
		return false
	})
	return rate
}

// indexResting leaves out the losses that begin to be followed later in the step. Those have no rate yet.
func (s *Solver) indexResting() {
	s.resting = newIndex[*restingLoss]()
	for _, r := range s.Resting {
		s.resting.add(s.atlas.selector(r.Place), r)
	}
}

// losesAsAtRest reports whether the suspect's flows lost about as much while no trial loaded them.
func (v *view) losesAsAtRest() bool {
	return !v.Suspect.isEnd() && !v.peeled && v.p*shares[v.cell/len(rates)] < aboutAsMuch*v.Rested
}

// limitsHaveRoom reports whether flows that avoid the suspect get through a limit that most of the tested ones cross. A full one would drop both.
func (v *view) limitsHaveRoom() bool {
	return slices.ContainsFunc(v.limits, func(l *limit) bool {
		crosses := func(w *witness) bool { _, ok := locate(&l.across, w.Flow); return ok }
		return 4*len(keep(v.tested, crosses)) > 3*len(v.tested) && counted(keep(v.others, crosses)).versus(v.over(v.p/8), v.over(v.p/2)) >= v.Margin
	})
}
