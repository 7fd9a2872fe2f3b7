package solve

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// An incident is one fault's verdict, for as long as findings or worries bear it out, and a while after.
type incident struct {
	ID      int
	Symptom symptom
	Verdict verdict.Verdict
	// Began is that of its latest spell. Forward is the last time that it might have been on a way out.
	Began   period
	Forward clock.Time
	// Holds, Links and Routers are those of its findings, if it has had any.
	Holds                     []place
	Links                     []verdict.Link
	Routers                   []netip.Addr
	InNetwork, TwoWay, Bursts bool
	// Firm is set once a name has stood for so long that another place must be another fault.
	Firm bool
	// Was holds the links of a firm name that has been refuted.
	Was []verdict.Link
	// Loan is set while it has been reopened for harm that may yet prove to be elsewhere.
	Loan *loan
	// BesideReroute is set on a delay that the routes which changed as it began do not explain.
	BesideReroute bool
	// Wide is set if it is more than one host's trouble.
	Wide   bool
	Rate   float64
	Excess time.Duration
	// Borne is when something last bore it out, and Absorbed when such a thing last went with no proof of repair.
	Borne, Absorbed clock.Time
	// Mended is when one of its findings last healed.
	Mended  clock.Time
	Earlier []figures
	// Counted holds the places of its findings, once it has had several, and Recount is when their census is due.
	Counted []place
	Recount clock.Time
	Toll    toll
	// Deserted is set if all its sites have been silent since it was last in sight.
	Deserted bool
	// Harms are what its vigils test, and Guarded is when it last needed them.
	Harms   []harm
	Guarded clock.Time
	// Lost is set while they alone keep it open, and Why is the last reason that its worries gave.
	Lost bool
	Why  verdict.ReasonCode
	// Rhythm is that of all its trials and vigils.
	Rhythm rhythm
	// Rang is that of its worries. Blinked is when it was last out of sight, and Idle how long it has been while its sites reported.
	Rang, Blinked clock.Time
	Idle          time.Duration
}

type figures struct {
	Loss, AddedDelayMs float64
	Evidence           *verdict.Evidence
}

const (
	// A way back is named wayBackAfter its onset, and only if nothing has spoken for a way out for wayBackAlone.
	wayBackAfter, wayBackAlone = 30 * time.Second, 12 * time.Second
	// Its name is withdrawn once no trial has seen the harm for wayBackFor.
	wayBackFor = 45 * time.Second
	// Fewer than wayBackPrefixes may be hosts that fell ill together.
	wayBackPrefixes = 3
	// leastWayBack is the least delay that is put down to a way back. Branches of one route may differ by less.
	leastWayBack = 8 * time.Millisecond
	// These span the longest that a repair takes to prove.
	remembered, rememberEvery = 3, 20 * time.Second
)

func (in *incident) placed() bool { return len(in.Holds) > 0 }
func (in *incident) unplaced() bool {
	return !in.placed() || in.Verdict.ReasonCode == refuted || in.Lost
}
func (in *incident) open() bool { return in.Verdict.State != verdict.Cleared }

func (s *Solver) incident(id int) *incident {
	return first(s.Incidents, func(in *incident) bool { return in.ID == id })
}

func verdictID(n int) string { return fmt.Sprint("v-", n) }

func (s *Solver) newIncident(sym symptom, began period) *incident {
	s.LastIncident++
	in := &incident{ID: s.LastIncident, Symptom: sym, Began: began, Forward: s.Now}
	in.Verdict = verdict.Verdict{ID: verdictID(in.ID), Symptom: [symptoms]verdict.Symptom{verdict.Loss, verdict.Delay}[sym], Since: began.At}
	s.Incidents = append(s.Incidents, in)
	return in
}

// publish brings every incident's verdict up to date, and returns them.
func (s *Solver) publish(passed time.Duration) []verdict.Verdict {
	folders := s.file()
	var verdicts []verdict.Verdict
	var listed []*incident
	for _, in := range s.Incidents {
		if s.age(in, passed) && s.update(in, folders[in.ID]) && s.age(in, 0) {
			s.survey(in, folders[in.ID])
			v := in.shown()
			if v.Watermark = s.Now; v.EndUnseen {
				v.Ended = 0
			}
			verdicts, listed = append(verdicts, v), append(listed, in)
		} else if in.Idle > retiredFor {
			s.abandon(in)
		}
	}
	s.Incidents = listed
	s.release()
	return verdicts
}

