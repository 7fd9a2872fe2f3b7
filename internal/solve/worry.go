package solve

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A worry is harm that a trial saw and could not place. It lasts while the gauges that rang for it stay up.
type worry struct {
	Symptom symptom
	Trial   seam.TrialID
	// Tried ends with the suspect whose flows were seen to suffer.
	Tried  []place
	Reason verdict.ReasonCode
	// AtLast is shown in place of the reason mayBeEnds, if it is set.
	AtLast verdict.ReasonCode
	// WayBack is set if no place on the way out fits, and Outward if something speaks for the way out.
	WayBack, Outward bool
	// Even is set if all of the suspect's flows suffer. Replies that cross a fault elsewhere are mostly a part of them.
	Even bool
	// Spares is set if other flows to the same targets are well.
	Spares bool
	// Sure is set if so much speaks for the way out that chance, over many looks at many echoes, would not.
	Sure bool
	// Rerouted is set if routes changed as it began, and Echo if it is taken for the replies that cross a placed fault.
	Rerouted, Echo bool
	// OneAgent is set if only one agent's flows suffer, and its site has others. That hurts no traffic.
	OneAgent bool
	// Unsteady is set if only some of each flow's replies are late, as where a balancer sprays them over ways of unequal length.
	Unsteady bool
	// Whole is set once it is shown to spare no flow of its suspect.
	Whole bool
	// Partial is when it was last shown to spare some.
	Partial clock.Time
	// Stranded is set if its flows have moved onto a way that ends short of their targets. They have no calm past there, but they were well.
	Stranded bool
	// Traced is set if flows between agents suffer. Their ways back are traced, so the fault is on a known link.
	Traced     bool
	Candidates []verdict.Place
	Began      period
	Seen       clock.Time
	// Curbed is set once its place is taken for a limit on a guess. It is when the flows last suffered in spite of that.
	Curbed clock.Time
	// Rate is what it adds to the flows that suffer.
	Rate   float64
	Excess time.Duration
	// Sufferers are a few of its flows, and Reach all that were seen.
	Sufferers []*seam.Flow
	Reach     seam.Reach
	// Own is the part of its share that crosses its suspect.
	Own float64
	// Sites and Prefixes are those of the flows whose hosts are known to be well.
	Sites    []string
	Prefixes []netip.Prefix
	Evidence *verdict.Evidence
	Incident int
	// Harm is what a vigil would test, and Rang when its gauges last had a bad probe while they rang.
	Harm harm
	Rang clock.Time
	// Rhythm is its trial's.
	Rhythm rhythm
}

const (
	// Hosts and links lose up to slightLoss as a matter of course, and reroutes add up to slightDetour.
	slightLoss   = 0.01
	slightDetour = 20 * time.Millisecond
	undosedFor   = 15 * time.Second
	// A worry that no trial has got back to for so long is left to a vigil.
	worryFor = 5 * time.Minute
)

