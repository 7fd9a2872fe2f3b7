package tally

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/shard/topo"
)

// The losses of a flow that has had no answer wait for the Recorder with their times.
// To save room they are joined only within a step of the series, which stay exact at that step and all longer ones.

// A shard's flows share room for about allUnrecorded shares. Each has from mostShares to mostUnrecorded.
const mostUnrecorded, allUnrecorded = 1 << 12, 1 << 19

func (s Share) within(step time.Duration) bool {
	return s.From/clock.Time(step) == s.To/clock.Time(step)
}

// thinned fits the shares, in place, into the room for one of so many flows. The oldest are joined first, and at last dropped.
func (s Shares) thinned(flows int) Shares {
	room := min(max(allUnrecorded/(flows+1), mostShares), mostUnrecorded)
	if len(s) <= room {
		return s
	}
	slices.SortStableFunc(s, byFrom)
	excess := len(s) - room*3/4
	for _, step := range []time.Duration{series.Narrow, series.Wide, 10 * time.Minute, time.Hour} {
		kept := s[:1]
		for _, next := range s[1:] {
			if last := &kept[len(kept)-1]; excess > 0 && last.join(next).within(step) {
				*last, excess = last.join(next), excess-1
			} else {
				kept = append(kept, next)
			}
		}
		s = kept
	}
	return slices.Clone(s[excess:])
}

func (t *Tally) withholdRecord(id topo.FlowID, s Share) {
	w := t.Withheld[id]
	if n := len(w.Unrecorded); n >= mostShares && w.Unrecorded[n-1].join(s).within(series.Narrow) {
		w.Unrecorded[n-1] = w.Unrecorded[n-1].join(s)
		return
	}
	w.Unrecorded = append(w.Unrecorded, s).thinned(len(t.Withheld))
	t.keepWithheld(id, w)
}

// recordWithheld gives a share only to the links that all its probes crossed.
func (t *Tally) recordWithheld(id topo.FlowID, s Share) {
	c := &t.counted
	*c = Counted{At: min(s.To, t.Now), Flow: id, Sent: s.Sent, Lost: s.Lost, Echo: t.Flows[id].Echo}
	if t.findPath(c, s.From); c.Links != nil {
		p := t.past(id)
		c.Links = t.wayDuring(id, &p, p.at(s.From), s.To).Links
	}
	t.Recorder.Count(c)
}

// Unrecorded returns those losses of a flow that is about to leave the map, to be kept beside so many others.
func (t *Tally) Unrecorded(id topo.FlowID, others int) Shares {
	return slices.Clone(t.Withheld[id].Unrecorded).thinned(others)
}

// RecallUnrecorded gives them back.
func (t *Tally) RecallUnrecorded(id topo.FlowID, shares Shares) {
	for _, s := range shares {
		t.withholdRecord(id, s)
	}
}