// update reports whether the incident is still listed. One that goes with no proof of repair is not called cleared.
func (s *Solver) update(in *incident, f folder) bool {
	v := &in.Verdict
	for _, w := range f.worries {
		in.Rang = max(in.Rang, w.Rang)
		in.Rhythm.add(w.Rhythm)
	}
	for _, t := range f.trials {
		in.Rhythm.add(t.Rhythm)
		t.Rhythm = in.Rhythm
	}
	if in.open() && slices.ContainsFunc(f.trials, func(t *trial) bool { return t.testing() && t.Hopeful }) {
		v.Ended = 0 // One finding's repair is not another's.
	}
	switch {
	case len(f.found) > 0 && v.State == verdict.Named && s.Now.Sub(in.Mended) < fadesAfter/2:
		// A repair ends its findings one by one. The last to go need not be the best.
	case len(f.found) > 0:
		s.located(in, f.found)
		v.Impact.TrafficShare = min(1, max(v.Impact.TrafficShare, f.echoShare))
	case v.State == verdict.Named && v.Ended == 0 && slices.ContainsFunc(f.trials, func(t *trial) bool { return t.retrying(s.Now) }):
	case in.placed() && in.open() && v.Ended == 0 && len(f.trials)+len(f.worries) > 0:
		in.refute()
		in.resize(f.worries)
	case len(f.worries) > 0:
		s.worried(in, f.worries)
	case v.State == "", in.open() && v.Ended == 0 && in.Absorbed == s.Now:
		return false
	case in.open() && v.Ended == 0:
		in.Borne = s.Now
		return s.keepVigil(in, nil)
	default:
		if in.open() {
			in.clear()
		}
		return s.Now.Sub(in.Borne) <= s.params.Linger
	}
	in.Borne, in.Lost, v.Ended, v.EndUnseen = s.Now, false, 0, false
	if in.remember(); len(f.found) > 0 || len(f.worries) == 0 {
		return true
	}
	in.note(f.worries)
	return len(f.trials) > 0 || !s.neglected(f.worries) || s.keepVigil(in, f.worries)
}

// resize gives a name that was taken back the figures of its worst worry, since they decide whether it pages.
func (in *incident) resize(worries []*worry) {
	if len(worries) == 0 {
		return
	}
	w := slices.MaxFunc(worries, func(a, b *worry) int { return cmp.Compare(a.Rate*a.Reach.Share, b.Rate*b.Reach.Share) })
	if v := &in.Verdict; in.Symptom == loss && v.Impact != nil && w.Seen > v.Measured {
		reach := w.Reach
		reach.Share = max(reach.Share, v.Impact.TrafficShare)
		in.size(w.Rate, reach, w.Seen, w.Evidence)
	}
}

// clear ends the incident. Its last figures were measured partly after the repair, so it takes earlier ones.
func (in *incident) clear() {
	v := &in.Verdict
	v.State, v.ReasonCode, in.Lost, in.Harms, in.Loan = verdict.Cleared, "", false, nil, nil
	v.Measured = min(v.Measured, v.Ended)
	for _, was := range in.Earlier {
		if v.Evidence.To > v.Ended {
			e := *was.Evidence
			e.Series = v.Evidence.Series
			v.Loss, v.AddedDelayMs, v.Evidence = was.Loss, was.AddedDelayMs, &e
		}
	}
	in.Earlier = nil
}

// remember keeps the figures of a few earlier times, newest first.
func (in *incident) remember() {
	if v := &in.Verdict; v.Evidence != nil && (in.Earlier == nil || v.Evidence.To.Sub(in.Earlier[0].Evidence.To) >= rememberEvery) {
		e := *v.Evidence
		e.Series = nil
		in.Earlier = slices.Insert(in.Earlier[:min(len(in.Earlier), remembered-1)], 0, figures{v.Loss, v.AddedDelayMs, &e})
	}
}

// resume starts another spell if the incident had cleared.
func (s *Solver) resume(in *incident, began period) {
	if !in.open() {
		// The flows' past may reach into the last spell.
		in.Began, in.Forward, in.Verdict.Since, in.BesideReroute = began, s.Now, max(began.At, in.Verdict.Ended), false
	}
}

func (in *incident) take(t *trial) {
	f := &t.Finding
	in.Holds, in.Links, in.Routers, in.Rate, in.Excess = f.Holds, f.Links, f.Routers, f.Rate, t.Excess
	in.InNetwork, in.TwoWay, in.Bursts, in.Wide = f.Kind == inNetwork, f.TwoWay, f.Bursts, f.Kind == inNetwork
	in.Harms = []harm{harmOf(t)}
}

