package tally

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// A result counts on the path of the last trace that was taken before it, in whatever order results and traces come.
// So a flow's earlier paths are kept for as long as results for them come in, or may yet.
// What is forgotten to save room is remembered as unknown, and no later trace stands in for it.
// A result whose path is unknown is unplaced: it counts only on the links that all its possible paths share.

const (
	// mostStints bounds the paths that are kept of one flow.
	mostStints = 64
	// A flow's first trace also stands for firstTraceLead before it, which is about how long a change of path can go unnoticed.
	firstTraceLead = 30 * time.Second
	forever        = clock.Time(math.MaxInt64)
)

// A Stint is a path that a flow took from some time on.
type Stint struct {
	From  clock.Time
	Links []topo.LinkID
	// Partial is as in Way. Traces from within such a stint have been forgotten, unless it is Untraced.
	Partial, Untraced bool
	// Untold is set if the Recorder has not heard of a move onto it.
	Untold bool
	Ending Ending
	// Paid is what its links were given, which a late trace may yet divide.
	Paid Shares
}

// An Ending is what lay past a path's links: Tail silent hops, or any number if its trace stopped Short.
type Ending struct {
	Tail  uint8
	Short bool
}

func (s *Stint) way() Way { return Way{s.Links, s.Partial} }

// Past holds a flow's paths from Known up to Until, oldest first.
type Past struct {
	Stints       []Stint
	Known, Until clock.Time
	// Early holds the unplaced results from before Known, if an earlier trace may yet come.
	Early Shares
	// Straddling holds the unplaced results from around its changes of path, which another trace may yet settle.
	Straddling []Straddle
	// Untold is as in a Stint, for the present path. Divided is set from a late trace's stint until tellReturns.
	Untold, Divided bool
	// Used is when it was last needed, by the cluster's clock.
	Used Second
}

// clone shares only the lists of links, which never change.
func (p Past) clone() Past {
	p.Stints, p.Early, p.Straddling = slices.Clone(p.Stints), slices.Clone(p.Early), slices.Clone(p.Straddling)
	for i := range p.Stints {
		p.Stints[i].Paid = slices.Clone(p.Stints[i].Paid)
	}
	return p
}

// A Straddle is results that may have taken several paths, and the links that those share.
type Straddle struct {
	Share
	Links []topo.LinkID
	// Placed marks one that had a whole path, whose stint is forgotten.
	Placed bool
}

func (s *Straddle) way() Way { return Way{s.Links, !s.Placed} }

func (t *Tally) straddle(id topo.FlowID, p *Past, s Straddle) {
	if len(p.Straddling) >= t.paidRoom(p) {
		nearest := 0
		for i, other := range p.Straddling {
			if other.From.Sub(s.From).Abs() < p.Straddling[nearest].From.Sub(s.From).Abs() {
				nearest = i
			}
		}
		other := p.Straddling[nearest]
		t.debit(id, other.way(), other.Sent, other.Lost)
		s, p.Straddling = Straddle{Share: s.join(other.Share), Links: s.way().or(other.way()).Links}, slices.Delete(p.Straddling, nearest, nearest+1)
	}
	t.credit(id, s.way(), s.Sent, s.Lost)
	p.Straddling = append(p.Straddling, s)
}

// at returns the place of the stint that holds a time. The first also stands for all back to Known.
func (p *Past) at(when clock.Time) int {
	i := len(p.Stints) - 1
	for i > 0 && p.Stints[i].From > when {
		i--
	}
	return i
}

// end returns when stint i ended.
func (p *Past) end(i int) clock.Time {
	if i+1 < len(p.Stints) {
		return p.Stints[i+1].From
	}
	return p.Until
}

