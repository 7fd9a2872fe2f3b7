package solve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/verdict"
)

// One fault shows in many trials: at its link, at that link's other addresses, and at every link
// whose flows' replies cross it. Filing puts them all under one incident, since each id is a page.

// A folder holds what bears out one incident at this cut.
type folder struct {
	// found are those of its trials that have a finding, the best first.
	trials, found []*trial
	worries       []*worry
	// echoShare is the most traffic whose replies were seen to cross it.
	echoShare float64
	// echoes are the worries that were put down to those replies.
	echoes []*worry
}

// file finds the incident of each finding and worry.
func (s *Solver) file() map[int]folder {
	folders := map[int]folder{}
	for _, w := range s.Worries {
		s.part(w)
	}
	for _, t := range s.Trials {
		if f := &t.Finding; f.placed() && !f.Quiet && !f.vague() {
			s.settleLoan(t)
		}
	}
	for _, t := range s.Trials {
		if t.Finding.Quiet || t.Finding.vague() || s.engulfed(t) {
			continue
		}
		if t.Finding.placed() {
			s.fileFinding(t)
		}
		f := folders[t.Incident]
		f.trials = append(f.trials, t)
		folders[t.Incident] = f
	}
	for _, in := range s.Incidents {
		s.gather(in, folders)
	}
	for _, w := range s.Worries {
		s.fileWorry(w, folders)
	}
	for _, t := range s.Trials {
		if f := &t.Finding; f.vague() && !f.Quiet || f.Undosed && (t.Incident != 0 || t.overdue(s.Now, t.Began)) {
			w := s.asWorry(t)
			s.part(w)
			s.fileWorry(w, folders)
			t.Incident = w.Incident
		}
	}
	return folders
}

// vague reports whether the finding is a whole site or area, which a fault elsewhere could make suffer too.
func (f *finding) vague() bool { return f.Kind == atEnd && f.Reason != "" && f.Reason != loneTarget }

// engulfed reports whether a target began to suffer with wider harm, and no more than that could make it.
// A target has few flows, and by chance the replies of all of them may take one bad way.
func (s *Solver) engulfed(t *trial) bool {
	own := s.incident(t.Incident)
	if t.Finding.Kind != atEnd || own != nil && own.placed() {
		return false
	}
	return slices.ContainsFunc(s.Incidents, func(in *incident) bool {
		if in == own && in.Absorbed == s.Now && !s.hasWorries(in) {
			return false // It has taken the place of that harm, so it must carry the verdict on.
		}
		return in.Symptom == t.Symptom && in.Wide && in.Began.meets(t.Began) && t.Finding.Rate < 0.9 &&
			within(t.Symptom, t.Finding.Rate, t.Excess, in.Rate, in.Excess)
	})
}

func (s *Solver) fileFinding(t *trial) {
	own := s.incident(t.Incident)
	if own != nil && own.open() && t.hides(own) && !own.holds(&t.Finding) {
		s.leave(t, own)
		own = nil
	}
	settled := own != nil && own.placed() && t.Filed == t.Finding.At
	in := first(s.Incidents, func(in *incident) bool {
		// A router that is named later gathers the verdicts of its links.
		return (!settled || len(in.Routers)+len(t.Finding.Routers) > 0) && s.touches(in, t)
	})
	switch {
	case in != nil:
	case settled, own != nil && own.placed() && own.unplaced() && !own.Firm && t.Filed != 0 && t.Finding.Kind == inNetwork:
		in = own
	case own != nil && !own.placed() && (t.Finding.Kind == inNetwork || !s.hasWorries(own)):
		in = own
	case t.Finding.Kind == inNetwork:
		in = first(s.Incidents, func(in *incident) bool {
			return s.foretold(in, t) || in.Symptom == t.Symptom && s.lost(in, t.Finding.Holds)
		})
	}
	if in == nil {
		// Another place is another fault, so that a silence on the old id cannot hide it.
		in = s.newIncident(t.Symptom, t.Began)
	}
	if own != nil && own != in {
		own.Absorbed = s.Now
	}
	if t.Incident, t.Filed = in.ID, t.Finding.At; in.unplaced() {
		in.take(t)
		in.Verdict.ReasonCode = ""
	}
}

// gather gives the incident to its best finding, with the links of the others beside its own. The first finding keeps
// the id. One that has narrowed to another place gets another, or its fault would never be shown.
func (s *Solver) gather(in *incident, folders map[int]folder) {
	f := folders[in.ID]
	found := slices.DeleteFunc(slices.Clone(f.trials), (*trial).testing)
	if len(found) == 0 {
		return
	}
	slices.SortStableFunc(found, func(a, b *trial) int { return cmp.Compare(a.Finding.At, b.Finding.At) })
	for _, t := range s.list(in, found) {
		// A repair ends them one by one, and the one that joined two may go first.
		if s.Now.Sub(in.Mended) > fadesAfter {
			own := s.newIncident(t.Symptom, t.Began)
			own.take(t)
			t.Incident, folders[own.ID] = own.ID, folder{trials: []*trial{t}, found: []*trial{t}}
		}
	}
	f.found = slices.DeleteFunc(found, func(t *trial) bool { return t.Incident != in.ID })
	slices.SortStableFunc(f.found, func(a, b *trial) int { return cmp.Compare(a.Finding.standing(), b.Finding.standing()) })
	s.list(in, f.found)
	folders[in.ID] = f
}

