package tally

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A result counts on the links of the path that its flow had when it was measured, in whatever order results and traces come.
// So a flow's earlier paths are kept for as long as results for them come in, or may yet.
// A result whose path cannot be known is unplaced: it counts only on the links that all its possible paths share.

const (
	// mostStints bounds the paths that are kept of one flow.
	mostStints = 64
	// A flow's first trace also stands for firstTraceLead before it, which is about how long a change of path can go unnoticed.
	firstTraceLead = 30 * time.Second
)

// A Stint is a path that a flow took from some time on.
type Stint struct {
	From  clock.Time
	Links []topo.LinkID
	// Paid is what its links were given, if a late trace may yet divide it.
	Paid Shares
}

// Past holds a flow's paths from Known up to Until, oldest first. Its lists are replaced, never changed.
type Past struct {
	Stints       []Stint
	Known, Until clock.Time
	// Early holds the unplaced results from before Known, if an earlier trace may yet come.
	Early Shares
	// Straddling holds the unplaced results from around its changes of path, which another trace may yet settle.
	Straddling []Straddle
	// Used is when it was last needed, by the cluster's clock.
	Used Second
}

// A Straddle is results that may have taken several paths, and the links that those share.
type Straddle struct {
	Share
	Links []topo.LinkID
}

// straddle counts results that took any of some paths on the links that all of those have, and as unplaced.
func (t *Tally) straddle(id topo.FlowID, p *Past, shares Shares, paths ...[]topo.LinkID) {
	shared := slices.Clone(paths[0])
	for _, path := range paths[1:] {
		shared = slices.DeleteFunc(shared, func(l topo.LinkID) bool { return !slices.Contains(path, l) })
	}
	for _, s := range shares {
		if t.credit(id, shared, s.Sent, s.Lost); len(shared) > 0 {
			t.Unplaced += t.own(id, s.Sent)
		}
		if len(p.Straddling) < mostShares {
			p.Straddling = append(slices.Clip(p.Straddling), Straddle{s, shared})
		}
	}
}

// at returns the place of the stint that holds a time. The first also stands for all back to Known.
func (p *Past) at(when clock.Time) int {
	i := len(p.Stints) - 1
	for i > 0 && p.Stints[i].From > when {
		i--
	}
	return i
}

// past returns what is known of a flow's earlier paths, which may be only since when it has had its present one.
func (t *Tally) past(id topo.FlowID) Past {
	if p, kept := t.Pasts[id]; kept {
		return p
	}
	return Past{Known: Second(t.Flows[id].PastUntil).Time()}
}

func (t *Tally) keepPast(id topo.FlowID, p Past) {
	if t.Pasts == nil {
		t.Pasts = map[topo.FlowID]Past{}
	}
	if p.Used = SecondOf(t.Now); len(p.Stints) > mostStints {
		p.Stints = p.Stints[len(p.Stints)-mostStints:]
		p.Known, p.Early = p.Stints[0].From, nil
		t.forgetSightings(id, p.Known)
	}
	t.Pasts[id], t.Flows[id].PastUntil = p, uint32(SecondOf(max(p.Known, p.Until)))
}

func (t *Tally) mayLackTraces(id topo.FlowID) bool { return t.Lacks == nil || t.Lacks(id) }

// with returns a new list with one more share.
func (s Shares) with(more Share) Shares { return append(slices.Clip(s), more).condense(mostShares) }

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
	if inRings {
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
		if t.credit(id, nil, s.Sent, s.Lost); t.mayLackTraces(id) {
			p.Early = p.Early.with(s)
		}
	case s.From >= p.Until:
		return false
	default:
		i := p.at(s.From)
		if paths := t.pathsDuring(id, &p, s); len(paths) > 1 {
			t.straddle(id, &p, Shares{s}, paths...)
		} else if t.credit(id, paths[0], s.Sent, s.Lost); t.mayLackTraces(id) {
			p.Stints = slices.Clone(p.Stints)
			p.Stints[i].Paid = p.Stints[i].Paid.with(s)
		}
	}
	t.keepPast(id, p)
	return true
}

// pathsDuring returns the paths that a flow took in turn while results from its past were measured.
func (t *Tally) pathsDuring(id topo.FlowID, p *Past, s Share) (paths [][]topo.LinkID) {
	for _, stint := range p.Stints[p.at(s.From) : p.at(s.To)+1] {
		paths = append(paths, stint.Links)
	}
	if s.To >= p.Until {
		paths = append(paths, t.m.Flows[id].Path.Links())
	}
	return slices.CompactFunc(paths, slices.Equal)
}

// begin dates a flow's first path. What it owes from long before that is unplaced.
func (t *Tally) begin(id topo.FlowID, at clock.Time) {
	f, known := &t.Flows[id], SecondOf(at.Add(-firstTraceLead))
	if f.PastUntil = uint32(max(known, 0)); f.Sent == 0 {
		return
	}
	early, across, owed := t.owedShares(id).split(known.Time())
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
	t.credit(id, path.Links(), f.Sent-sent-sentAcross, f.Lost-lost-lostAcross)
	// A move restarts the rings, so they cannot stand in for a journal.
	if f.Sent, f.Lost = sent, lost; f.Journaled || sent > 0 {
		t.setJournal(id, owed, until)
	}
	if until > p.Until {
		if !t.mayLackTraces(id) {
			paid = nil
		}
		if len(p.Stints) > 0 {
			since = p.Until
		}
		p.Stints, p.Until = append(slices.Clip(p.Stints), Stint{since, slices.Clone(path.Links()), paid}), until
	}
	t.keepPast(id, p)
	return across
}

