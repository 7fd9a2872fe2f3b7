package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// applyOldTrace puts a trace that is older than its flow's last among the flow's stints, and gives it the results of its time.
func (t *Tally) applyOldTrace(id topo.FlowID, trace *evidence.Trace, stamp topo.Stamp) {
	flow, p, at := &t.m.Flows[id], t.past(id), stamp.At
	if t.Flows[id].Forgot && at < p.Known {
		return
	}
	now := slices.Clone(flow.Path.Links())
	then := Way{Links: now}
	if at < p.Until {
		then = p.Stints[p.at(at)].way()
	}
	if flow.Path.Restless {
		now = t.m.LinksThen(id, trace, at) // Any branch would fit the present path.
	}
	links := t.m.LinksThen(id, trace, at, then.Links, now)
	// Where no forgotten trace can follow it, it shows more than the stint does.
	if then.Partial && (at < p.Stints[0].From || p.Stints[p.at(at)].Untraced) {
		links = t.m.LinksThen(id, trace, at, now)
	}
	if slices.Equal(links, then.Links) {
		t.sight(id, trace, at)
		t.placeAll(id, t.knowFrom(id, at.Add(-firstTraceLead)))
		return
	}
	if t.Grow(); stamp.Origin&topo.Restated != 0 && t.movedOnto(id, links, at) {
		return
	}
	again := t.extendPast(id, &flow.Path, flow.PathFrom(), flow.LastStated())
	again = append(again, t.insertStint(id, Stint{From: at, Links: links, Ending: t.endingOf(trace, links)})...)
	t.placeAll(id, append(again, t.knowFrom(id, at.Add(-firstTraceLead))...))
	t.trimPast(id, at)
}

// movedOnto reports whether a move onto a path is known from after some time.
// A restatement then repeats the trace of that move, whatever its clock says.
func (t *Tally) movedOnto(id topo.FlowID, links []topo.LinkID, after clock.Time) bool {
	return slices.ContainsFunc(t.Stints(id)[1:], func(s Stint) bool { return s.From > after && !s.Untold && slices.Equal(s.Links, links) })
}

// insertStint lets a stint last until a trace showed a hop that only the path which it interrupts has.
// It takes back the results of that time.
func (t *Tally) insertStint(id topo.FlowID, added Stint) Shares {
	p, at := t.past(id), added.From
	i := p.at(at)
	old, from, end := p.Stints[i], at, p.end(i)
	either := old.way().or(added.way())
	apart, stints := t.m.Apart(old.Links, added.Links), []Stint{added}
	resume := func(from clock.Time, way Way) Stint {
		return Stint{From: from, Links: way.Links, Partial: way.Partial, Untold: true, Ending: old.Ending}
	}
	if old.From <= at {
		i++
	} else {
		from, end, p.Stints[0].Untold = 0, old.From, true // The first stint has stood for all before it.
		if first, _ := t.firstSighted(id, apart, 0, at); first < at {
			stints = []Stint{resume(first, old.way()), added}
		}
	}
	perhaps, surely := t.firstSighted(id, apart, at, end)
	if old.Untraced {
		perhaps, surely = end, end
	} else if old.Partial && old.From <= at {
		perhaps, surely = at, end
	}
	if perhaps < surely {
		stints = append(stints, resume(perhaps, either))
	}
	if surely < end {
		stints = append(stints, resume(surely, old.way()))
	}
	taken := t.takeBack(id, from, end)
	p = t.past(id)
	p.Stints, p.Divided = slices.Insert(p.Stints, i, stints...), true
	t.keepPast(id, p)
	t.tellEntry(id, i+slices.IndexFunc(stints, func(s Stint) bool { return !s.Untold }))
	return taken
}

func (t *Tally) endingOf(trace *evidence.Trace, links []topo.LinkID) Ending {
	if !trace.Reached || len(trace.Hops) == 0 {
		return Ending{Short: true}
	}
	tail := int(trace.Hops[len(trace.Hops)-1].TTL) - 1
	for _, l := range links {
		tail -= 1 + int(t.m.Links[l].Hidden)
	}
	return Ending{Tail: uint8(max(tail, 0))}
}

// knowFrom notes that a flow's path is known from some time on. It takes back the early results that now have one.
func (t *Tally) knowFrom(id topo.FlowID, known clock.Time) Shares {
	p := t.past(id)
	if known >= p.Known || t.Flows[id].Forgot {
		return nil
	}
	early, across, taken := p.Early.split(known)
	sent, lost := taken.sum()
	t.debit(id, Way{}, sent, lost)
	p.Known, p.Early = known, slices.Concat(early, across)
	t.keepPast(id, p)
	return taken
}