func (v *view) worryOf() *worry {
	sufferers := v.hurt(v.panel)
	w := &worry{
		Symptom: v.Symptom, Trial: v.ID, Tried: v.Tried, Reason: v.why, AtLast: v.atLast, Outward: v.bearing.outward() >= v.Witness, Rerouted: v.rerouted(),
		WayBack: v.fitsNoWayOut(), Even: isEven(v.cell), Whole: v.sum.evenness() >= v.Witness, Sure: v.bearing.outward() >= v.Outward,
		Began: v.date(sufferers), Seen: v.Heard, Rate: v.p, Excess: v.Excess, Reach: reachOf(sufferers), Incident: v.Incident, Stranded: v.stranded(), Rhythm: v.Rhythm,
	}
	w.Spares = len(keep(v.panel, func(x *witness) bool {
		return x.gain[v.cell%len(rates)] < -v.Bracket && !x.Flow.Peer && slices.Contains(w.Reach.Prefixes, x.Flow.Prefix)
	})) > 2
	if v.sum.evenness() <= -v.Witness {
		w.Partial = v.Heard
	}
	w.Outward = w.Outward || w.Stranded
	w.Unsteady = v.Symptom == delay && v.steadilyLate() < 0
	if len(sufferers) > 0 {
		f := sufferers[0].Flow
		other := func(x *witness) bool { return x.Flow.Site == f.Site && x.Flow.Agent != f.Agent }
		w.OneAgent = len(w.Reach.Sites) == 1 && !slices.ContainsFunc(sufferers, other) && slices.ContainsFunc(slices.Concat(v.panel, v.others), other)
	}
	if c := counted(sufferers); c.K == c.N {
		w.Rate = 1
	}
	for i, n := 0, min(len(sufferers), 12); i < n; i++ {
		w.Sufferers = append(w.Sufferers, sufferers[i*len(sufferers)/n].Flow)
	}
	fair := keep(v.panel, func(x *witness) bool { return x.Fair && x.N > 0 })
	w.Reach.Share = max(w.Reach.Share, v.carried()*reachOf(v.hurt(fair)).Share/max(reachOf(fair).Share, 1e-12))
	share, recent := v.extent(sufferers)
	w.Own, w.Reach.Share = w.Reach.Share, max(w.Reach.Share, share)
	// A silence on one site must not hide harm that others see too. One lost probe may be chance.
	for i, h := range recent {
		if slices.ContainsFunc(recent[:i], func(o seam.Harm) bool { return o.Flow.Site == h.Flow.Site }) {
			w.Reach.Sites = including(w.Reach.Sites, h.Flow.Site)
		}
	}
	w.Traced = len(keep(sufferers, func(x *witness) bool { return x.Flow.Peer })) > 1 || len(keep(v.homeward(), func(x *witness) bool { return x.gain[v.cell] > v.Bracket })) > 1
	var before count
	for _, x := range sufferers {
		before.add(x.Before, 1)
	}
	w.Harm = harm{
		Symptom: v.Symptom, Place: v.Suspect, Flows: w.Sufferers, Rate: v.p, Calm: calmOf(before, v.base, v.p), Excess: v.Excess,
		Onset: v.Onset, Even: w.Even, Bursts: v.recurs || v.Rhythm.Surged, News: v.wereWell(before), Recorded: !v.Live, Usual: v.Symptom == delay && v.p < rises[delay][0], Size: v.p * min(1, w.Reach.Share),
	}
	if v.endsAt.IsValid() {
		v.strand(w)
	}
	return w
}

// carried returns the share of traffic that crosses the suspect. A router has no gauge, and goes by its links out.
func (v *view) carried() (share float64) {
	if g := v.gauges.nearest(v.Suspect); g != nil {
		return float64(g.Share) / 1e6
	}
	if v.Suspect.Kind == router {
		for _, l := range v.gauges.across(v.selector(v.Suspect)) {
			for _, r := range l.Rates {
				share += float64(r.Share) / 1e6
			}
		}
	}
	return share
}

// candidates is only for a worry that will be shown, since they cost much to describe.
func (v *view) candidates(open []*rival) (places []verdict.Place) {
	for _, r := range open {
		if r.Kind == router || len(places) == maxOpen {
			continue
		}
		places = withPlace(places, v.shown(r))
	}
	return places
}

// fitsNoWayOut reports whether the harm fits no place on the way out. What pairs have shown holds when the trial moves on.
func (v *view) fitsNoWayOut() bool {
	b := v.bearing
	if b.outward() >= v.Witness {
		v.Behind = false
	} else if b.controls >= v.Hurt && b.outward() < 0 {
		v.Behind = true
	}
	// A way back picks its branch by another hash, and so spares some flows of every link.
	unplaced := v.why == noDirection || v.why == hopsDisagree || v.why == pathsUnsure && v.Symptom == delay && !v.Remapped
	uneven := unplaced && b.outward() < v.Bracket && !isEven(v.cell)
	return v.why == onWayBack || (v.Behind || uneven) && v.waited(v.Patience+2*time.Second)
}

