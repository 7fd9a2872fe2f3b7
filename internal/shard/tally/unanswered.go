package tally

import (
	"slices"

	"hopscope/internal/shard/topo"
)

// A flow that was never answered says nothing of any link. But its first answer may come at any time, and be of any age.
// So its results are placed like all others, and what that gives the links is withheld until then.

// mostWithheld bounds the links of one flow.
const mostWithheld = 8 * topo.MaxLinks

// Withheld is what the totals gain if a flow is answered.
type Withheld struct {
	Links    []Due
	Unplaced uint64
	// Sent counts each of those probes once.
	Sent uint64
	// Unrecorded has their times, for a Recorder.
	Unrecorded Shares
}

// Due is what is withheld from one link.
type Due struct {
	ID topo.LinkID
	Link
}

// withhold is book for a flow that has had no answer.
func (t *Tally) withhold(id topo.FlowID, way Way, sent, lost int64) {
	w := t.Withheld[id]
	whole := t.whole(way, sent)
	for _, l := range way.Links {
		i := slices.IndexFunc(w.Links, func(d Due) bool { return d.ID == l })
		if i < 0 && len(w.Links) == mostWithheld {
			whole = false
			continue
		} else if i < 0 {
			i, w.Links = len(w.Links), append(w.Links, Due{ID: l})
		}
		w.Links[i].add(sent, lost)
	}
	if w.Sent = plus(w.Sent, sent); !whole {
		w.Unplaced = plus(w.Unplaced, sent)
	}
	t.keepWithheld(id, w)
}

func (t *Tally) keepWithheld(id topo.FlowID, w Withheld) {
	if t.Withheld == nil {
		t.Withheld = map[topo.FlowID]Withheld{}
	}
	t.Withheld[id] = w
}

// release follows a flow's first answer.
func (t *Tally) release(id topo.FlowID) {
	w := t.Withheld[id]
	delete(t.Withheld, id)
	for _, d := range w.Links {
		t.Links[d.ID].add(int64(d.Sent), int64(d.Lost))
	}
	t.book(id, Way{}, int64(w.Unplaced), 0)
	for _, s := range w.Unrecorded {
		if t.Recorder != nil {
			t.recordWithheld(id, s)
		}
	}
}

// Unanswered counts all the probes of a flow that has had no answer.
func (t *Tally) Unanswered(id topo.FlowID) uint64 {
	if f := &t.Flows[id]; !f.Answered {
		return t.Withheld[id].Sent + uint64(f.Sent)
	}
	return 0
}

// RecallUnanswered gives that count back to a flow that had left the map. They are unplaced if it is answered.
func (t *Tally) RecallUnanswered(id topo.FlowID, sent uint64) { t.book(id, Way{}, int64(sent), 0) }

func (t *Tally) tidyWithheld(id topo.FlowID, gone bool) {
	if t.Flows[id].Answered {
		return
	}
	if gone {
		delete(t.Withheld, id)
	}
	for _, d := range t.Withheld[id].Links {
		t.m.Links[d.ID].Idle = 0
	}
}
