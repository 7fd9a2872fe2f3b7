package solve

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A verdict that an earlier engine left open needs the same proof of repair as any other.

// mostBequeathed bounds the places that are probed for one such verdict.
const mostBequeathed = 8

// inherit keeps vigils for the inherited verdicts. It returns those whose flows are all proved well, as cleared,
// and now and then those whose loss goes on, as measured anew.
func (s *Solver) inherit(open []verdict.Verdict) (news []verdict.Verdict) {
	s.Vigils = slices.DeleteFunc(s.Vigils, func(g *vigil) bool {
		return g.Bequest != "" && !slices.ContainsFunc(open, func(v verdict.Verdict) bool { return v.ID == g.Bequest })
	})
	for _, v := range open {
		vigils := slices.DeleteFunc(slices.Clone(s.Vigils), func(g *vigil) bool { return g.Bequest != v.ID })
		if len(vigils) == 0 {
			for _, h := range s.harmsOf(&v) {
				g := s.newVigil(h)
				g.Bequest = v.ID
				g.recall(&v)
			}
		} else if s.settleBequest(&v, vigils) || s.remeasure(&v, vigils) {
			news = append(news, v)
		}
	}
	return news
}

// remeasure dates the verdict's loss anew, if a vigil has seen it well after the last date.
// A delay is left alone, since a long link looks the same: see reckonUsual.
func (s *Solver) remeasure(v *verdict.Verdict, vigils []*vigil) bool {
	for _, g := range vigils {
		if g.Ended == 0 && g.Hurt.Sub(max(v.Measured, g.Trial.Opened)) > time.Minute && g.Harm.Symptom == loss {
			v.Measured = g.Hurt
			return true
		}
	}
	return false
}

// settleBequest clears the verdict if its vigils allow. A link that is listed both ways may be traced in only one.
func (s *Solver) settleBequest(v *verdict.Verdict, vigils []*vigil) bool {
	link := func(g *vigil) verdict.Link { return verdict.Link{Near: g.Harm.Place.Near, Far: g.Harm.Place.Far} }
	var hurt, well clock.Time
	for _, g := range vigils {
		other := func(o *vigil) bool { return o.Ended != 0 && o.Harm.Placed && s.opposite(link(g), link(o)) }
		if g.Ended == 0 && (g.Trial.Heard != 0 || !slices.ContainsFunc(vigils, other)) {
			return false
		}
		hurt, well = max(hurt, g.Hurt), max(well, g.Ended)
	}
	if v.State, v.ReasonCode, v.EndUnseen = verdict.Cleared, "", well.Sub(hurt) > s.params.Patience; !v.EndUnseen {
		v.Ended = well
	}
	return true
}

// harmsOf goes by a verdict's links or, if it has named none, by the ends of the flows that were seen to suffer.
func (s *Solver) harmsOf(v *verdict.Verdict) (harms []harm) {
	h := harm{Symptom: loss, Rate: max(v.Loss, rates[1]), Calm: s.Gauges.background(), Onset: s.Now, Even: true, Bursts: v.Recurrences > 0}
	if v.Symptom == verdict.Delay {
		h.Symptom, h.Rate, h.Calm, h.Excess = delay, rises[delay][0], slowBase, max(leastLate, time.Duration(v.AddedDelayMs*float64(time.Millisecond)))
	}
	add := func(p place, flows ...*seam.Flow) {
		i := slices.IndexFunc(harms, func(o harm) bool { return o.Place == p })
		if i >= 0 {
			harms[i].Flows = append(harms[i].Flows, flows...)
		} else if h.Place, h.Flows, h.Placed = p, flows, flows == nil; len(harms) < mostBequeathed {
			harms = append(harms, h)
		}
	}
	links := v.Links
	if len(v.Candidates) == 1 && (v.ReasonCode == verdict.Restarted || outOfSight(v.ReasonCode)) {
		links = v.Candidates[0].Links // It was named.
	}
	for i := 0; links == nil && v.Evidence != nil && i < len(v.Evidence.Flows); i++ {
		if e := &v.Evidence.Flows[i]; e.Crosses && e.Bad > 0 {
			f := &seam.Flow{Site: e.Site}
			f.Tuple.Dst, h.Even = e.Dst.Addr(), false
			add(place{Kind: target, Far: f.Tuple.Dst}, f)
		}
	}
	for i := 0; len(harms) == 0 && len(v.Links) == 0 && i < len(v.Candidates); i++ {
		links = append(slices.Clip(links), v.Candidates[i].Links...)
	}
	for _, l := range links {
		add(place{Kind: span, Near: l.Near, Far: l.Far})
	}
	return harms
}

// reckonUsual gives each flow a round trip that it would have with the delay gone. This engine may have learnt
// the usual one during the fault or after it, so as much of the delay is taken off as the flow's trace leaves room for.
func (g *vigil) reckonUsual(c *court) {
	across := c.selector(g.Harm.Place)
	for _, m := range g.Trial.Members {
		if len(m.Usual) == 1 {
			continue
		}
		for _, a := range m.Arms {
			a.Slots = nil
		}
		if m.Usual = nil; m.Flow.Usual == 0 {
			continue
		}
		at, ok := locate(&across, m.Flow)
		if !ok || !g.Harm.Placed {
			at = stretch{0, len(m.Flow.Hops)}
		}
		m.Usual = []time.Duration{max(m.Flow.Usual-min(g.Harm.Excess, roomFor(g.Trial.timedTo(m.Flow, at.from), at, g.Harm.Excess)), time.Microsecond)}
	}
}

// timedTo returns the flow with a hop timed as by another member from its site, if its own trace began past that hop.
func (t *trial) timedTo(f *seam.Flow, ttl int) *seam.Flow {
	if ttl == 0 || ttl > len(f.Hops) || f.Hops[ttl-1].RTT > 0 {
		return f
	}
	timed := *f
	timed.Hops = slices.Clone(f.Hops)
	hop := &timed.Hops[ttl-1]
	for _, m := range t.Members {
		if o := m.Flow; o.Site == f.Site && len(o.Hops) >= ttl && o.Hops[ttl-1].Addr == hop.Addr && o.Hops[ttl-1].RTT > 0 {
			hop.RTT = min(cmp.Or(hop.RTT, o.Hops[ttl-1].RTT), o.Hops[ttl-1].RTT)
		}
	}
	return &timed
}

// roomFor returns the most delay that a flow's usual round trip may hold in a stretch: what the longest step there adds.
// The step before counts too, since a slow router hides the next one, and so do the last and any long one after, since earlier hops may have been timed before the delay.
func roomFor(f *seam.Flow, at stretch, excess time.Duration) (room time.Duration) {
	later, laterTTL := f.Usual, len(f.Hops)+1
	for ttl := len(f.Hops); ttl >= 0; ttl-- {
		var rtt time.Duration
		if ttl > 0 {
			if rtt = f.Hops[ttl-1].RTT; rtt > f.Usual+excess/2 && ttl >= at.to {
				rtt -= excess // It was traced during the delay, and the usual one learnt after it.
			}
			if rtt = min(rtt, later); rtt <= 0 {
				continue
			}
		}
		if laterTTL > len(f.Hops) || laterTTL >= at.from && (ttl < at.to || later-rtt > excess/3) {
			room = max(room, later-rtt)
		}
		later, laterTTL = rtt, ttl
	}
	return room
}