// extent returns the most traffic that suffers like the given flows at one place on their paths, and its latest harm.
// A suspect may be just one way into the fault, as when it has cut off a whole network.
func (v *view) extent(sufferers []*witness) (share float64, recent []seam.Harm) {
	for _, w := range sufferers[:min(len(sufferers), 4)] {
		for _, step := range w.Flow.Steps() {
			for _, p := range placesOf(v.atlas, step) {
				if g := v.gauges.byPlace[p]; g != nil {
					m := &g.Meters[v.Symptom]
					part := m.rise(v.Base) / v.p
					if hurt := float64(g.Share) / 1e6 * min(1, part); part >= 0.5 && hurt > share && (m.Level > 0 || m.strength() >= v.Hurt) {
						share, recent = hurt, m.Witnesses
					}
				}
			}
		}
	}
	return share, recent
}

func reachOf(ws []*witness) (r seam.Reach) {
	for _, w := range ws {
		r.Flows, r.Share = r.Flows+1, r.Share+float64(w.Flow.Share)
		r.Sites, r.Prefixes = including(r.Sites, w.Flow.Site), including(r.Prefixes, w.Flow.Prefix)
	}
	r.PrefixCount = float64(len(r.Prefixes))
	return r
}

// overdue reports whether harm must be shown though a limit has not been ruled out: its flows
// were seen well, they suffered before the trial added to them, and the test is dragging on.
func (t *trial) overdue(now clock.Time, began period) bool {
	wait := 2 * undosedFor
	if t.Unloaded {
		wait = undosedFor
	}
	if t.relapsed() {
		return true
	}
	// A target that died under another fault has no date of its own.
	return now.Sub(t.Opened) >= wait && (began.From != 0 && began.At <= t.Opened && !t.Retry && !t.Chronic || t.masked())
}

func (t *trial) masked() bool {
	return t.Finding.Undosed && t.Finding.Rate > 0.9 && t.Suspect.Kind == target && t.Masks != nil
}

// asWorry gives a finding that only says at which end some harm may be. Several such, and other worries, are often one fault.
func (s *Solver) asWorry(t *trial) *worry {
	f, stranded := &t.Finding, t.stranded()
	return &worry{
		Symptom: t.Symptom, Trial: t.ID, Tried: f.Holds, Reason: cmp.Or(f.Doubt, mayBeLimit), Candidates: []verdict.Place{f.Place}, Began: t.Began, Seen: f.Measured,
		Rate: f.Rate, Excess: t.Excess, Reach: s.reach(t), Evidence: f.Evidence, Incident: t.Incident, Harm: harmOf(t),
		Stranded: stranded, Outward: stranded, Even: stranded, Rhythm: t.Rhythm,
	}
}

// stranded reports whether most of the flows that lose every probe have moved, and no longer reach their targets.
func (t *trial) stranded() bool {
	dead, moved := 0, 0
	for _, m := range t.Members {
		if c := m.since(0); t.Symptom == loss && c.N >= 3 && c.K == c.N {
			dead, moved = dead+1, moved+int(oneIf(m.Flow.Moved && !m.Flow.Reached))
		}
	}
	return moved >= 3 && 2*moved > dead
}

func withPlace(places []verdict.Place, p verdict.Place) []verdict.Place {
	if slices.ContainsFunc(places, func(o verdict.Place) bool {
		return o.Scope == p.Scope && slices.Equal(o.Links, p.Links) && slices.Equal(o.Routers, p.Routers) &&
			slices.Equal(o.Sites, p.Sites) && slices.Equal(o.Prefixes, p.Prefixes)
	}) {
		return places
	}
	return append(places, p)
}