// leave ends a flow's stint on a path.
func (t *Tally) leave(id topo.FlowID, path *topo.Path, since, until clock.Time) {
	t.placeAll(id, append(t.extendPast(id, path, since, until), t.takeBack(id, until)...))
}

// fillHole is leave for a path that is only better known now. The one that was known serves for all that has been counted.
func (t *Tally) fillHole(id topo.FlowID, path *topo.Path, since, at clock.Time) {
	if !t.Flows[id].Journaled {
		t.pay(id, path)
		return
	}
	// A late trace may yet divide that, so it needs a stint.
	_, across, _ := t.owedShares(id).split(at)
	for _, s := range across {
		at = max(at, s.To+1)
	}
	t.leave(id, path, since, at)
}

// applyOldTrace puts a trace that is older than its flow's last among the flow's stints, and gives it the results of its time.
func (t *Tally) applyOldTrace(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	flow, p := &t.m.Flows[id], t.past(id)
	now := slices.Clone(flow.Path.Links())
	then := now
	if at < p.Until {
		then = p.Stints[p.at(at)].Links
	}
	var again Shares
	if links := t.m.LinksThen(id, trace, at, then, now); slices.Equal(links, then) {
		t.sight(id, trace, at)
	} else {
		t.Grow()
		again = t.extendPast(id, &flow.Path, flow.Since, flow.Traced)
		from := at
		if p = t.past(id); at < p.Stints[0].From {
			from = 0 // The first stint has stood for all before it.
		}
		again = append(again, t.takeBack(id, from)...)
		t.insertStint(id, Stint{From: at, Links: links})
	}
	t.placeAll(id, append(again, t.knowFrom(id, at.Add(-firstTraceLead))...))
}

// insertStint lets a stint last until a trace showed a hop that only the path which it interrupts has.
func (t *Tally) insertStint(id topo.FlowID, added Stint) {
	p, at := t.past(id), added.From
	i := p.at(at)
	old, end := p.Stints[i], p.Until
	if i+1 < len(p.Stints) {
		end = p.Stints[i+1].From
	}
	apart, stints := t.m.Apart(old.Links, added.Links), []Stint{added}
	if old.From <= at {
		i++
	} else if from, seen := t.firstSighted(id, apart, 0, at); seen {
		end, stints = old.From, []Stint{{From: from, Links: old.Links}, added}
	} else {
		end = old.From
	}
	if back, returned := t.firstSighted(id, apart, at, end); returned && back < end {
		stints = append(stints, Stint{From: back, Links: old.Links})
	}
	p.Stints = slices.Insert(slices.Clone(p.Stints), i, stints...)
	t.keepPast(id, p)
}

// takeBack returns the results of a flow's past that may be from some time on, and counts them nowhere.
func (t *Tally) takeBack(id topo.FlowID, from clock.Time) (taken Shares) {
	p := t.past(id)
	p.Stints = slices.Clone(p.Stints)
	for i := range p.Stints {
		stint := &p.Stints[i]
		before, across, after := stint.Paid.split(from)
		sent, lost := append(across, after...).sum()
		t.debit(id, stint.Links, sent, lost)
		stint.Paid, taken = before, slices.Concat(taken, across, after)
	}
	for _, s := range p.Straddling {
		if t.debit(id, s.Links, s.Sent, s.Lost); len(s.Links) > 0 {
			t.Unplaced = less(t.Unplaced, t.own(id, s.Sent))
		}
		taken = append(taken, s.Share)
	}
	p.Straddling = nil
	t.keepPast(id, p)
	return taken
}

// knowFrom notes that a flow's path is known from some time on. It takes back the early results that now have one.
func (t *Tally) knowFrom(id topo.FlowID, known clock.Time) Shares {
	p := t.past(id)
	if known >= p.Known {
		return nil
	}
	early, across, taken := p.Early.split(known)
	sent, lost := taken.sum()
	t.debit(id, nil, sent, lost)
	p.Known, p.Early = known, slices.Concat(early, across)
	t.keepPast(id, p)
	return taken
}

func (t *Tally) placeAll(id topo.FlowID, shares Shares) {
	for _, s := range shares {
		t.place(id, s, Overtaking)
	}
}

// outOfUse reports whether no backlog is expected to need what was kept of a flow.
func (t *Tally) outOfUse(id topo.FlowID, used Second) bool {
	return SecondOf(t.Now)-used > Horizon && (t.Awaited == nil || !t.Awaited(t.m.Flows[id].Agent))
}

// tidyPast drops a flow's past once it is out of use. Until then it keeps its links on the map.
func (t *Tally) tidyPast(id topo.FlowID, gone bool) {
	if t.tidySightings(id, gone); t.Flows[id].Journaled && (gone || !t.mayLackTraces(id)) {
		t.closeJournal(id)
	}
	p, kept := t.Pasts[id]
	if kept && (gone || t.outOfUse(id, p.Used)) {
		t.forgetSightings(id, p.Until)
		delete(t.Pasts, id)
		return
	}
	for _, stint := range p.Stints {
		for _, link := range stint.Links {
			t.m.Links[link].Idle = 0
		}
	}
}