// past returns what is known of a flow's earlier paths, which may be only since when it has had its present one.
// Only a past that it has returned may be changed.
func (t *Tally) past(id topo.FlowID) Past {
	p, kept := t.Pasts[id]
	if !kept {
		return Past{Known: Second(t.Flows[id].PastUntil).Time()}
	}
	if t.lent.Test(uint(id)) {
		p = p.clone()
		t.Pasts[id] = p
		t.lent.Clear(uint(id))
	}
	return p
}

func (t *Tally) keepPast(id topo.FlowID, p Past) {
	if t.Pasts == nil {
		t.Pasts = map[topo.FlowID]Past{}
	}
	p.Used = SecondOf(t.Now)
	t.Pasts[id], t.Flows[id].PastUntil = p, uint32(SecondOf(max(p.Known, p.Until)))
}

// trimPast joins stints until few enough are left. Evidence mostly comes in order of time, so it takes
// those that the newest trace has long passed, or else some that are well ahead of it and well before the present.
func (t *Tally) trimPast(id topo.FlowID, newest clock.Time) {
	p, room := t.past(id), t.stintRoom()
	for len(p.Stints) > room {
		i := 0
		if p.at(newest) < room/2 {
			i = room * 3 / 4
		}
		way := p.Stints[i].way().or(p.Stints[i+1].way())
		p.Stints = slices.Replace(p.Stints, i, i+2, Stint{From: p.Stints[i].From, Links: way.Links, Partial: way.Partial})
	}
	t.keepPast(id, p)
}

func (t *Tally) mayLackTraces(id topo.FlowID) bool { return t.Lacks == nil || t.Lacks(id) }

// with adds a share in place.
func (s Shares) with(more Share, room int) Shares { return append(s, more).condense(room) }

// place counts results on the path of their time.
func (t *Tally) place(id topo.FlowID, s Share, order Order) {
	f := &t.Flows[id]
	if SecondOf(s.From) <= Second(f.PastUntil) && t.placeInPast(id, s) {
		return
	}
	// A flow's first result past a gap starts its journal. Those that follow it need none, so catching up stays cheap.
	inRings := order == InOrder
	if f.Journaled {
		inRings = (order == InOrder || order == Ahead) && s.From >= max(f.newest(), f.From.Time())
	}
	// The rings hold a result that is dated past the cut under the cut's time.
	if inRings && s.To <= t.Now {
		f.Sent, f.Lost = f.Sent+s.Sent, f.Lost+s.Lost
	} else {
		t.journal(id, s, order)
	}
	if f.Sent > mostOwed {
		t.pay(id, &t.m.Flows[id].Path)
	}
}

// placeInPast reports whether the results began before the flow's present path, and counts them if so.
func (t *Tally) placeInPast(id topo.FlowID, s Share) bool {
	p := t.past(id)
	switch {
	case s.From < p.Known:
		if t.credit(id, Way{}, s.Sent, s.Lost); !t.Flows[id].Forgot {
			p.Early = p.Early.with(s, t.paidRoom(&p))
		}
	case s.From >= p.Until:
		return false
	default:
		first := p.at(s.From)
		stint, way := &p.Stints[first], t.wayDuring(id, &p, first, s.To)
		if way.Partial && s.To >= p.end(first) {
			t.straddle(id, &p, Straddle{Share: s, Links: way.Links})
		} else {
			t.credit(id, way, s.Sent, s.Lost)
			stint.Paid = stint.Paid.with(s, t.paidRoom(&p))
		}
	}
	t.keepPast(id, p)
	return true
}

// wayDuring returns what is sure of a flow's path from one of its stints up to some time.
func (t *Tally) wayDuring(id topo.FlowID, p *Past, first int, to clock.Time) Way {
	way := p.Stints[first].way()
	for i := first + 1; i < len(p.Stints) && p.Stints[i].From <= to; i++ {
		way = way.or(p.Stints[i].way())
	}
	if to >= p.Until {
		way = way.or(wayOf(&t.m.Flows[id].Path))
	}
	return way
}

