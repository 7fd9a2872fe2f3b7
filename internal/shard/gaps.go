package shard

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// An agent reports a change of path only once. So while a batch of its is missing, in a backlog or with a log
// that was given up, the map may be out of date. Its results count, but as unsure ones, which prove no repair.
const (
	// doubtFor is a time in which the planner asks an agent to restate its paths once.
	doubtFor = 30 * time.Second
	// An agent that has not restated them after unsureFor never will, and its verdicts must be able to end.
	unsureFor = 3 * doubtFor
)

// Run follows the numbers of the batches of an agent's present start.
type Run struct {
	Incarnation, Last, Missing uint64
	// Changed is when Missing last did, and Doubted when a batch first came after that.
	Changed, Doubted clock.Time
	// Restated is the batch in which it last began to restate its paths, and Open counts those missing after that.
	Restated, Open uint64
	// Restating is set while the rest of those paths may be to come.
	Restating bool
	// Waited is how long trials have been getting unsure results, as of Needed.
	Waited time.Duration
	Needed clock.Time
}

// take relies on the log to give no number twice.
func (r Run) take(b *evidence.Batch, restates bool, now clock.Time) Run {
	seq := b.ID.Seq
	switch {
	case b.ID.Incarnation != r.Incarnation || r.Last == 0:
		return Run{Incarnation: b.ID.Incarnation, Last: seq}
	case seq > r.Last+1:
		r.Missing, r.Open, r.Changed = r.Missing+seq-r.Last-1, r.Open+seq-r.Last-1, now
	case seq < r.Last && r.Missing > 0:
		if r.Missing, r.Changed = r.Missing-1, now; seq > r.Restated && r.Open > 0 {
			r.Open--
		}
	}
	if restates && b.Hello != nil && seq > r.Restated && r.Open > 0 {
		r.Restated, r.Open, r.Restating = seq, min(r.Open, max(r.Last, seq+1)-seq-1), true
	} else if !restates && seq > r.Last {
		r.Restating = false
	}
	if r.Last = max(r.Last, seq); !r.unsure() {
		r.Waited = 0
	}
	return r
}

func (r *Run) unsure() bool { return r.Open > 0 || r.Restating }

// mayLackPaths reports, for doubtFor, that missing batches have stopped coming.
func (r *Run) mayLackPaths(now clock.Time) bool {
	// The wait starts at a later cut, since Changed may be that of one before an outage.
	if r.Doubted <= r.Changed {
		r.Doubted = now
	}
	waited := now.Sub(r.Doubted)
	return r.Open > 0 && waited > restateAfter && waited <= restateAfter+doubtFor
}

// noteNumber must come before the batch's flows are defined.
func (s *Shard) noteNumber(agent topo.AgentID, b *evidence.Batch) {
	refs := s.topo.Refs(agent, b.ID.Incarnation)
	restates := len(b.Traces) > 0 && slices.ContainsFunc(b.Flows, func(f evidence.FlowDef) bool { return refs.Get(f.Ref) != 0 })
	run := s.Shelf.Runs[b.ID.Agent].take(b, restates, s.tally.Now)
	if run.mayLackPaths(s.tally.Now) {
		s.tryPlanner(func() { s.planner.Restate(b.ID.Agent, b.ID.Incarnation) })
	}
	if s.Shelf.Runs == nil {
		s.Shelf.Runs = map[string]Run{}
	}
	s.Shelf.Runs[b.ID.Agent] = run
}

// markUnsure goes through the results for trials, and returns whom to ask for paths: a trial does not wait out a long backlog.
func (s *Shard) markUnsure() (overdue []start) {
	now := s.tally.Now
	for i := range s.tally.News.Items {
		item := &s.tally.News.Items[i]
		f := &s.topo.Flows[item.Flow]
		if f.Guest {
			f = &s.topo.Flows[f.Mirror]
		}
		if f.Recorded || !s.tally.Flows[item.Flow].Followed {
			continue
		}
		agent := s.topo.Agents[f.Agent].Name
		switch run, known := s.Shelf.Runs[agent]; {
		case known && run.Incarnation != f.Incarnation:
			item.Unsure = true // Nothing follows the numbers of an earlier start, and it can restate nothing.
		case run.unsure() && run.Waited <= unsureFor:
			if item.Unsure = true; run.Needed == now {
				continue
			}
			// An outage is no wait.
			run.Waited, run.Needed = run.Waited+min(now.Sub(run.Needed), time.Second), now
			if s.Shelf.Runs[agent] = run; run.Open > 0 && run.Waited > restateAfter {
				overdue = append(overdue, start{agent, run.Incarnation})
			}
		}
	}
	return overdue
}
