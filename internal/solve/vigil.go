package solve

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A harm is what a verdict rests on, kept so that its end can be tested once no trial is after it.
type harm struct {
	Symptom symptom
	Place   place
	// Flows are some that suffered. If it is Placed, any flow across the place tells as much. Otherwise only those between the same ends do.
	Flows  []*seam.Flow
	Placed bool
	// Rate is what it added to them, over Calm.
	Rate, Calm             float64
	Excess                 time.Duration
	Onset                  clock.Time
	Even, Bursts, Recorded bool
	// News is set if its flows were seen well before it.
	News bool
	// Worst is its trial's.
	Worst float64
	// Shared is set if it has no place, and hurt several agents. Its Flows may yet all be one agent's.
	Shared bool
	// Adrift is set if its Flows end at a router. No others are known to take their way.
	Adrift bool
	// Usual is set if it may be how the flows are from now on, as after a reroute or behind a balancer.
	Usual bool
	// Rerouted is when routes changed under a delay that has no place, and Detour what they added to it.
	Rerouted clock.Time
	Detour   time.Duration
	// Size ranks the harms of one verdict.
	Size float64
}

// A vigil probes the flows of a harm that no trial holds, until they show a repair. It names nothing, and hides no alarm.
type vigil struct {
	Trial *trial
	Harm  harm
	// Incident is whose it is, or else Bequest the inherited verdict.
	Incident int
	Bequest  string
	// Hurt is when its flows last plainly suffered, and Ended is set once they are proved well.
	Hurt, Ended clock.Time
	// Left is its loss since that was seen to lessen.
	Left float64
	// Until is how long it must watch for another burst.
	Until clock.Time
	// Doubt is why nothing shows now how they are, if it does not.
	Doubt verdict.ReasonCode
	// Taken is set if findings, or a limit, explain its flows.
	Taken bool
	// Hushed is set while only quiet findings explain them.
	Hushed bool
	// Dark are the agents whose flows show nothing meanwhile.
	Dark []place
	// Kin is set once it has drawn other flows in place of the harm's own, and Swept once it has beside them.
	Kin, Swept bool
}

// vigilWindow is how long a vigil keeps its counts. It has time to gather scarce ones.
const vigilWindow = 2 * time.Minute

// harmOf describes a trial's finding, but for its flows.
func harmOf(t *trial) harm {
	f := &t.Finding
	return harm{
		Symptom: t.Symptom, Place: t.Suspect, Placed: true, Rate: min(f.Rate, cmp.Or(t.Rise, f.Rate)), Calm: t.Base, Excess: t.Excess,
		Onset: t.Onset, Even: f.Even, Bursts: f.Bursts, Recorded: !t.Live, Size: 1, Worst: t.worst(), News: !f.Quiet,
	}
}

// bequeath gives a placed harm the flows of a trial that is over, those that suffered most first.
func (s *Solver) bequeath(t *trial, h *harm) {
	across := s.atlas.selector(h.Place)
	members := slices.DeleteFunc(slices.Clone(t.Members), func(m *member) bool { _, crosses := locate(&across, m.Flow); return !crosses })
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(b.since(0).K, a.since(0).K) })
	h.Flows, h.Calm = nil, calmOf(pastCalm(members), t.Base, h.Rate)
	for _, m := range members[:min(len(members), keptWitnesses)] {
		f := *m.Flow
		if f.Usual = 0; m.Usual != nil {
			f.Usual = m.Usual[0] // What a young flow has learnt holds the delay.
		}
		h.Flows = append(h.Flows, &f)
	}
}

func (s *Solver) newVigil(h harm) *vigil {
	s.LastTrial++
	t := &trial{
		ID: s.LastTrial, Symptom: h.Symptom, Suspect: h.Place, Tried: []place{h.Place}, Live: !h.Recorded, Base: h.Calm, Excess: h.Excess,
		Onset: h.Onset, Opened: s.Now, Aimed: s.Now, Dosed: true, Worst: h.Worst, Guards: h.Placed,
		Finding: finding{Even: h.Even, Bursts: h.Bursts, At: s.Now}, members: map[seam.FlowID]*member{},
	}
	for _, f := range h.Flows {
		if f.ID != 0 {
			t.join(f).Missed = deadAfter * oneIf(h.Adrift || h.Rate >= 0.9)
			t.order.Probes = append(t.order.Probes, seam.Probe{Flow: f.ID})
		}
	}
	g := &vigil{Trial: t, Harm: h}
	if h.Placed || len(t.Members) == 0 || !t.Live {
		g.draw(s.court())
	}
	s.Vigils = append(s.Vigils, g)
	return g
}

// draw calls for flows that would suffer if the harm went on.
func (g *vigil) draw(c *court) {
	t, d := g.Trial, c.selector(g.Harm.Place)
	t.Calls, t.Drawn, g.Kin = t.Calls[:min(len(t.Calls), 100)], c.now, true
	if g.Harm.Adrift {
		return
	}
	if g.Harm.Placed {
		t.call(c, call{Place: t.Suspect}, d, max(c.Controls, c.Panel*int(oneIf(t.Worst >= heavy))), c.ControlRate)
		if t.Symptom == loss {
			return
		}
	}
	g.callKin(c)
}