// begin dates a flow's first path. What it owes from long before that is unplaced.
func (t *Tally) begin(id topo.FlowID, at clock.Time) {
	f := &t.Flows[id]
	if _, recalled := t.Pasts[id]; !f.Forgot && !recalled {
		f.PastUntil = uint32(max(SecondOf(at.Add(-firstTraceLead)), 0))
	}
	if f.Sent == 0 {
		return
	}
	early, across, owed := t.owedShares(id).split(Second(f.PastUntil).Time())
	for _, s := range append(early, across...) {
		f.Sent, f.Lost = f.Sent-s.Sent, f.Lost-s.Lost
		t.placeInPast(id, s)
	}
	t.setJournal(id, owed, 0)
}

// extendPast notes that a flow took a path from its last known change until some time, and pays the path for that time.
// It returns the results that may be from both sides of it, which are then counted nowhere.
func (t *Tally) extendPast(id topo.FlowID, path *topo.Path, since, until clock.Time) (across Shares) {
	f, p := &t.Flows[id], t.past(id)
	paid, across, owed := t.owedShares(id).split(until)
	sent, lost := owed.sum()
	sentAcross, lostAcross := across.sum()
	t.credit(id, wayOf(path), f.Sent-sent-sentAcross, f.Lost-lost-lostAcross)
	// A move restarts the rings, so they cannot stand in for a journal.
	if f.owes(sent, lost); f.Journaled || sent > 0 {
		t.setJournal(id, owed, until)
	}
	if until > p.Until {
		if len(p.Stints) > 0 {
			since = p.Until
		}
		stint := stintOn(path, min(since, until))
		stint.Paid, stint.Untold = paid, p.Untold
		p.Stints, p.Until, p.Untold = append(p.Stints, stint), until, true
	}
	t.keepPast(id, p)
	return across
}

// leave ends a flow's stint on a path. The new one holds from then on, whatever amended the old one while it was being traced.
func (t *Tally) leave(id topo.FlowID, path *topo.Path, since, until clock.Time) {
	again := append(t.extendPast(id, path, since, until), t.takeBack(id, until, forever)...)
	p := t.past(id)
	p.Stints, p.Until, p.Untold = p.Stints[:p.at(until)+1], until, false
	p.Stints[0].From = min(p.Stints[0].From, until)
	t.keepPast(id, p)
	t.placeAll(id, again)
	t.trimPast(id, until)
}

// fillHole is leave for a path that is only better known now. The one that was known serves for all that has been counted.
func (t *Tally) fillHole(id topo.FlowID, path *topo.Path, since, at clock.Time) {
	if !t.Flows[id].Journaled {
		t.pay(id, path)
		return
	}
	// A late trace may yet divide that, so it needs a stint.
	at = max(at, t.past(id).Until)
	_, across, _ := t.owedShares(id).split(at)
	for _, s := range across {
		at = max(at, s.To+1)
	}
	t.leave(id, path, since, at)
}

// takeBack returns the results of a flow's past that may lie between two times, and counts them nowhere.
func (t *Tally) takeBack(id topo.FlowID, from, until clock.Time) (taken Shares) {
	p := t.past(id)
	take := func(s Share, way Way) bool {
		within := s.To >= from && s.From < until
		if within {
			t.debit(id, way, s.Sent, s.Lost)
			taken = append(taken, s)
		}
		return within
	}
	for i := 0; i < len(p.Stints) && (i == 0 || p.Stints[i].From < until); i++ {
		stint := &p.Stints[i]
		stint.Paid = slices.DeleteFunc(stint.Paid, func(s Share) bool { return take(s, stint.way()) })
	}
	p.Straddling = slices.DeleteFunc(p.Straddling, func(s Straddle) bool { return take(s.Share, s.way()) })
	t.keepPast(id, p)
	return taken
}

func (t *Tally) placeAll(id topo.FlowID, shares Shares) {
	for _, s := range shares {
		t.place(id, s, Overtaking)
	}
}
