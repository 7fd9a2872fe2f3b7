package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A trace that agrees with the path of its time starts no stint. But it ends any detour before it that a backlog has yet to show.

// mostSightings bounds those of one flow.
const mostSightings = 32

// A Sighting is such a trace, or several that were joined to save room.
type Sighting struct {
	// At is the time of the first, and the last was Span later.
	At, Span clock.Time
	// All of them showed Hops, and only some showed Some. Both are as from topo.Shown.
	Hops, Some uint64
}

func (s Sighting) last() clock.Time { return s.At + s.Span }

func (s Sighting) join(next Sighting) Sighting {
	all := s.Hops & next.Hops
	return Sighting{s.At, max(s.last(), next.last()) - s.At, all, (s.Hops | s.Some | next.Hops | next.Some) &^ all}
}

// Sightings are one flow's, oldest first. The list is replaced, never changed.
type Sightings struct {
	List []Sighting
	// Used is when the last was added, by the cluster's clock.
	Used Second
}

// sight notes a trace that moved nothing.
func (t *Tally) sight(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	old := t.Sighted[id].List
	i := olderThan(old, at)
	list := slices.Concat(old[:i], []Sighting{{At: at, Hops: topo.Shown(trace)}}, old[i:])
	for len(list) > t.sightingRoom() {
		// More are likely to come just after the new one.
		soonest, least := 0, forever
		for next := 1; next < len(list); next++ {
			a, b := list[next-1], list[next]
			if cost := joinCost(b.At-a.last(), b.last()-a.At); cost < least && next != i+1 {
				soonest, least = next, cost
			}
		}
		list = slices.Replace(list, soonest-1, soonest+1, list[soonest-1].join(list[soonest]))
		if soonest <= i {
			i--
		}
	}
	t.keepSightings(id, list)
}

func (t *Tally) keepSightings(id topo.FlowID, list []Sighting) {
	if t.Sighted == nil {
		t.Sighted = map[topo.FlowID]Sightings{}
	}
	t.Sighted[id] = Sightings{list, SecondOf(t.Now)}
}

// olderThan counts the sightings before a time.
func olderThan(list []Sighting, at clock.Time) int {
	n := len(list)
	for n > 0 && list[n-1].At >= at {
		n--
	}
	return n
}

// firstSighted returns the soonest and the latest that a trace can first have shown any of the hops after some time. Neither is past until.
func (t *Tally) firstSighted(id topo.FlowID, hops uint64, after, until clock.Time) (perhaps, surely clock.Time) {
	perhaps, surely = until, until
	for _, s := range t.Sighted[id].List {
		if s.last() <= after || (s.Hops|s.Some)&hops == 0 {
			continue
		}
		switch perhaps = min(perhaps, max(s.At, after)); {
		case s.Hops&hops != 0 && s.At > after:
			surely = min(surely, s.At)
		case s.Hops&hops != 0 || s.At > after:
			surely = min(surely, s.last())
		}
	}
	return perhaps, surely
}

// forgetSightings drops those of stints that are no longer kept.
func (t *Tally) forgetSightings(id topo.FlowID, until clock.Time) {
	if s, found := t.Sighted[id]; found {
		t.Sighted[id] = Sightings{slices.DeleteFunc(slices.Clone(s.List), func(s Sighting) bool { return s.last() < until }), s.Used}
	}
}

func (t *Tally) tidySightings(id topo.FlowID, gone bool) {
	if s, found := t.Sighted[id]; found && (gone || t.outOfUse(id, s.Used)) {
		delete(t.Sighted, id)
	}
}
