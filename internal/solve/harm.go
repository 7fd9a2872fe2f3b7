package solve

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A harm is what a trial saw and could not place.
type harm struct {
	Symptom symptom
	Trial   seam.TrialID
	// Place is the suspect whose flows were seen to suffer, and Tried lists all that the trial had.
	Place  place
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
	// Retracing is set while its flows are known to have moved, or may have unseen.
	Retracing bool
	// Stirred is set if they changed just then, and not only in the minutes before.
	Stirred bool
	// OneAgent is set if only one agent's flows suffer, and its site has others. That hurts no traffic.
	OneAgent bool
	// SoleSufferer is the one agent whose flows suffer, at any site, if others were heard.
	SoleSufferer string
	// Unsteady is set if only some of each flow's replies are late, as where a balancer sprays them over ways of unequal length.
	Unsteady bool
	// Rehashed is set if its replies may only have been moved onto a longer way.
	Rehashed bool
	// Whole is set once it is shown to spare no flow of its suspect.
	Whole bool
	// Partial is when it was last shown to spare some.
	Partial clock.Time
	// Stranded is set if its flows have moved onto a way that ends short of their targets. They have no calm past there, but they were well.
	Stranded bool
	// Traced is set if flows between agents suffer. Their ways back are traced, so the fault is on a known link.
	Traced     bool
	Candidates []verdict.Place
	// Enclosure is set if this look has shown where it lies.
	Enclosure *enclosure
	Began     period
	// First is when its trial first gave it, and Seen when its flows last suffered.
	First, Seen clock.Time
	// WellUntil is a time until which they are known to have been well, or 0.
	WellUntil clock.Time
	// Rate is what it adds to the flows that suffer.
	Rate   float64
	Excess time.Duration
	// Unlike lists the placed problems that it has proved too light to be an echo of.
	Unlike []string
	// Lighter is set while its count leans to that, and is too small to prove it.
	Lighter bool
	// Outlasts lists those in whose pauses it goes on.
	Outlasts []string
	// Count is those flows' probes, since the slot Counted.
	Count   count
	Counted int64
	// Sufferers are a few of its flows, and Reach all that were seen.
	Sufferers []*seam.Flow
	Reach     seam.Reach
	// Own is the part of its share that crosses its suspect.
	Own float64
	// Sites and Prefixes are those of the flows whose hosts are known to be well.
	Sites    []string
	Prefixes []netip.Prefix
	Evidence *verdict.Evidence
	// Adrift is set if its flows end at a router, whose address Place then is.
	Adrift bool
	// Only is the kind of packet that alone was shown to suffer, if any.
	Only evidence.Kind
	// News is set if its flows were seen well before it, and Bursts if it has paused and come back.
	News, Bursts bool
	// BesideFault is set if it began with a placed fault, and may be the replies that cross that.
	BesideFault bool
	// UnlikeALimit is set if its loss was shown to be a fault's, or has not followed the load in a fair test.
	UnlikeALimit bool
	// AtRest is set if it went on while no trial loaded its flows.
	AtRest bool
	// Over is the problem whose loss it has come on top of, on all flows of its place.
	Over string
}

const (
	// Hosts and links lose up to slightLoss as a matter of course, and reroutes add up to slightDetour.
	slightLoss   = 0.01
	slightDetour = 20 * time.Millisecond
	undosedFor   = 15 * time.Second
	// A harm is forgotten once no trial has got back to it for so long. Its witnesses stay.
	harmFor = 5 * time.Minute
	// A harm that was seen within settled goes on, for all that late reports show.
	settled = 3 * time.Second
	// fairSwings is how many changes of load a limit takes to show itself.
	fairSwings = 6
)