// note lists the ends of flows that suffer inside the network. One such flow could be chance.
// Flows between agents are left out: their ways back are traced.
func (w *worry) note(inside []*witness) {
	if inside = keep(inside, func(x *witness) bool { return !x.Flow.Peer }); len(inside) >= 3 {
		r := reachOf(inside)
		w.Sites, w.Prefixes = r.Sites, r.Prefixes
	}
}

// sumApart adds up the traffic of worries that share no flows. Two may as well be the same flows, at two links of their paths.
func (s *Solver) sumApart(worries []*worry) (share float64) {
	meets := func(a, b *worry) bool { return s.across(a.Sufferers, b.Tried[len(b.Tried)-1]) > 0 }
	var added []*worry
	for _, w := range worries {
		if w.Own > 0 && !slices.ContainsFunc(added, func(o *worry) bool { return meets(w, o) || meets(o, w) }) {
			added, share = append(added, w), share+w.Own
		}
	}
	return share
}

// across counts the flows that cross a place.
func (s *Solver) across(flows []*seam.Flow, p place) (n int) {
	selector := s.atlas.selector(p)
	for _, f := range flows {
		if _, ok := locate(&selector, f); ok {
			n++
		}
	}
	return n
}

func (s *Solver) mostlyAcross(flows []*seam.Flow, p place) bool {
	return 2*s.across(flows, p) > len(flows)
}

// suspects returns the links of its candidates.
func (w *worry) suspects() []verdict.Link { return linksOf(w.Candidates) }

// wide reports whether it is more than one host's trouble. That would spare none of the host's flows.
func (w *worry) wide() bool { return len(w.Reach.Prefixes) > 1 || w.Spares }

// background reports whether it is no news: a sick agent, the loss that some hosts always have, or a way that is a little longer.
func (w *worry) background() bool {
	// Firewalls and NAT often cut flows between agents.
	peers := len(w.Sufferers) > 0 && !slices.ContainsFunc(w.Sufferers, func(f *seam.Flow) bool { return !f.Peer })
	if w.OneAgent && w.Reason == mayBeEnds || peers && (w.Began.From == 0 || w.Rate > 0.9) {
		return true
	}
	if w.Symptom == delay {
		return w.Unsteady && w.Excess < slightDetour || !w.Outward && (w.WayBack && w.Excess < leastWayBack || w.Rerouted && w.Excess < slightDetour)
	}
	inside := w.Outward || len(w.Prefixes) > 0 || !w.WayBack && w.Reason != tooWeak
	return w.Began.From == 0 && !w.Stranded && (w.Rate < slightLoss || w.Reason == mayBeEnds || !inside && w.Rate < 10*slightLoss)
}

func (w *worry) about(places []place) bool {
	return slices.ContainsFunc(w.Tried, func(p place) bool { return slices.Contains(places, p) })
}

// fret replaces what was known of a trial's places with what it has found.
func (s *Solver) fret(t *trial) {
	s.Worries = slices.DeleteFunc(s.Worries, func(old *worry) bool {
		// The places that a trial has moved on from say nothing of harm that was seen at another.
		if old.Symptom != t.Symptom || old.Trial != t.ID && old.Tried[len(old.Tried)-1] != t.Suspect && !s.covers(t, old) {
			return false
		}
		switch w := t.worry; {
		case w != nil && (w.Began.meets(old.Began) || w.Symptom == delay || old.Trial == t.ID && !w.Outward):
			// A few flows' past may be calm by chance, so a trial keeps its first date for harm that has no place.
			w.Began, w.Rerouted, w.Incident = old.Began, w.Rerouted || old.Rerouted, cmp.Or(old.Incident, w.Incident)
			// Fewer flows show less of their past. But the target that a trial ends up at may always have been lossy.
			w.Harm.News = w.Harm.News || old.Harm.News && old.Trial == t.ID && !t.Suspect.isEnd()
			w.keepShape(old)
			w.Echo = old.Echo && !w.Sure && old.Trial == t.ID
			// A trial that moves on starts its tests afresh, but what they have shown of the harm holds.
			if w.WayBack = w.WayBack || old.WayBack && !w.Outward && !w.Even; len(w.Prefixes) == 0 && w.WayBack {
				w.Sites, w.Prefixes = old.Sites, old.Prefixes
			}
		case t.foundSickAgent() && old.shared():
			// What several agents saw is left to a vigil.
		case t.Finding.placed():
			t.Incident, t.Extent = cmp.Or(t.Incident, old.Incident), max(t.Extent, old.Reach.Share)
			if !t.Finding.Quiet || t.Symptom == delay || !t.Live || t.foundSickAgent() {
				s.absorb(old)
			}
		case t.end == atLimit && !t.Swing.Shown:
			old.Reason, old.Curbed = mayBeLimit, s.Now
			return false
		case t.end == atLimit:
			s.absorb(old)
		}
		return true
	})
	if w := t.worry; w != nil {
		if w.Incident == 0 && t.relapsed() {
			s.revive(w)
		}
		s.Worries, t.worry = append(s.Worries, w), nil
	}
}

