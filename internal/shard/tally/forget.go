package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// outOfUse reports whether no backlog or file is expected to need what was kept of a flow.
func (t *Tally) outOfUse(id topo.FlowID, used Second) bool {
	return SecondOf(t.Now)-used > Horizon && (t.Awaited == nil || !t.Awaited(id))
}

// ForgetBefore notes that a flow with no past had paths before some time, which are no longer known.
func (t *Tally) ForgetBefore(id topo.FlowID, at clock.Time) {
	f := &t.Flows[id]
	f.Forgot, f.PastUntil = true, uint32(SecondOf(at-1)+1)
}

// LastStints returns up to n of a flow's earlier paths and then its present one, if it has any earlier ones.
// If it is known to have had others, it also returns the time for ForgetBefore.
func (t *Tally) LastStints(id topo.FlowID, n int) (stints []Stint, forgotten clock.Time) {
	p := t.past(id)
	if t.Flows[id].Forgot {
		forgotten = p.Known
	}
	if len(p.Stints) == 0 {
		return nil, forgotten
	}
	first := len(p.Stints)
	for first > max(0, len(p.Stints)-n) && !p.Stints[first-1].Partial {
		first--
	}
	stints = append(slices.Clone(p.Stints[first:]), Stint{From: p.Until, Links: t.m.Flows[id].Path.Links()})
	if first > 0 {
		forgotten = max(forgotten, (SecondOf(stints[0].From-1) + 1).Time())
	}
	for len(stints) > 1 && stints[1].From <= forgotten {
		stints = stints[1:]
	}
	stints[0].From = max(stints[0].From, forgotten)
	return stints, forgotten
}

// tidyPast drops a flow's past once it is out of use. Until then it keeps its links on the map.
func (t *Tally) tidyPast(id topo.FlowID, gone bool) {
	t.tidyWithheld(id, gone)
	if t.tidySightings(id, gone); t.Flows[id].Journaled && (gone || !t.mayLackTraces(id)) {
		t.closeJournal(id)
	}
	if t.Flows[id].Journaled {
		t.trimJournal(&t.Journals[id])
	}
	p, kept := t.Pasts[id]
	if kept && !gone {
		t.tellReturns(id)
	}
	if kept && (gone || t.outOfUse(id, p.Used)) {
		t.forgetSightings(id, p.Until)
		if delete(t.Pasts, id); len(p.Stints) > 0 {
			t.ForgetBefore(id, max(p.Known, p.Until))
		}
		return
	}
	for _, stint := range p.Stints {
		t.keepLinks(stint.Links)
	}
	for _, s := range p.Straddling {
		t.keepLinks(s.Links)
	}
}

func (t *Tally) keepLinks(links []topo.LinkID) {
	for _, link := range links {
		t.m.Links[link].Idle = 0
	}
}

// An Outline is when a flow was traced, without the paths that it took before Until.
type Outline struct {
	Traced  Shares
	Until   clock.Time
	Sighted []Sighting
	// Paid is what its links were given from Known on, which a late trace takes back. Link 0 stands for one that has left the map.
	Paid  []Straddle
	Known clock.Time
}

// Without returns the outline with some links, in id order, gone from the map.
func (o Outline) Without(gone []topo.LinkID) Outline {
	isGone := func(l topo.LinkID) bool { _, found := slices.BinarySearch(gone, l); return found }
	if !slices.ContainsFunc(o.Paid, func(s Straddle) bool { return slices.ContainsFunc(s.Links, isGone) }) {
		return o
	}
	o.Paid = slices.Clone(o.Paid)
	for i := range o.Paid {
		links := slices.Clone(o.Paid[i].Links)
		for at, l := range links {
			if isGone(l) {
				links[at] = 0
			}
		}
		o.Paid[i].Links = links
	}
	return o
}

// paid lists what a flow has given its links or owes them, more coarsely once many flows have left the map.
func (t *Tally) paid(id topo.FlowID, left int) []Straddle {
	const finelyKept, coarseShares = 1 << 12, 4
	if !t.Flows[id].Answered {
		return nil
	}
	p, room := t.past(id), 2*mostShares
	if left > finelyKept {
		room = coarseShares
	}
	present := stintOn(&t.m.Flows[id].Path, p.Until)
	present.Paid = t.owedShares(id)
	paid := slices.Clone(p.Straddling)
	for _, stint := range append(slices.Clip(p.Stints), present) {
		for _, s := range slices.Clone(stint.Paid).condense(max(1, room/(len(p.Stints)+1))) {
			paid = append(paid, Straddle{s, stint.Links, !stint.Partial})
		}
	}
	return paid
}

// Outline is for a flow that is about to leave the map, after so many others.
func (t *Tally) Outline(id topo.FlowID, left int) Outline {
	const mostSpans = 8
	p := t.past(id)
	o := Outline{Until: p.Until, Paid: t.paid(id, left), Known: p.Known}
	for i, stint := range p.Stints {
		span := Share{From: stint.From, To: stint.From}
		if stint.Partial && !stint.Untraced {
			span.To = max(stint.From, p.end(i)-1)
		}
		o.Traced = append(o.Traced, span)
	}
	for _, s := range t.Sighted[id].List {
		if s.At < p.Until {
			o.Traced = append(o.Traced, Share{From: s.At, To: s.last()})
		}
		if s.last() >= p.Until {
			o.Sighted = append(o.Sighted, s)
		}
	}
	slices.SortStableFunc(o.Traced, byFrom)
	o.Traced = slices.Clone(o.Traced.condense(mostSpans))
	return o
}

// RecallOutline gives it back. The results of those times are unplaced, unless new traces show their paths.
func (t *Tally) RecallOutline(id topo.FlowID, o Outline) {
	if t.keepSightings(id, o.Sighted); len(o.Traced)+len(o.Paid) == 0 {
		return
	}
	p := Past{Known: o.Known, Until: o.Until, Straddling: slices.Clone(o.Paid)}
	if len(o.Traced) > 0 {
		p.Known = o.Traced[0].From
	}
	for _, span := range o.Traced {
		end := min(span.To+1, o.Until)
		if n := len(p.Stints); n > 0 && span.From <= p.Stints[n-1].From {
			p.Stints[n-1].From = max(p.Stints[n-1].From, end)
		} else {
			p.Stints = append(p.Stints, Stint{From: span.From, Partial: true}, Stint{From: end, Partial: true, Untraced: true})
		}
	}
	t.keepPast(id, p)
}