func (v *view) harmOf() *harm {
	sufferers := v.hurt(v.panel)
	w := &harm{
		Symptom: v.Symptom, Trial: v.ID, Tried: v.Tried, Reason: v.why, AtLast: v.atLast, Outward: v.bearing.outward() >= v.Witness, Rerouted: v.rerouted(), Stirred: v.rerouted(),
		WayBack: v.fitsNoWayOut(), Even: isEven(v.cell), Whole: v.sum.evenness() >= v.Witness, Sure: v.bearing.outward() >= v.Outward,
		Began: v.date(sufferers), First: v.now, Seen: v.lastHurt(), Rate: v.p, Excess: v.Excess, Reach: reachOf(sufferers), Stranded: v.stranded(), Place: v.Suspect, Only: v.shownKind(), Bursts: v.recurs || v.Surged,
	}
	w.Spares = len(keep(v.panel, func(x *witness) bool {
		return x.gain[v.cell%len(rates)] < -v.Bracket && !x.Flow.Peer && slices.Contains(w.Reach.Prefixes, x.Flow.Prefix)
	})) > 2
	if v.sum.evenness() <= -v.Witness {
		w.Partial = v.Heard
	}
	w.Outward, w.Enclosure = w.Outward || w.Stranded, v.enclosure
	w.Rehashed = w.WayBack && v.mayBeRehash(sufferers)
	if v.Harm != nil {
		w.Unlike = v.Harm.Unlike
	}
	w.SoleSufferer = v.soleSufferer()
	w.Unsteady = v.Symptom == delay && v.steadilyLate() < 0
	if len(sufferers) > 0 {
		f := sufferers[0].Flow
		other := func(x *witness) bool { return x.Flow.Site == f.Site && x.Flow.Agent != f.Agent }
		w.OneAgent = len(w.Reach.Sites) == 1 && !slices.ContainsFunc(sufferers, other) && slices.ContainsFunc(slices.Concat(v.panel, v.others), other)
	}
	if w.Count, w.Counted = counted(v.withoutWorse(sufferers)), v.began; w.Count.K == w.Count.N {
		w.Rate = 1
	} else if w.Whole {
		// The sufferers leave out the flows that have been lucky so far.
		w.Count = counted(v.withoutWorse(keep(v.panel, func(x *witness) bool { return x.suffers[v.cell] > 0.5 })))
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
	for _, x := range v.withoutWorse(sufferers) {
		before.add(x.Before, 1)
	}
	w.News, w.Retracing = v.wereWell(before), mostlyUnsure(sufferers) || v.rerouted() && !v.waited(v.Window)
	if w.WellUntil = v.wellUntil(w); v.Under != nil && w.Even {
		w.Over = v.Under.Problem
	}
	w.UnlikeALimit = v.Dosed || v.Unloaded && !v.Chronic && len(v.Swing.Doubted) == 0 && len(v.Swing.Turns) >= fairSwings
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
			for r := range v.gauges.ratesOf(l) {
				share += float64(r.Share) / 1e6
			}
		}
	}
	return share
}