// sweep adds other flows to those of a loss that has eased, and reports whether it had yet to. What is left may be on them.
func (g *vigil) sweep(c *court) bool {
	if g.Swept || g.Kin || g.Harm.Adrift || g.Harm.Symptom != loss {
		return false
	}
	g.Swept = true
	if g.callKin(c); !g.Harm.Place.isEnd() {
		g.Trial.call(c, call{Place: g.Harm.Place}, c.selector(g.Harm.Place), c.Controls, c.ControlRate)
	}
	return true
}

// callKin calls for flows between the same ends as the harm's.
func (g *vigil) callKin(c *court) {
	const each = 4
	t, d := g.Trial, c.selector(g.Harm.Place)
	for _, f := range g.Harm.Flows {
		d.Site, d.Dest = f.Site, f.Tuple.Dst
		t.call(c, call{Place: t.Suspect}, d, each, c.ControlRate/float64(len(g.Harm.Flows)))
	}
}

func (g *vigil) look(c *court) {
	t := g.Trial
	if g.Ended != 0 || c.now.Sub(t.Looked) < t.stretched(slotLength) {
		return
	}
	if t.Looked = c.now; !t.Live {
		c = c.recorded()
	}
	if g.Hushed {
		all := *c
		all.explained, c = func(_ symptom, f *seam.Flow, _ *trial) bool { return slices.Contains(g.Dark, agentOf(f)) }, &all
	}
	t.forget(c.now.Add(-t.stretched(vigilWindow)))
	if g.Bequest != "" && t.Symptom == delay {
		g.reckonUsual(c)
	} else if t.Symptom == delay {
		g.lendUsual()
		g.allowDetour()
	}
	g.keepPaths()
	v := t.view(c)
	defer v.scratch.release()
	g.weigh(v)
	g.prescribe(v)
	c.log(v)
}

// keepPaths has the harm's flows go on crossing its place until they move. A hole that has been filled is no move.
func (g *vigil) keepPaths() {
	for _, f := range g.Harm.Flows {
		if m := g.Trial.members[f.ID]; m != nil && m.Flow.Since == f.Since && !sameHops(m.Flow, f) {
			kept := *m.Flow
			kept.Hops, kept.Reached = f.Hops, f.Reached
			m.update(g.Trial, &kept)
		}
	}
}

func sameHops(a, b *seam.Flow) bool {
	return slices.EqualFunc(a.Hops, b.Hops, func(a, b seam.Hop) bool { return a.Addr == b.Addr })
}

// lendUsual gives a flow that is younger than the delay the round trip of an older one between the same ends, by the same hops if there is one.
func (g *vigil) lendUsual() {
	for _, m := range g.Trial.Members {
		kin := func(f *seam.Flow) bool {
			return f.Site == m.Flow.Site && f.Tuple.Dst == m.Flow.Tuple.Dst && f.Usual > 0
		}
		twin := func(f *seam.Flow) bool { return kin(f) && sameHops(f, m.Flow) }
		if m.Usual != nil {
			continue
		}
		if f := first(g.Harm.Flows, twin); f != nil {
			m.Usual = []time.Duration{f.Usual}
		} else if f := first(g.Harm.Flows, kin); f != nil {
			m.Usual = []time.Duration{f.Usual + g.Harm.Detour}
		}
	}
}

// allowDetour finds the flows that took the longer way where no trace shows it. They are late by its size, which is not the delay's.
func (g *vigil) allowDetour() {
	detour := g.Harm.Detour
	if detour == 0 || (g.Harm.Excess-detour).Abs() < detour/2 {
		return
	}
	for _, m := range g.Trial.Members {
		if len(m.Usual) > 0 && len(m.Arms) > 0 && m.Arms[0].TTL == 0 && (m.Arms[0].Late-detour).Abs() < detour/8 {
			m.Usual[0] += detour
			m.Arms[0].Late -= detour
		}
	}
}

// accepted reports whether its harm must be how the flows are from now on, given that their gauges are quiet.
func (g *vigil) accepted(p *Params, blinked clock.Time) bool {
	h := &g.Harm
	if !h.Usual {
		// Routes that changed under a delay may have left it for a way that is as slow.
		return h.Rerouted != 0 && g.Hurt.Sub(h.Rerouted) > verdict.UnprobedFor
	}
	// Gauges fall quiet while their flows are out of sight, so they get time to ring again.
	// Flows that are neither plainly late nor well hold nothing open, since either answer would end the verdict.
	return g.Doubt == drained || g.Doubt == unproven && g.Trial.Heard.Sub(blinked) > p.Window ||
		g.Hurt.Sub(g.Trial.Opened) > p.Patience && g.Hurt.Sub(blinked) > p.Window
}

