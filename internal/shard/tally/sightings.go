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

// A Sighting is such a trace. Hops is as from topo.Shown.
type Sighting struct {
	At   clock.Time
	Hops uint64
}

// Sightings are one flow's, oldest first. The list is replaced, never changed.
type Sightings struct {
	List []Sighting
	// Used is when the last was added, by the cluster's clock.
	Used Second
}

// sight notes a trace that moved nothing, if an earlier one may be missing.
func (t *Tally) sight(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	if !t.mayLackTraces(id) {
		return
	}
	old := t.Sighted[id].List
	i := olderThan(old, at)
	list := slices.Concat(old[:i], []Sighting{{at, topo.Shown(trace)}}, old[i:])
	if len(list) > mostSightings {
		// The one that follows another soonest is the least likely to end an outage.
		soonest := 1
		for i := 2; i < mostSightings; i++ {
			if list[i].At-list[i-1].At < list[soonest].At-list[soonest-1].At {
				soonest = i
			}
		}
		list = slices.Delete(list, soonest, soonest+1)
	}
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

// firstSighted returns when a trace first showed any of the hops, after one time and up to another.
func (t *Tally) firstSighted(id topo.FlowID, hops uint64, after, until clock.Time) (clock.Time, bool) {
	for _, s := range t.Sighted[id].List {
		if s.At > after && s.At <= until && s.Hops&hops != 0 {
			return s.At, true
		}
	}
	return 0, false
}

// forgetSightings drops those of stints that are no longer kept.
func (t *Tally) forgetSightings(id topo.FlowID, until clock.Time) {
	if s, found := t.Sighted[id]; found {
		t.Sighted[id] = Sightings{s.List[olderThan(s.List, until):], s.Used}
	}
}

func (t *Tally) tidySightings(id topo.FlowID, gone bool) {
	if s, found := t.Sighted[id]; found && (gone || t.outOfUse(id, s.Used)) {
		delete(t.Sighted, id)
	}
}
