package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A backlog comes after newer evidence, and a cut applies its traces before its results.
// So a flow's earlier paths are kept for as long as results for them come in, or may yet.

// mostStints bounds the paths that are kept of one flow.
const mostStints = 64

// A Stint is a path that a flow took from some time on.
type Stint struct {
	From  clock.Time
	Links []topo.LinkID
}

// Past holds a flow's paths up to Until, oldest first. The list is replaced, never changed.
type Past struct {
	Stints []Stint
	Until  clock.Time
	// Used is when it was last needed, by the cluster's clock.
	Used Second
}

// at returns the place of the stint that holds a time. The first also stands for all before it.
func (p *Past) at(when clock.Time) int {
	i := len(p.Stints) - 1
	for i > 0 && p.Stints[i].From > when {
		i--
	}
	return i
}

// extendPast notes that a flow took a path from its last known change until some time.
func (t *Tally) extendPast(id topo.FlowID, path *topo.Path, since, until clock.Time) Past {
	p := t.Pasts[id]
	if until > p.Until {
		p.Stints, p.Until = append(slices.Clip(p.Stints), Stint{max(since, p.Until), slices.Clone(path.Links())}), until
	}
	t.keepPast(id, p)
	return t.Pasts[id]
}

func (t *Tally) keepPast(id topo.FlowID, p Past) {
	if t.Pasts == nil {
		t.Pasts = map[topo.FlowID]Past{}
	}
	p.Stints, p.Used = p.Stints[max(0, len(p.Stints)-mostStints):], SecondOf(t.Now)
	t.Pasts[id], t.Flows[id].PastUntil = p, uint32(SecondOf(p.Until))
}

// applyOldTrace puts a trace that is older than its flow's last among the flow's stints.
func (t *Tally) applyOldTrace(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	flow := &t.m.Flows[id]
	p := t.extendPast(id, &flow.Path, flow.Since, flow.Traced)
	i := p.at(at)
	links := t.m.LinksThen(id, trace, at, p.Stints[i].Links, slices.Clone(flow.Path.Links()))
	if slices.Equal(links, p.Stints[i].Links) {
		return
	}
	if p.Stints[i].From <= at {
		i++
	}
	p.Stints = slices.Insert(slices.Clone(p.Stints), i, Stint{at, links})
	t.keepPast(id, p)
}

// linksThen returns a flow's links at a time, if that is in its past.
func (t *Tally) linksThen(id topo.FlowID, when clock.Time) ([]topo.LinkID, bool) {
	if SecondOf(when) > Second(t.Flows[id].PastUntil) {
		return nil, false
	}
	p := t.Pasts[id]
	if when >= p.Until {
		return nil, false
	}
	p.Used = SecondOf(t.Now)
	t.Pasts[id] = p
	return p.Stints[p.at(when)].Links, true
}

// owedAfter returns what a flow owes for results that overtook a trace of the given second.
func (t *Tally) owedAfter(id topo.FlowID, at Second) (sent, lost uint32) {
	f, line := &t.Flows[id], t.Timeline()
	for bin := line.Bin(at + 1); bin < line.Len(); bin++ {
		c := line.Cell(f, bin)
		sent, lost = sent+uint32(c.Sent), lost+uint32(t.lostOut(id, c))
	}
	if sent > f.Sent || lost > f.Lost || sent-lost > f.Sent-f.Lost {
		return f.Sent, f.Lost
	}
	return sent, lost
}

// tidyPast drops a flow's past once it is out of use. Until then it keeps its links on the map.
func (t *Tally) tidyPast(id topo.FlowID, gone bool) {
	if t.Flows[id].PastUntil == 0 {
		return
	}
	p := t.Pasts[id]
	if gone || SecondOf(t.Now)-p.Used > Horizon && (t.Awaited == nil || !t.Awaited(t.m.Flows[id].Agent)) {
		delete(t.Pasts, id)
		t.Flows[id].PastUntil = 0
		return
	}
	for _, stint := range p.Stints {
		for _, link := range stint.Links {
			t.m.Links[link].Idle = 0
		}
	}
}
