package solve

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// One fault shows in many trials: at its link, at that link's other addresses, and at every link whose flows' replies
// cross it. Each id is a page, so all must come to one incident. A finding joins the incident at its place, or else
// the one whose witnesses it explains. Harm with no place joins the one whose witnesses it shares, or that it began with.

// identify gives each finding and each new harm its problem, and merges the problems that prove to be one.
func (s *Solver) identify() {
	for _, t := range s.Trials {
		if f := &t.Finding; f.placed() && t.end == notYet && !f.Quiet && !f.vague() && !s.engulfed(t) {
			s.joinFinding(t)
		}
	}
	for _, p := range s.Problems {
		s.gather(p)
	}
	for _, t := range s.Trials {
		f := &t.Finding
		if t.Looked == s.Now && (f.vague() && !f.Quiet || f.Undosed && (t.Problem != "" || t.overdue(s.Now, t.Began))) && !outOfSight(f.Doubt) {
			t.harm = s.harmOf(t)
		}
		s.joinHarm(t)
	}
	for _, p := range s.Problems {
		if p.open() && p.life.ReadAt == s.Now {
			s.reconsider(p)
		}
	}
}

// vague reports whether the finding is a whole site or area, which a fault elsewhere could make suffer too.
func (f *finding) vague() bool { return f.Kind == atEnd && f.Reason != "" && f.Reason != loneTarget }

// engulfed reports whether a target began to suffer with wider harm, and no more than that could make it.
// A target has few flows, and by chance the replies of all of them may take one bad way.
func (s *Solver) engulfed(t *trial) bool {
	known := func(p *problem) bool {
		return (p.ID == t.Problem || p.life.Phase == incident.Hurt) && p.holds(&t.Finding)
	}
	if t.Finding.Kind != atEnd || slices.ContainsFunc(s.Problems, known) {
		return false
	}
	return slices.ContainsFunc(s.Problems, func(p *problem) bool {
		alone := p.ID == t.Problem && len(p.Harms) < 2 // It has taken the place of that harm, so it must carry the verdict on.
		return p.Symptom == t.Symptom && p.Wide && !alone && p.Began.meets(t.Began) && t.Finding.Rate < 0.9 && p.couldCause(t.Finding.Rate, t.Excess)
	})
}

func (s *Solver) joinFinding(t *trial) {
	own := s.problem(t.Problem)
	settled := own != nil && own.placed() && t.Joined == t.Finding.At
	p := first(s.Problems, func(p *problem) bool {
		// A router that is named later gathers the verdicts of its links.
		return p.verdict().Closed == nil && (!settled || len(p.Routers)+len(t.Finding.Routers) > 0) && s.touches(p, t)
	})
	switch {
	case p != nil:
	case own != nil && own.open() && !t.hides(own) && (settled || s.mayMoveTo(own, t)):
		p = own
	default:
		p = first(s.Problems, func(p *problem) bool { return s.explains(t, p) })
	}
	if p == nil {
		// Another place is another fault, so that a silence on the old id cannot hide it.
		p = s.newProblem(t.Symptom, t.Began)
	}
	if own != nil && own != p && own.placed() {
		s.supersede(own, p, t)
	}
	if s.relapse(p, t.Began); !p.placed() && t.Began.From != 0 && p.life.Pause == 0 {
		p.date(t.Began) // Its own flows date it better than those whose replies crossed it.
	}
	if t.Problem, t.Joined, p.found = p.ID, t.Finding.At, append(p.found, t); !p.placed() || p.unplaced() && t.Finding.Doubt == "" {
		p.take(t)
	}
}

// mayMoveTo reports whether a problem takes the place that its own trial has now found.
func (s *Solver) mayMoveTo(p *problem, t *trial) bool {
	if p.placed() {
		return !p.Firm && p.life.Former == nil && t.Joined != 0 && t.Finding.Kind == inNetwork
	}
	return t.Finding.Kind == inNetwork || len(p.Harms) < 2
}

// explains reports whether a finding is the harm of an open problem that has no place: it lies on the paths of its witnesses, or began with it.
func (s *Solver) explains(t *trial, p *problem) bool {
	f := &t.Finding
	if p.Symptom != t.Symptom || !p.open() || !p.unplaced() || p.Firm || t.hides(p) || !within(t.Symptom, p.Rate, p.Excess, f.Rate, t.Excess) {
		return false
	}
	if p.life.Mostly(func(flow *seam.Flow) bool { return s.acrossAny(flow, f.Holds) }) {
		return true
	}
	// The trial of a name that was refuted may well find its place again.
	return f.Kind == inNetwork && p.Wide && p.Began.meets(t.Began) && (!p.placed() || anyPair(p.Links, f.Links, s.meet))
}