// list gives the incident the first finding and the links of those that fit it, and returns those that do not.
func (s *Solver) list(in *incident, found []*trial) (apart []*trial) {
	in.take(found[0])
	for _, t := range found[1:] {
		if t.Finding.Kind != inNetwork || t.Finding.Doubt != "" {
			continue
		}
		var fits bool
		if in.Links, fits = s.listing(in, t); !fits && !in.holds(&t.Finding) {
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

func first[T any](list []*T, wanted func(*T) bool) *T {
	if i := slices.IndexFunc(list, wanted); i >= 0 {
		return list[i]
	}
	return nil
}

func (s *Solver) hasWorries(in *incident) bool {
	return slices.ContainsFunc(s.Worries, func(w *worry) bool { return w.Incident == in.ID })
}

// foretold reports whether harm that has no place yet may be what a trial has now placed.
func (s *Solver) foretold(in *incident, t *trial) bool {
	if in.placed() && !anyPair(in.Links, t.Finding.Links, s.meet) {
		return false // Its own trial may well find the place again.
	}
	return in.Symptom == t.Symptom && in.unplaced() && !in.Firm && in.open() && in.Wide && in.Began.meets(t.Began) &&
		within(t.Symptom, in.Rate, in.Excess, t.Finding.Rate, t.Excess)
}

// within reports whether a fault of the second size could cause harm of the first. A round trip may cross it twice.
func within(sym symptom, rate float64, excess time.Duration, faultRate float64, faultExcess time.Duration) bool {
	if sym == delay {
		return excess < 3*faultExcess
	}
	return rate < 3*faultRate
}

// touches reports whether a trial's finding is the incident's fault: the same place, or another side of
// the same link, router or silence that began with it.
func (s *Solver) touches(in *incident, t *trial) bool {
	f := &t.Finding
	if in.Symptom != t.Symptom || s.laterWayIn(in, t) {
		return false
	}
	if in.holds(f) || anyPair(f.Links, in.Links, s.atlas.sameLink) {
		return true
	}
	if !in.open() || !in.Began.meets(t.Began) || max(f.Rate, in.Rate) >= 3*min(f.Rate, in.Rate) {
		return false
	}
	_, fits := s.listing(in, t)
	return fits
}

func (in *incident) holds(f *finding) bool {
	return slices.ContainsFunc(f.Holds, func(p place) bool { return slices.Contains(in.Holds, p) })
}

func (s *Solver) fileWorry(w *worry, folders map[int]folder) {
	if w.Incident == 0 && w.total() && w.Partial > w.Began.To && len(s.causes(w)) > 0 {
		// Its date is that of the echo which it has come on top of.
		w.Began = period{w.Partial.Add(-s.params.Window / 2), w.Partial, w.Seen}
	}
	w.Rerouted = w.Rerouted || s.stirred(w.Began.At) || w.Symptom == delay && !w.Even && s.stirredBefore(w.Began.At)
	causes, own := s.echoed(w), s.incident(w.Incident)
	if w.Echo = w.Echo && !w.total() || s.isEcho(w, causes); w.Echo {
		if s.absorb(w); len(causes) == 1 && w.wide() {
			f := folders[causes[0].ID]
			f.echoShare, f.echoes = max(f.echoShare, w.Reach.Share), append(f.echoes, w)
			folders[causes[0].ID] = f
		}
		w.Incident = 0
		return
	}
	if own == nil || own.placed() && (own.Verdict.Ended > w.Began.At || len(folders[own.ID].found) > 0) {
		if w.Incident = 0; w.background() {
			return
		}
		w.Incident = s.incidentFor(w).ID
	}
	if s.apart(w, folders[w.Incident].worries) {
		in := s.newIncident(w.Symptom, w.Began)
		w.Incident, in.Wide = in.ID, true
	}
	if len(causes) > 0 && !w.Outward {
		w.Reason = verdict.MayBeEcho
	}
	f := folders[w.Incident]
	f.worries = append(f.worries, w)
	folders[w.Incident] = f
}

// causes returns the placed faults that the replies of a worry's flows may cross.
func (s *Solver) causes(w *worry) (causes []*incident) {
	for _, in := range s.Incidents {
		// Flows that end at a router are no echo. Only a name that stands may speak for them.
		if (!w.Harm.Adrift || in.Verdict.State == verdict.Named) && s.coincide(in, w) && within(w.Symptom, w.Rate, w.Excess, in.Rate, in.Excess) {
			causes = append(causes, in)
		}
	}
	return causes
}

// coincide reports whether a fault inside the network began with a worry, and has not ended well before it.
func (s *Solver) coincide(in *incident, w *worry) bool {
	if v := &in.Verdict; in.Symptom != w.Symptom || !in.InNetwork || in.Began.From > w.Began.To || v.Ended != 0 && w.Seen > v.Ended.Add(s.params.Window) {
		return false
	}
	if w.Symptom == delay && w.WayBack && !w.Even && in.asLateAs(2*w.Excess) {
		return true // Its figure may be that of round trips which cross it twice.
	}
	// A reroute may bring replies to an old fault, and the pauses between bursts hide when harm began.
	return in.beganWith(w) || w.Rerouted || in.Bursts && (!w.total() || w.Harm.Bursts)
}

// beganWith takes a delay of the same size for the same one, since a delay's onset is known only from a gauge.
func (in *incident) beganWith(w *worry) bool {
	return in.Began.meets(w.Began) || w.Symptom == delay && in.asLateAs(w.Excess)
}

func (in *incident) asLateAs(excess time.Duration) bool {
	return math.Abs(float64(excess)/float64(in.Excess)-1) < 0.25
}

// isEcho reports whether a worry needs no verdict of its own. Harm that fits all flows of a place on its
// way out may well be one more fault, and so may any that fits a place where several faults have begun.
func (s *Solver) isEcho(w *worry, causes []*incident) bool {
	if slices.ContainsFunc(causes, func(in *incident) bool { return s.sameWire(w, in) || !w.Outward && s.hostedBehind(w, in) }) {
		return true
	}
	if s.outweighs(w, causes) {
		return false
	}
	if len(causes) > 0 && !w.Outward && w.WayBack || len(causes) == 1 && !w.Even && !w.Sure {
		return true
	}
	adjoin := func(a, b verdict.Link) bool { return s.kin(a.Far, b.Near) || s.kin(a.Near, b.Far) }
	return !w.Outward && slices.ContainsFunc(causes, func(in *incident) bool { return anyPair(w.suspects(), in.Links, adjoin) })
}

// sameWire reports whether a worry's flows may cross the named fault itself, under other addresses.
func (s *Solver) sameWire(w *worry, in *incident) bool {
	suspects := w.suspects()
	return s.atRouter(suspects, in.Routers) || anyPair(suspects, in.Links, func(a, b verdict.Link) bool {
		return s.oneLink(a, b) || s.opposite(a, b) || s.oneSilence(a, b) && in.Began.atOnce(w.Began)
	})
}

// apart reports whether a worry and others that were filed before it each suffer on a way out of their own.
func (s *Solver) apart(w *worry, filed []*worry) bool {
	outward := slices.DeleteFunc(slices.Clone(filed), func(o *worry) bool { return !o.Outward || !o.wide() })
	return w.Outward && w.wide() && len(outward) > 0 && !slices.ContainsFunc(outward, func(o *worry) bool {
		return o.Began.atOnce(w.Began) || anyPair(o.suspects(), w.suspects(), s.meet)
	})
}

// echoes reports whether a trial is after the replies that cross a placed fault.
func (s *Solver) echoes(w *worry) bool {
	return !w.Outward && (w.WayBack || w.Reason == noDirection) && len(s.causes(w)) > 0
}

// incidentFor puts harm that began together under one verdict, and harm that comes back under its old one.
func (s *Solver) incidentFor(w *worry) *incident {
	in := first(s.Incidents, func(in *incident) bool {
		switch {
		case in.Symptom != w.Symptom, s.outgrows(w, in):
			return false
		case s.lost(in, w.Tried):
			return true
		case !in.unplaced() || in.placed() && !in.open():
			return !in.open() && w.about(in.Holds) && w.Seen > in.Verdict.Ended.Add(s.params.Window)
		case in.Verdict.ReasonCode == unprobed && w.Began.From == 0:
			// Harm with no date fits any earlier onset, so only its ends can tie it to a place that nothing probes.
		case in.open() && ((in.Wide || w.Symptom == delay || w.wide() && in.mayBePartOf(w)) && in.beganWith(w) || w.Rerouted && in.Verdict.ReasonCode == verdict.Rerouted):
			return true
		}
		e := in.Verdict.Evidence
		return e != nil && (in.Wide || !w.wide()) && mostlyAmong(w.Reach.Sites, e.Sites) && mostlyAmong(w.Reach.Prefixes, e.Prefixes)
	})
	if in == nil {
		in = s.newIncident(w.Symptom, w.Began)
	}
	in.Wide = in.Wide || w.wide() || w.WayBack
	return in
}

// mayBePartOf reports whether one host's unplaced trouble may be just the first sign of wider harm.
func (in *incident) mayBePartOf(w *worry) bool {
	return !in.placed() && in.Rate < 0.9 && max(in.Rate, w.Rate) < 2*min(in.Rate, w.Rate)
}

func mostlyAmong[T comparable](some, all []T) bool {
	n := 0
	for _, x := range some {
		if slices.Contains(all, x) {
			n++
		}
	}
	return 2*n > len(some)
}
