package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// A late trace shows two moves: onto its path, and off it by the time of the next trace. The Recorder hears of the first at once.
// The second waits until the flow's past has been left alone for quietAfter, since a backlog mostly holds its true time.
const quietAfter = 10

// Stints returns all of a flow's known paths, ending with its present one.
func (t *Tally) Stints(id topo.FlowID) []Stint {
	flow, p := &t.m.Flows[id], t.past(id)
	present := stintOn(&flow.Path, p.Until)
	if present.Untold = p.Untold; len(p.Stints) == 0 {
		present.From = flow.PathFrom()
	}
	return append(slices.Clip(p.Stints), present)
}

func stintOn(path *topo.Path, from clock.Time) Stint {
	return Stint{From: from, Links: slices.Clone(path.Links()), Partial: path.Restless, Ending: Ending{path.Tail, !path.Reached}}
}

// SightedBetween reports whether a trace is known to have confirmed the flow's path between two times.
func (t *Tally) SightedBetween(id topo.FlowID, after, until clock.Time) bool {
	_, surely := t.firstSighted(id, ^uint64(0), after, until)
	return surely < until
}

// tellEntry follows the insertion of a stint. A restated path may have told of the same move, under a later time.
func (t *Tally) tellEntry(id topo.FlowID, i int) {
	if t.Recorder == nil || i == 0 {
		return
	}
	if stints := t.Stints(id); stints[i+1].Untold || !slices.Equal(stints[i].Links, stints[i+1].Links) {
		t.Recorder.MovedThen(id, stints, i)
	} else {
		// The move is now this stint's. Should another come between the two, the move off that has yet to be told.
		t.Recorder.Revised(id, stints)
		p := t.past(id)
		p.setUntold(i+1, true)
		t.Pasts[id] = p
	}
}

// setUntold marks one of the flow's Stints, which may be its present one.
func (p *Past) setUntold(i int, untold bool) {
	if i < len(p.Stints) {
		p.Stints[i].Untold = untold
	} else {
		p.Untold = untold
	}
}

func (t *Tally) tellReturns(id topo.FlowID) {
	p := t.Pasts[id]
	if t.Recorder == nil || !p.Divided || SecondOf(t.Now)-p.Used < quietAfter {
		return
	}
	p = t.past(id)
	stints := t.Stints(id)
	t.Recorder.Revised(id, stints)
	for i := 1; i < len(stints); i++ {
		if !stints[i].Untold || slices.Equal(stints[i-1].Links, stints[i].Links) {
			continue
		}
		t.Recorder.MovedThen(id, stints, i)
		p.setUntold(i, false)
	}
	p.Divided = false
	t.Pasts[id] = p
}