// supersede deals with a placed problem whose trial has gone over to another. If that is a later fault, its witnesses go on speaking for it.
func (s *Solver) supersede(own, by *problem, t *trial) {
	switch {
	case s.touches(own, t):
		own.life.Merge(by.life, s.Now)
	case own.life.Retract(s.Now):
	case own.unplaced() && own.Began.meets(t.Began) && alikeInSize(own, t):
		own.life.Merge(by.life, s.Now)
	}
}

// hides reports whether a finding only hides a problem's harm: it began later, and is far worse or far wider.
func (t *trial) hides(p *problem) bool {
	if !t.Live || t.Began.At <= p.Began.To || p.Began.meets(t.Began) || p.holds(&t.Finding) {
		return false
	}
	return p.atHost() && t.Suspect.Kind != target || !p.couldCause(t.Finding.Rate, t.Excess)
}

// within reports whether a fault of the second size could cause harm of the first. A round trip may cross it twice.
func within(sym symptom, rate float64, excess time.Duration, faultRate float64, faultExcess time.Duration) bool {
	if sym == delay {
		return excess < 3*faultExcess
	}
	return rate < 3*faultRate
}

func (p *problem) couldCause(rate float64, excess time.Duration) bool {
	return within(p.Symptom, rate, excess, p.Rate, p.Excess)
}

func alikeInSize(p *problem, t *trial) bool {
	return max(t.Finding.Rate, p.Rate) < 3*min(t.Finding.Rate, p.Rate)
}

// touches reports whether a trial's finding is the problem's fault: the same place, or another side of
// the same link, router or silence that began with it.
func (s *Solver) touches(p *problem, t *trial) bool {
	f := &t.Finding
	if p.Symptom != t.Symptom || !p.placed() || s.laterWayIn(p, t) || s.anotherKind(p, t) {
		return false
	}
	if p.holds(f) || anyPair(f.Links, p.Links, s.sameAsShown) {
		return true
	}
	if !alikeInSize(p, t) {
		return false
	}
	if !p.open() || !p.Began.meets(t.Began) {
		// Each spell at a silent router may be named between other neighbours.
		return (!p.open() || p.strikesWith(t.Began)) && anyPair(f.Links, p.Links, s.oneSilence)
	}
	_, fits := s.listing(p, t)
	return fits
}

// anotherKind reports whether a finding hurts other packets than an open problem, and far more or less, with no claim within the other.
// Claims on two branches of a router often share a link at first, and the lighter fault would then hide the worse.
func (s *Solver) anotherKind(p *problem, t *trial) bool {
	inside := func(some, all []verdict.Link) bool {
		return !slices.ContainsFunc(some, func(l verdict.Link) bool { return !anyPair([]verdict.Link{l}, all, s.atlas.sameLink) })
	}
	f := &t.Finding
	return p.open() && p.verdict().Only != t.shownKind() && !alikeInSize(p, t) && !inside(f.Links, p.Links) && !inside(p.Links, f.Links)
}

// sameAsShown is sameLink where the second may come from a published verdict, whose gateways have lost their sites.
func (s *Solver) sameAsShown(found, shown verdict.Link) bool {
	return s.atlas.sameLink(found, shown) || verdict.Link{Near: seam.Plain(found.Near), Far: found.Far, HiddenHops: found.HiddenHops} == shown
}

// gather gives the problem to its best finding, with the links of the others beside its own. The first finding keeps
// the id. One that has narrowed to another place gets another, or its fault would never be shown.
func (s *Solver) gather(p *problem) {
	if len(p.found) == 0 || !p.open() {
		return
	}
	slices.SortStableFunc(p.found, func(a, b *trial) int { return cmp.Compare(a.Finding.At, b.Finding.At) })
	for _, t := range s.list(p) {
		// A finding whose flows have recovered says nothing of which are one fault.
		if t.Sight == suffering {
			own := s.newProblem(t.Symptom, t.Began)
			own.take(t)
			t.Problem, own.found = own.ID, []*trial{t}
			p.life.Keep(func(id uint32, _ bool, _ []*seam.Flow) bool { return id != t.Group })
		}
	}
	p.found = slices.DeleteFunc(p.found, func(t *trial) bool { return t.Problem != p.ID })
	slices.SortStableFunc(p.found, func(a, b *trial) int { return cmp.Compare(a.Finding.standing(), b.Finding.standing()) })
	s.list(p)
}