// covers reports whether a trial has found a whole site or area that holds most of a worry's flows. It then says the same, under the same id.
func (s *Solver) covers(t *trial, w *worry) bool {
	return t.Finding.vague() && s.mostlyAcross(w.Sufferers, t.Finding.Holds[0])
}

// absorb notes that a worry has gone for another reason than that its flows are well. What has had a place is left to its vigil.
func (s *Solver) absorb(w *worry) {
	if in := s.incident(w.Incident); in != nil && !in.placed() {
		in.Absorbed = s.Now
	}
}

// easing adds an alarm for each verdict's worry whose gauge leans to a repair, but has too few probes to prove one.
func (s *Solver) easing(alarms []alarm) []alarm {
	for _, w := range s.Worries {
		g := s.Gauges.nearest(w.Tried[0])
		if w.Incident == 0 || g == nil || s.Now.Sub(w.Seen) < s.params.Patience {
			continue
		}
		if m := &g.Meters[w.Symptom]; m.raised() && m.Well >= s.params.Bracket && len(m.Witnesses) > 0 {
			base := m.base(w.Symptom, s.Gauges.background())
			alarms = append(alarms, alarm{symptom: w.Symptom, place: g.Place, witnesses: m.Witnesses, urgency: -1, rise: m.Level, base: base, onset: m.onset(), meter: m})
		}
	}
	return alarms
}

// calm drops the worries that a finding has come to explain, and those whose gauges are quiet. That is no proof: gauges count the probes that they expect.
func (s *Solver) calm() {
	sick := s.sickAgents()
	s.Worries = slices.DeleteFunc(s.Worries, func(w *worry) bool {
		explained := 0
		for _, f := range w.Sufferers {
			if s.explained(w.Symptom, f, nil) && (!w.shared() || !slices.Contains(sick, f.Tuple.Src)) {
				explained++
			}
		}
		if 2*explained > len(w.Sufferers) {
			if !s.hushed(&w.Harm, w.Sufferers) {
				s.absorb(w)
			}
			return true
		}
		ringing := false
		for _, p := range w.Tried {
			if g := s.Gauges.nearest(p); g != nil && (g.Meters[w.Symptom].raised() || g.Meters[w.Symptom].strength() >= s.params.Alarm) {
				if m := &g.Meters[w.Symptom]; len(m.Witnesses) > 0 && m.Well < s.params.Bracket {
					w.Rang = max(w.Rang, m.Witnesses[len(m.Witnesses)-1].At)
				}
				ringing = true
			}
		}
		if ringing && w.Curbed != 0 {
			w.Curbed = s.Now // Its gauges are wiped each time that they ring.
		}
		return !ringing && s.Now.Sub(max(w.Seen, w.Curbed)) > s.params.Window/2 || s.Now.Sub(w.Seen) > worryFor
	})
}