// candidates is only for a harm that will be shown, since they cost much to describe.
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
				if g := v.gauges.at(p); g != nil {
					m := &g.Meters[v.Symptom]
					part := m.rise(v.Base) / v.p
					if hurt := float64(g.Share) / 1e6 * min(1, part); part >= 0.5 && hurt > share && (m.Level > 0 || m.strength() >= v.Hurt) {
						share, recent = max(share, min(hurt, v.bounded(g, sufferers))), m.Witnesses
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
	if t.relapsed() {
		return true
	}
	// A target that died under another fault has no date of its own.
	return now.Sub(t.Opened) >= undosedFor && (t.Unloaded && began.From != 0 && began.At <= t.Opened && !t.Retry && !t.Chronic || t.masked())
}

func (t *trial) masked() bool {
	return t.Finding.Undosed && t.Finding.Rate > 0.9 && t.Suspect.Kind == target && t.Masks != nil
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
func (w *harm) note(inside []*witness) {
	if inside = keep(inside, func(x *witness) bool { return !x.Flow.Peer }); len(inside) >= 3 {
		r := reachOf(inside)
		w.Sites, w.Prefixes = r.Sites, r.Prefixes
	}
}

// sumApart adds up the traffic of harms that share no flows. Two may as well be the same flows, at two links of their paths.
func (s *Solver) sumApart(harms []*harm) (share float64) {
	meets := func(a, b *harm) bool { return s.across(a.Sufferers, b.Place) > 0 }
	var added []*harm
	for _, w := range harms {
		if w.Own > 0 && !slices.ContainsFunc(added, func(o *harm) bool { return meets(w, o) || meets(o, w) }) {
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
func (w *harm) suspects() []verdict.Link { return linksOf(w.Candidates) }

// wide reports whether it is more than one host's trouble. That would spare none of the host's flows.
func (w *harm) wide() bool { return len(w.Reach.Prefixes) > 1 || w.Spares }

// background reports whether it is no news: a sick agent, the loss that some hosts always have, or a way that is a little longer.
func (w *harm) background(now clock.Time) bool {
	// Firewalls and NAT often cut flows between agents.
	peers := len(w.Sufferers) > 0 && !slices.ContainsFunc(w.Sufferers, func(f *seam.Flow) bool { return !f.Peer })
	if w.OneAgent && w.Reason == mayBeEnds || peers && (w.Began.From == 0 || w.Rate > 0.9) {
		return true
	}
	if w.Rerouted && w.Symptom == delay && !w.Outward && now.Sub(w.Began.At) > history {
		return true
	}
	if w.Symptom == delay {
		return w.Excess < leastDelay || w.Unsteady && w.Excess < slightDetour || !w.Outward && (w.Excess < leastWayBack || w.Rerouted && w.Excess < slightDetour)
	}
	inside := w.Outward || len(w.Prefixes) > 0 || !w.WayBack && w.Reason != tooWeak
	return w.Began.From == 0 && !w.Stranded && (w.Rate < slightLoss || w.Reason == mayBeEnds || !inside && w.Rate < 10*slightLoss)
}

func (w *harm) about(places []place) bool {
	return slices.ContainsFunc(w.Tried, func(p place) bool { return slices.Contains(places, p) })
}

// harmOf gives a finding that only says at which end some harm may be. Several such, and other harms, are often one fault.
func (s *Solver) harmOf(t *trial) *harm {
	f, stranded := &t.Finding, t.stranded()
	return &harm{
		Symptom: t.Symptom, Trial: t.ID, Place: t.Suspect, Tried: f.Holds, Reason: cmp.Or(f.Doubt, mayBeLimit), Candidates: []verdict.Place{f.Place},
		Began: t.Began, First: s.Now, Seen: f.Measured, Rate: f.Rate, Excess: t.Excess, Reach: s.reach(t), Evidence: f.Evidence,
		Stranded: stranded, Outward: stranded, Even: stranded, News: true, Only: t.shownKind(), Bursts: f.Bursts,
	}
}

// group names the harm's witnesses.
func (w *harm) group() uint32 { return groupOf(w.Place) }

// mayBeDetour reports whether a delay may be how its flows are from now on.
func (w *harm) mayBeDetour() bool {
	return w.Symptom == delay && w.Rerouted && (!w.Outward || w.Stirred && w.Excess < 2*slightDetour)
}

// follow keeps what an earlier look has shown of the same harm. A trial that moves on starts its tests afresh.
func (w *harm) follow(old *harm) {
	own := old.Trial == w.Trial
	if own {
		w.First = old.First
	}
	// A few flows' past may be calm by chance, so a trial keeps its first date for harm that has no place.
	if !w.Began.meets(old.Began) && w.Symptom != delay && (!own || w.Outward) {
		return
	}
	w.Began, w.Rerouted, w.Echo = old.Began, w.Rerouted || old.Rerouted, old.Echo && !w.Sure && own
	w.WellUntil, w.Outlasts = min(max(w.WellUntil, old.WellUntil), w.Began.From), distinct(slices.Concat(w.Outlasts, old.Outlasts), cmp.Compare)
	if len(old.Unlike) > len(w.Unlike) {
		w.Unlike = old.Unlike
	}
	// Fewer flows show less of their past. But the target that a trial ends up at may always have been lossy.
	w.News = w.News || old.News && own && !w.Place.isEnd()
	w.Whole, w.Partial = w.Whole || old.Whole && w.Even && old.Place == w.Place, max(w.Partial, old.Partial)
	if w.WayBack = w.WayBack || old.WayBack && !w.Outward && !w.Even; len(w.Prefixes) == 0 && w.WayBack {
		w.Sites, w.Prefixes = old.Sites, old.Prefixes
	}
}

// nominateFor puts the panel forward as witnesses of a harm. It may lie anywhere on their paths, unless only hosts are suspected.
func (v *view) nominateFor(w *harm) {
	var on []crossing
	for _, x := range v.panel {
		at := stretch{0, len(x.Flow.Hops) + 1}
		switch {
		case w.Adrift:
			// Any flow across the router would pass for proof of a repair, so only its own count.
			if at.to = v.stop(x); !x.dead() || at.to == 0 || x.path[at.to].Kin != v.endsAt {
				continue
			}
			at.from = at.to
		case v.Suspect.Kind > stub && w.suspects() == nil:
			at = stretch{}
		case !x.Flow.Reached:
			at.to--
		}
		on = append(on, crossing{witness: x, within: at})
	}
	v.nominate(on, w.Even || w.Adrift)
}

// wereWell reports whether flows are known to have been well before their loss.
func (v *view) wereWell(before count) bool {
	return v.Symptom == loss && v.Live && before.versus(v.base, v.over(0.7*v.p)) >= v.Margin
}

// lastHurt returns when the panel last suffered. Its counts hold a harm for long after that.
func (v *view) lastHurt() clock.Time {
	sum, most, last := 0.0, v.Witness, v.Heard
	for _, m := range slices.Backward(v.course) {
		if sum += m.all.versus(v.base, v.over(v.p*shares[v.cell/len(rates)]/2)); sum > most {
			most, last = sum, slotTime(m.at)
		} else if sum < most-v.Witness-v.Margin {
			break // A calm before this spell says nothing of it.
		}
	}
	return last
}

func (w *harm) mostly(is func(*seam.Flow) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(w.Sufferers), is)) < len(w.Sufferers)
}

// total reports whether it spares no flow of a place that leads to several prefixes.
func (w *harm) total() bool { return w.Whole && len(w.Reach.Prefixes) > 1 }

// scattered reports whether it has been seen to spare some flows of its place, and still does.
func (w *harm) scattered() bool { return w.Partial != 0 && !w.Even }