// list gives the problem its first finding and the links of those that fit it, and returns those that do not.
func (s *Solver) list(p *problem) (apart []*trial) {
	p.take(p.found[0])
	for _, t := range p.found[1:] {
		if t.Finding.Kind != inNetwork || t.Finding.Doubt != "" {
			continue
		}
		var fits bool
		if p.Links, fits = s.listing(p, t); !fits && !p.holds(&t.Finding) {
			apart = append(apart, t)
		}
	}
	return apart
}

// standing is lowest for the finding that a verdict should show: one in no doubt, a router before its links, one direction before two.
func (f *finding) standing() int {
	switch {
	case f.Doubt != "":
		return 3
	case f.Scope == verdict.ScopeRouter:
		return 0
	case f.TwoWay:
		return 2
	}
	return 1
}

// joinHarm puts what a trial has found in the place of what was known of its suspect.
func (s *Solver) joinHarm(t *trial) {
	h := t.harm
	if t.harm = nil; h == nil && t.end != wasClean && t.end != atLimit && t.Finding.At != s.Now {
		return
	}
	if h != nil && t.Harm != nil {
		h.follow(t.Harm)
	}
	own := s.dropRejudged(t, h)
	// A trial's counts outlast the harm that a verdict was cleared of.
	stale := func(p *problem) bool {
		return p.Symptom == h.Symptom && !p.open() && h.Seen <= p.life.LastHurt.Add(settled) && s.Now.Sub(h.Seen) > settled
	}
	if h == nil || (own == nil || !own.open()) && slices.ContainsFunc(s.Problems, stale) {
		return
	}
	if t.Harm, t.Problem = h, ""; s.isEcho(h) {
		if causes := s.echoed(h); own != nil && len(causes) > 0 {
			s.release(own, h.group(), causes[0])
		}
		return
	}
	if own == nil || !own.open() || own.proved() || s.outgrows(h, own) {
		own = nil
	}
	if p := s.host(h, own); p != nil {
		t.Problem, p.Dosed = p.ID, p.Dosed || t.Dosed && h.Even
		p.News = p.News || h.News
		current := t.Sight != notSuffering && s.Now.Sub(h.Seen) <= t.stretched(settled)
		// A host that may always have been lossy would hold a wider fault's verdict open for good.
		chronic := p.Wide && !h.News && h.Place.isEnd()
		if t.panel != nil && (!p.placed() || h.Adrift) && (len(p.life.Groups) == 0 || current && !chronic && (p.Detour || !h.mayBeDetour())) {
			t.panel.ID, t.panel.Placed = h.group(), false
			p.life.Watch(t.panel, s.Now)
		}
	}
}

// dropRejudged drops the harms that a trial has judged anew as h, which may be nil. It returns the problem that they or the trial belong to.
func (s *Solver) dropRejudged(t *trial, h *harm) *problem {
	own := s.problem(t.Problem)
	for _, p := range s.Problems {
		p.Harms = slices.DeleteFunc(p.Harms, func(old *harm) bool {
			if old.Symptom != t.Symptom || old.Adrift && (h == nil || !h.Adrift) || old.Trial != t.ID && old.Place != t.Suspect {
				return false
			}
			switch {
			case h != nil && (h.Began.meets(old.Began) || h.Symptom == delay):
				h.follow(old)
				own = cmp.Or(own, p)
			case t.end == atLimit && !t.Swing.Shown:
				old.Reason = mayBeLimit
				return false
			case h == nil && t.end != wasClean:
				return false // Whether the finding or the limit explains it is for reconsider.
			}
			return true
		})
	}
	return own
}

// host adds a harm to its problem, which may be a new one, and returns that. It returns nil for harm that is no news.
func (s *Solver) host(h *harm, p *problem) *problem {
	const mostHarms = 16
	if p == nil {
		p = first(s.Problems, func(p *problem) bool { return p.open() && !p.proved() && s.shares(h, p) && !s.outgrows(h, p) })
	}
	if p == nil && (h.background(s.Now) || h.mayBeDetour() && s.Now.Sub(s.Detoured) < history) {
		return nil
	}
	if p == nil {
		p = first(s.Problems, func(p *problem) bool { return s.mayBePartOf(h, p) && !s.apart(h, p.Harms) })
	}
	// Most harm that begins with a named fault is soon shown to be its echo. Harm on the flows of a cleared name is soon placed, there or elsewhere.
	if (h.BesideFault && (p == nil || !p.open()) || p != nil && !p.open() && p.placed()) && s.Now.Sub(h.First) < s.params.Patience {
		return nil
	}
	if p == nil {
		p = s.newProblem(h.Symptom, h.Began)
		p.Detour, p.Rate, p.Excess = h.mayBeDetour() || s.besideDetour(h), h.Rate, h.Excess
	}
	s.relapse(p, h.Began)
	p.Wide, p.Harms = p.Wide || h.wide() || h.WayBack, append(p.Harms[max(0, len(p.Harms)+1-mostHarms):], h)
	return p
}