// located takes the verdict from the findings, of which the first is the best.
func (s *Solver) located(in *incident, placed []*trial) {
	t := placed[0]
	f, v := &t.Finding, &in.Verdict
	s.resume(in, t.Began)
	related := func(a, b verdict.Link) bool {
		return s.alike(a, b) || s.oneLink(a, b) || s.opposite(a, b) || s.oneSilence(a, b)
	}
	if in.Was != nil && len(f.Links) > 0 && !anyPair(f.Links, in.Was, related) {
		// The claim has narrowed to another place, which a silence on the old id must not hide.
		s.LastIncident++
		in.Was, in.Earlier, v.ID = nil, nil, verdictID(s.LastIncident)
	}
	if in.Firm = in.Firm || s.Now.Sub(f.At) > s.params.Window; in.Firm {
		in.Loan = nil
	}
	v.State, v.Place, v.ReasonCode, v.Candidates = verdict.Named, f.Place, "", nil
	if len(in.Links) > len(f.Links) {
		if v.Links = in.Links; v.Scope == verdict.ScopeLink {
			v.Scope = verdict.ScopeSegment
		}
	}
	if f.Doubt != "" {
		in.doubt(f.Doubt, f.Place)
	}
	s.recount(in, placed)
	reach := s.reach(t)
	for _, o := range placed {
		reach.Share = max(reach.Share, s.reach(o).Share)
	}
	in.size(f.Loss, reach, f.Measured, f.Evidence)
}

// recount has the first finding's census cover all findings, so that a flow which crosses several counts once.
// It waits until they have stood for a while, since the answers to two censuses would be added up.
func (s *Solver) recount(in *incident, found []*trial) {
	if len(found) == 1 && in.Counted == nil {
		return
	}
	var holds []place
	for _, t := range found {
		holds = append(holds, t.Finding.Holds...)
	}
	if !slices.Equal(holds, in.Counted) {
		in.Counted, in.Recount = holds, s.Now.Add(s.params.Patience/2)
	}
	if t := found[0]; in.Recount != 0 && s.Now >= in.Recount && t.Finding.Kind == inNetwork {
		t.Reach, t.order.Census, in.Recount = seam.Reach{}, s.atlas.through(holds), 0
	}
}

// reach returns the traffic that a finding hurts. Until the census is back, that goes by its gauge and its panel.
func (s *Solver) reach(t *trial) seam.Reach {
	reach, f := t.Reach, &t.Finding
	if reach.Flows == 0 && f.Evidence != nil {
		reach.Sites, reach.Prefixes = f.Evidence.Sites, f.Evidence.Prefixes
		// The first may be a direction that only flows between agents take. A later one may have no gauge but that of all links into its far end.
		for _, p := range f.Holds {
			if g := s.Gauges.nearest(p); g != nil {
				reach.Share = cmp.Or(reach.Share, float64(g.Share)/1e6)
			}
		}
	}
	if f.Kind == inNetwork && t.Extent > 2*reach.Share {
		reach.Share = t.Extent
	}
	return reach
}

func (in *incident) doubt(reason verdict.ReasonCode, was verdict.Place) {
	v := &in.Verdict
	if len(was.Links)+len(was.Prefixes)+len(was.Sites) > 0 {
		v.Candidates = []verdict.Place{was}
	}
	v.State, v.Place, v.ReasonCode = verdict.Undetermined, verdict.Place{}, reason
}

// size gives the verdict its figures, and its evidence with the ends that suffer.
func (in *incident) size(rate float64, reach seam.Reach, at clock.Time, proof *verdict.Evidence) {
	v := &in.Verdict
	if v.Measured = at; in.Symptom == loss {
		v.Loss = math.Round(min(1, rate)*1e4) / 1e4
	} else {
		v.AddedDelayMs = math.Round(float64(in.Excess)/float64(time.Millisecond)*10) / 10
	}
	sites, prefixes := distinct(slices.Clone(reach.Sites), cmp.Compare), distinct(slices.Clone(reach.Prefixes), netip.Prefix.Compare)
	v.Impact = &verdict.Impact{TrafficShare: min(1, reach.Share), Sites: len(sites), Prefixes: max(len(prefixes), int(math.Ceil(reach.PrefixCount-1e-6)))}
	if proof != nil {
		e := *proof
		e.Sites, e.Prefixes, e.PrefixCount = sites, prefixes[:min(len(prefixes), seam.MaxPrefixes)], v.Impact.Prefixes
		if in.Symptom == loss {
			// The loss is measured more often than its proof is renewed.
			e.Low, e.High = min(e.Low, v.Loss), max(e.High, v.Loss)
		}
		v.Evidence = &e
	}
}