func (g *vigil) weigh(v *view) {
	h, lately := &g.Harm, v.Heard.Add(-v.stretched(2*v.Patience))
	taken := v.taken
	if h.Shared {
		taken -= v.ofSickAgents()
	}
	if g.Taken = len(v.panel) == 0 && taken > 0 || !h.Placed && taken > len(v.panel) || g.metLimit(v); g.Taken {
		return
	}
	rate := 0.8 * h.Rate
	if v.cell = cellOf(rate); g.Kin && !h.Placed && !h.Even {
		// Only some of the new flows may take the bad way.
		rate, v.cell = rate*shares[2], v.cell+2*len(rates)
	}
	h.Bursts = h.Bursts || v.recurs || v.gain >= v.Margin && v.start() > 0
	v.patchy = !h.Placed || !h.Even && !h.Place.isEnd()
	stage, since := v.repair(rate, h.Bursts)
	if stage != notEased && g.sweep(v.court) {
		stage = min(stage, lessened)
	}
	if stage == repaired && v.recalling() {
		stage = eased
	}
	v.easing = stage == eased
	v.why = verdict.ReasonCode(fmt.Sprintf("vigil %d: %.3f over %.3f", stage, rate, h.Calm))
	var sum gains
	for _, w := range v.panel {
		sum.add(v.gainSince(w, lately))
	}
	switch _, gain := sum.best(); {
	case stage == repaired && v.Heard > max(g.Hurt, g.Until, v.Rhythm.over(0)):
		g.Ended = since
	case stage == lessened:
		g.Hurt = v.Heard
		g.lessen(v, since)
	case stage == notEased && gain >= v.Margin:
		g.Hurt = v.Heard
	}
	if g.Doubt = v.outOfSight(v.Opened); g.Doubt == "" && v.now.Sub(max(g.Hurt, v.Opened)) > v.stretched(fadesAfter)+quietFor(h.Bursts) && v.now > g.Until {
		g.Doubt = unproven
	}
}

// lessen makes what is left of a loss the harm to test. Its end would not show beside the first size.
func (g *vigil) lessen(v *view, since clock.Time) {
	var left count
	for _, w := range v.panel {
		left.add(w.since(since), 1)
	}
	if v.Symptom == loss {
		g.Harm.Rate = min(g.Harm.Rate, max(rates[1], left.rate()-v.base))
		g.Left = g.Harm.Rate
	}
}

// metLimit reports whether most of its flows cross a limit that has been shown since the harm began. Its own probes would keep that full.
func (g *vigil) metLimit(v *view) bool {
	shown := func(l *limit) bool { return l.Shown > 0 && l.Until.Add(-limitFor) > g.Harm.Onset }
	return v.Symptom == loss && 4*len(keep(v.panel, func(w *witness) bool { return v.limited.any(w.Flow, shown) })) > 3*len(v.panel)
}

// cellOf returns the cell of a fault that adds about a rate to all its flows.
func cellOf(rate float64) (cell int) {
	for cell+1 < len(rates) && rates[cell+1] <= rate {
		cell++
	}
	return cell
}

// prescribe probes hard only while a repair may be about to show, and replaces the flows that have fallen silent.
func (g *vigil) prescribe(v *view) {
	heard := keep(v.panel, func(w *witness) bool { return w.since(v.now.Add(-v.stretched(v.Patience))).N > 0 })
	waited := v.now.Sub(max(v.Drawn, v.Opened))
	if 2*len(heard) <= min(len(v.panel), v.Controls) && waited >= min(max(v.stretched(v.Patience), v.now.Sub(max(v.Heard, v.Opened))/4), time.Minute) {
		g.draw(v.court)
	}
	v.revive()
	dose := easingDose
	// Few probes would miss most bursts of a light loss, and so their rhythm.
	if g.Doubt != "" && !v.easing || v.now.Sub(g.Hurt) < v.Patience && !(g.Harm.Bursts && g.Harm.Rate < heavy && v.Symptom == loss) {
		dose = holdDose / 2
	}
	fresh := keep(v.panel, func(w *witness) bool { return !slices.Contains(heard, w) })
	slices.Reverse(fresh)
	want := prescription{}
	most := v.Controls
	if v.patchy && v.Worst < heavy {
		most *= 2
	}
	want.share(v.recalledFirst(append(heard, fresh...)), most, v.PanelRate*dose*v.plenty())
	v.Wants = nil // It takes no part in the sharing out of limits.
	v.ask(want)
}

// vigilsOf returns an incident's vigils, and starts them if it has none.
func (s *Solver) vigilsOf(in *incident) []*vigil {
	in.Guarded = s.Now
	vigils := slices.DeleteFunc(slices.Clone(s.Vigils), func(g *vigil) bool { return g.Incident != in.ID })
	if len(vigils) > 0 {
		return vigils
	}
	for _, h := range in.Harms {
		h.Bursts = h.Bursts || in.Bursts
		g := s.newVigil(h)
		g.Incident, vigils = in.ID, append(vigils, g)
	}
	return vigils
}

// lost reports whether the incident is harm with no place and no worry, most of whose flows cross one of the places.
func (s *Solver) lost(in *incident, places []place) bool {
	return in.Lost && !in.placed() && slices.ContainsFunc(in.Harms, func(h harm) bool {
		return slices.ContainsFunc(places, func(p place) bool { return p == h.Place || s.mostlyAcross(h.Flows, p) })
	})
}