// besideDetour reports whether a delay on some of a place's flows has come up just after the witnesses of a far larger one were rerouted.
func (s *Solver) besideDetour(h *harm) bool {
	return h.Symptom == delay && !h.Even && slices.ContainsFunc(s.Problems, func(p *problem) bool {
		return p.open() && p.life.Detoured(s.Now.Add(-history), 2*h.Excess)
	})
}

// shares reports whether a harm is on a problem's witnesses: most of them cross its suspect, or it suspects the place that they are for.
func (s *Solver) shares(h *harm, p *problem) bool {
	switch {
	case p.Symptom != h.Symptom:
		return false
	case p.placed() && (anyPair(h.suspects(), p.Links, s.alike) || h.about(p.Holds) || s.endsAtPlace(h, p)), !p.placed() && p.life.Has(h.group()):
		return true
	}
	return (!p.verdict().OutOfSight() || p.placed()) && p.life.Mostly(func(f *seam.Flow) bool { return s.acrossAny(f, []place{h.Place}) })
}

// mayBePartOf puts harm that began together under one verdict, and harm that comes back under its old one.
func (s *Solver) mayBePartOf(h *harm, p *problem) bool {
	v := p.verdict()
	switch {
	case p.Symptom != h.Symptom, v.Closed != nil, p.proved(), s.outgrows(h, p):
		return false
	case !p.open() && h.Seen <= p.life.LastHurt.Add(s.params.Patience):
		return false
	case !p.open() && h.Symptom == delay && !p.asLateAs(h.Excess):
		return false // A queue that comes back is as deep as it was.
	case !p.open() && s.shares(h, p):
		return true
	case !p.open() && p.placed():
		return false
	case p.placed() && v.OutOfSight(), v.ReasonCode == unprobed && h.Began.From == 0:
		// Harm with no date fits any earlier onset, so only its ends can tie it to a place that nothing probes.
	case p.open() && p.beganWith(h) && (p.Wide || h.Symptom == delay || h.wide() && p.mayBeFirstSignOf(h)), p.open() && h.Rerouted && p.Detour:
		return true
	}
	e := v.Evidence
	return e != nil && p.unplaced() && (p.Wide || !h.wide()) && mostlyAmong(h.Reach.Sites, e.Sites) && mostlyAmong(h.Reach.Prefixes, e.Prefixes)
}

// mayBeFirstSignOf reports whether one host's unplaced trouble may be just the first sign of wider harm.
func (p *problem) mayBeFirstSignOf(h *harm) bool {
	return !p.placed() && p.Rate < 0.9 && max(p.Rate, h.Rate) < 2*min(p.Rate, h.Rate)
}

// outgrows reports whether a harm is a later fault than the placed problem, on flows that mostly avoid its place.
// A delay that is no detour outgrows a smaller one that may be, which will be closed as no fault.
func (s *Solver) outgrows(h *harm, p *problem) bool {
	if p.Detour && !h.mayBeDetour() && 2*h.Excess > 3*p.Excess {
		return true
	}
	if !p.placed() || !p.open() || p.beganWith(h) && p.couldCause(h.Rate, h.Excess) || s.endsAtPlace(h, p) {
		return false
	}
	return p.atHost() && len(h.Reach.Prefixes) > 1 || len(h.Sufferers) > 0 && !slices.ContainsFunc(p.Holds, func(o place) bool { return s.mostlyAcross(h.Sufferers, o) })
}

// endsAtPlace reports whether a harm's flows end at a router from which a problem's links lead on.
func (s *Solver) endsAtPlace(h *harm, p *problem) bool {
	return h.Adrift && (anyPair(h.suspects(), p.Links, s.alike) || slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return s.kin(l.Near, h.Place.Far) }))
}

// apart reports whether a harm and others that came before it each suffer on a way out of their own.
func (s *Solver) apart(h *harm, before []*harm) bool {
	outward := slices.DeleteFunc(slices.Clone(before), func(o *harm) bool { return !o.Outward || !o.wide() })
	return h.Outward && h.wide() && len(outward) > 0 &&
		!slices.ContainsFunc(outward, func(o *harm) bool { return o.Began.atOnce(h.Began) || anyPair(o.suspects(), h.suspects(), s.meet) })
}

