package tally

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

const (
	// maxAhead is how far past the cut a result may be dated and still be used.
	maxAhead = 5 * time.Second
	// Flows are forgotten after this many seconds without evidence.
	keepIdle, keepRetired = 900, Horizon
	// sweepSeconds is how long one pass over all flows takes.
	sweepSeconds = 32
	// While room is needed, a pass takes crowdedSweepSeconds, and a disused flow is kept only for its last results.
	crowdedSweepSeconds, keepDisused = 4, 3
)

// State is all that a checkpoint must hold. Its tables parallel those of the map.
type State struct {
	Now   clock.Time
	Flows []Flow
	Links []Link
	// Spills holds the counts that do not fit their flows. Entry 0 is unused.
	Spills     []Spill
	FreeSpills []uint32
	// Pasts holds the earlier paths of flows that have lately moved.
	Pasts map[topo.FlowID]Past
	// Sighted holds the traces that moved nothing, of flows whose earlier traces may be missing.
	Sighted map[topo.FlowID]Sightings
	// Withheld holds what flows that have had no answer would have paid.
	Withheld map[topo.FlowID]Withheld
	// Restless holds the flows whose paths are.
	Restless map[topo.FlowID]bool
	// Journals runs beside Flows while any of them is Journaled, which counts those.
	Journals  []Journal
	Journaled int
	// Probes counts all end-to-end probes, and Unplaced those that are missing from some link of their path, since that is not known.
	Probes, Unplaced uint64

	Queue Queue
	Sweep int
	// Detour is as in the solver's last orders.
	Detour time.Duration
}

// Clone is for a state from Saved. It returns a copy that later changes do not touch.
func (s *State) Clone() State {
	c := *s
	c.Flows, c.Links, c.Queue = slices.Clone(s.Flows), slices.Clone(s.Links), s.Queue.clone()
	c.Spills, c.FreeSpills = slices.Clone(s.Spills), slices.Clone(s.FreeSpills)
	c.Pasts, c.Sighted, c.Journals = maps.Clone(s.Pasts), maps.Clone(s.Sighted), slices.Clone(s.Journals)
	c.Withheld, c.Restless = maps.Clone(s.Withheld), maps.Clone(s.Restless)
	for id, w := range s.Withheld {
		w.Links, w.Unrecorded = slices.Clone(w.Links), slices.Clone(w.Unrecorded)
		c.Withheld[id] = w
	}
	for id := range c.Journals {
		c.Journals[id].Shares = slices.Clone(c.Journals[id].Shares)
	}
	return c
}

// Tally counts the evidence about one map.
type Tally struct {
	State
	News News
	// KeepRecorded spares recorded flows from being forgotten.
	KeepRecorded bool
	// Disused is set while the map needs room. It reports whether a flow's agent is done with it.
	Disused func(topo.FlowID) bool
	// Leaving, if set, is shown each flow before it is forgotten.
	Leaving func(topo.FlowID)
	// Awaited, if set, reports whether a backlog or a file may still bring old evidence of the flow.
	Awaited func(topo.FlowID) bool
	// Lacks, if set, reports whether a trace of the flow may have been overtaken by a later one.
	Lacks func(topo.FlowID) bool
	// Recorder, if set, is told what is counted, by way of counted.
	Recorder Recorder
	counted  Counted
	// pieces are the results that wait before those in the queue.
	pieces [][]Result
	// begun counts the queued traces and results that the cut under way has started on.
	begun struct{ traces, results int }
	vague vague
	// lent holds the flows whose Pasts a snapshot may share. They are copied before they change, which few do.
	lent bitset.BitSet
	// These are scratch space for journals.
	ring  [4 * mostShares]Share
	added [2 * Slices]Share
	// before is the path that a trace is changing.
	before topo.Path
	m      *topo.Map
}

// New returns a tally that takes over s, which may be empty.
func New(m *topo.Map, s State) *Tally {
	t := &Tally{State: s, m: m}
	t.Grow()
	for id := range topo.FlowID(len(m.Flows)) {
		t.reviewVague(id)
	}
	return t
}

// Grow gives what is new on the map its place in the tables.
func (t *Tally) Grow() {
	t.Flows = flat.Grow(t.m.Space, t.Flows, len(t.m.Flows))
	t.Links = flat.Grow(t.m.Space, t.Links, len(t.m.Links))
}

// Cut counts the queued evidence and moves the clock to now.
func (t *Tally) Cut(now clock.Time) {
	before := t.Now
	t.Now = max(now, before)
	t.News.reset()
	t.Grow()
	t.m.Retrace(t.applyTraces)
	t.Grow()
	t.countResults()
	t.excuse(SecondOf(before))
	t.m.Retrace(func() { t.expire(SecondOf(t.Now) - SecondOf(before)) })
}

// dated returns the time to count evidence under, and whether it can be used.
func (t *Tally) dated(at clock.Time) (clock.Time, bool) {
	return min(at, t.Now), at > 0 && at <= t.Now.Add(maxAhead)
}

// excuse keeps the time in which the cluster was away from ageing live flows. Their backlog has yet to come.
func (t *Tally) excuse(lastCut Second) {
	away := SecondOf(t.Now) - lastCut
	for id := 0; away > Horizon && id < len(t.Flows); id++ {
		if f, flow := &t.Flows[id], &t.m.Flows[id]; f.Active != 0 && !flow.Recorded {
			f.Active = uint32(min(max(Second(f.Active), f.Newest)+away, SecondOf(t.Now)))
		}
	}
}

// expire visits a share of the flows for each second that has passed.
func (t *Tally) expire(seconds Second) {
	now, pass := SecondOf(t.Now), sweepSeconds
	if t.Disused != nil {
		pass = crowdedSweepSeconds
	}
	for range (len(t.Flows)/pass + 1) * int(min(seconds, Second(pass))) {
		t.Sweep = (t.Sweep + 1) % len(t.Flows)
		id, flow, f := topo.FlowID(t.Sweep), &t.m.Flows[t.Sweep], &t.Flows[t.Sweep]
		t.tidySpill(f)
		t.tidyPast(id, false)
		f.Retired = f.Retired && flow.Retired // It may have been defined again.
		switch idle := now - max(Second(f.Active), f.Newest); {
		case flow.Agent == 0, flow.Recorded && t.KeepRecorded:
		case f.Active == 0:
			f.Active = uint32(now)
		case flow.Retired && !f.Retired && idle <= keepRetired:
			f.Retired, f.Active = true, uint32(now)
		case idle > keepIdle, flow.Retired && idle > keepRetired, idle > keepDisused && t.Disused != nil && t.Disused(id):
			if t.Leaving != nil {
				t.Leaving(id)
			}
			t.dropVague(id)
			if t.pay(id, &flow.Path); t.Recorder != nil {
				t.Recorder.Leave(id, &flow.Path)
			}
			t.m.Remove(id)
			delete(t.Restless, id)
			t.freeSpill(f)
			t.tidyPast(id, true)
			*f, t.News.Expired = Flow{}, append(t.News.Expired, id)
		}
	}
}

// Usable reports whether the flow's losses can say anything about its path.
// A flow that never worked is no evidence of a fault.
func (t *Tally) Usable(id topo.FlowID) bool {
	f, flow := &t.Flows[id], &t.m.Flows[id]
	return !flow.Loose && (f.Answered || f.Tried < deadAfter && t.m.Dests[flow.Dest].Answers)
}