// worried shows harm that has no place. It is a return path once nothing on a way out could be its cause, and its hosts are well.
func (s *Solver) worried(in *incident, worries []*worry) {
	rank := func(w *worry) int {
		return slices.Index([]bool{w.Outward && w.wide(), w.wide() && w.Reason != verdict.MayBeEcho, w.wide(), true}, true)
	}
	slices.SortStableFunc(worries, func(a, b *worry) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b.Rate*b.Reach.Share, a.Rate*a.Reach.Share))
	})
	main := worries[0]
	reach, back, seen := seam.Reach{Share: max(main.Reach.Share, s.sumApart(worries))}, verdict.Place{Scope: verdict.ScopeReturnPath}, clock.Time(0)
	var replied []string
	for _, w := range worries {
		reach.Sites, reach.Prefixes, seen = append(reach.Sites, w.Reach.Sites...), append(reach.Prefixes, w.Reach.Prefixes...), max(seen, w.Seen)
		if back.Sites, back.Prefixes = append(back.Sites, w.Sites...), append(back.Prefixes, w.Prefixes...); w.WayBack {
			replied = append(replied, w.Reach.Sites...)
		}
	}
	back.Sites, back.Prefixes = distinct(back.Sites, cmp.Compare), distinct(back.Prefixes, netip.Prefix.Compare)
	v := &in.Verdict
	if in.open() && v.Impact != nil {
		// Each trial sees a part, and the gauges read low while trials load their flows.
		reach.Share = max(reach.Share, v.Impact.TrafficShare)
	}
	s.resume(in, main.Began)
	in.Holds, in.Routers, in.InNetwork, in.Firm, in.Rate, in.Excess = nil, nil, false, false, main.Rate, main.Excess
	in.size(main.Rate, reach, seen, main.Evidence)
	if s.mayBeForward(in, main, replied) {
		in.Forward = s.Now
	}
	rerouted := in.Symptom == delay && slices.ContainsFunc(worries, func(w *worry) bool { return w.Rerouted })
	in.BesideReroute = s.besideReroute(in, main)
	ripe := s.Now.Sub(in.Began.At) >= wayBackAfter && s.Now.Sub(in.Forward) >= wayBackAlone && s.goesOn(worries)
	switch {
	case v.State == verdict.Named && !main.Sure && !rerouted && s.Now.Sub(seen) <= wayBackFor:
	case (len(back.Prefixes) >= wayBackPrefixes || in.Symptom == delay && len(back.Prefixes) > 0) && ripe && !rerouted && in.Began.From != 0 &&
		(in.Symptom == loss || in.Excess >= leastWayBack && !s.stirredBefore(in.Began.At)):
		v.State, v.Place, v.ReasonCode, v.Candidates = verdict.Named, back, "", nil
	default:
		v.State, v.Place, v.ReasonCode, v.Candidates = verdict.Undetermined, verdict.Place{}, main.Reason, candidatesOf(worries)
		if e := v.Evidence; len(v.Candidates) == 0 && e != nil {
			v.Candidates = []verdict.Place{{Scope: verdict.ScopeReturnPath, Sites: e.Sites, Prefixes: e.Prefixes}}
		}
		if main.Reason == mayBeEnds {
			v.ReasonCode = cmp.Or(main.AtLast, mayBeEnds)
		}
		if rerouted && (!main.Outward || in.Excess < 2*slightDetour) {
			v.ReasonCode = verdict.Rerouted
		}
		if in.BesideReroute && v.ReasonCode == verdict.Rerouted {
			v.ReasonCode = onWayBack
		}
	}
	in.Why = v.ReasonCode
}

// goesOn reports whether some harm is still there. Its trials end long before a way back may be named, and then its gauges tell.
func (s *Solver) goesOn(worries []*worry) bool {
	return slices.ContainsFunc(worries, func(w *worry) bool {
		lately := func(h seam.Harm) bool { return s.Now.Sub(h.At) <= s.params.Patience }
		age, g := s.Now.Sub(w.Seen), s.Gauges.nearest(w.Tried[len(w.Tried)-1])
		return age <= s.params.Patience || age <= wayBackAfter && g != nil && slices.ContainsFunc(g.Meters[w.Symptom].Witnesses, lately)
	})
}

// candidatesOf lists each worry's likeliest place before any other's next, since they may be several faults.
func candidatesOf(worries []*worry) (places []verdict.Place) {
	for i := range maxOpen {
		for _, w := range worries {
			if i < len(w.Candidates) && len(places) < 2*maxOpen {
				places = withPlace(places, w.Candidates[i])
			}
		}
	}
	return places
}

// mayBeForward reports whether harm to some sites' replies may be a fault that other flows cross on their way out.
// Those come from other sites than the flows whose replies cross it.
func (s *Solver) mayBeForward(in *incident, main *worry, sites []string) bool {
	return slices.ContainsFunc(s.Incidents, func(o *incident) bool { return s.coincide(o, main) }) ||
		slices.ContainsFunc(s.Worries, func(w *worry) bool {
			return w.Symptom == in.Symptom && w.Began.meets(in.Began) && !w.background() &&
				(w.Outward || w.Traced || !w.WayBack && w.wide() && (w.Even || !mostlyAmong(w.Reach.Sites, sites)))
		})
}

func distinct[T comparable](list []T, compare func(a, b T) int) []T {
	slices.SortFunc(list, compare)
	return slices.Compact(list)
}