// reconsider lets go of a problem's harms and witnesses that have since been explained.
func (s *Solver) reconsider(p *problem) {
	harms := p.Harms
	p.Harms = nil
	for _, h := range harms {
		switch by, explained := s.explanation(p, h.Sufferers); {
		case p.life.Phase == incident.Hurt && p.life.Recovered(h.group()), s.Now.Sub(h.Seen) > harmFor && !h.Adrift:
		case explained:
			s.release(p, h.group(), by)
		case s.isEcho(h):
			if causes := s.echoed(h); len(causes) > 0 {
				s.release(p, h.group(), causes[0])
			}
		case p.proved():
			// The problem has been placed, and this is something else. It is shown if a trial finds it again.
		default:
			p.Harms = append(p.Harms, h)
		}
	}
	var by *problem
	had, elsewhere := len(p.life.Groups), true
	if left := p.life.Keep(func(_ uint32, placed bool, flows []*seam.Flow) bool {
		o, explained := s.explanation(p, flows)
		elsewhere = elsewhere && explained && o != nil && o != p
		if explained = explained && (!placed || p.atHost() && !p.wasNamed() && o != nil && p.Began.meets(o.Began)) && o != p; explained {
			by = cmp.Or(by, o)
		}
		return !explained
	}); left == 0 && had > 0 {
		s.end(p, by)
	}
	if had > 0 && elsewhere && !p.proved() {
		p.life.Retract(s.Now)
	}
	if p.Detour && s.Now.Sub(p.Began.At) > history+2*s.params.Patience {
		s.Detoured = s.Now
		s.end(p, nil) // Flows take the longer way for their usual one by now.
	}
}

// release drops one group of witnesses, whose harm belongs to another problem or is no fault. The problem ends with its last.
func (s *Solver) release(p *problem, group uint32, by *problem) {
	if by != p && !p.placed() && p.life.Keep(func(id uint32, _ bool, _ []*seam.Flow) bool { return id != group }) == 0 {
		s.end(p, by)
	}
}

// end closes a problem that is part of another, or with none, that has proved to be no fault.
func (s *Solver) end(p, into *problem) {
	if into != nil {
		p.life.Merge(into.life, s.Now)
	} else {
		p.life.Close(verdict.NoFault, verdict.Closing{At: s.Now})
	}
}

// explanation reports whether findings or limits explain most of some flows of a problem, and returns the problem of those findings if they have one.
func (s *Solver) explanation(p *problem, flows []*seam.Flow) (by *problem, explained bool) {
	faults, benign := 0, 0
	for _, f := range flows {
		switch {
		case s.found[p.Symptom].any(f, func(t *trial) bool {
			o := s.problem(t.Problem)
			if o == nil || !slices.Contains(o.found, t) || !o.open() || t.hides(p) || !o.couldCause(p.Rate, p.Excess) {
				return false
			}
			by = cmp.Or(by, o)
			return true
		}):
			faults++
		case s.found[p.Symptom].any(f, func(t *trial) bool { return t.dismisses(p) }),
			p.Symptom == loss && s.limited.any(f, func(l *limit) bool { return l.Shown > 1 && l.Until.Add(-limitFor) > p.Began.At }):
			benign++
		}
	}
	if 2*faults > len(flows) {
		return by, true
	}
	return nil, 4*benign > 3*len(flows)
}

// dismisses reports whether a finding shows that a problem's harm on its flows is no fault. A trial that comes late
// finds a fault in its flows' past, and takes it for a target that was always lossy, so that does not count against news.
func (t *trial) dismisses(p *problem) bool {
	if !t.Finding.Quiet || t.Finding.Undosed {
		return false
	}
	if t.foundSickAgent() {
		return slices.ContainsFunc(t.Members, func(m *member) bool {
			return m.Flow.Agent != t.Suspect.Site && slices.Contains(t.Finding.Sites, m.Flow.Site)
		}) || !p.News
	}
	return !p.News || t.Symptom == delay || !t.Live
}

func (t *trial) foundSickAgent() bool { return t.Finding.Quiet && t.Suspect.Kind == agent }

func mostlyAmong[T comparable](some, all []T) bool {
	n := 0
	for _, x := range some {
		if slices.Contains(all, x) {
			n++
		}
	}
	return 2*n > len(some)
}
