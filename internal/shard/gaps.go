package shard

import (
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// An agent reports a change of path only once. So while a batch of its is missing, in a backlog or with a log
// that was given up, the map may be out of date. Its results count, but as unsure ones, which name no place and prove no repair.
const (
	// doubtFor is a time in which the planner asks an agent to restate its paths once.
	doubtFor = 30 * time.Second
	// An agent that has not restated them after unsureFor never will, and its verdicts must be able to end.
	unsureFor = 3 * doubtFor
	// The results of so many batches after a gap keep their exact times. Most flows have one among them.
	besideGap = 4
)

// Run follows the numbers of the batches of one start of an agent.
type Run struct {
	// Missing counts those between First and Last.
	First, Last, Missing uint64
	// Heard is when a batch last came, Changed when Missing last did, and Doubted when a batch first came after that.
	Heard, Changed, Doubted clock.Time
	// Filled is the last batch that came after a later one, and Leapt the last that came before its predecessor.
	Filled, Leapt uint64
	// Began is when the first came.
	Began clock.Time
	// Restated is the batch in which it last began to restate its paths, and Open counts those missing after that.
	Restated, Open uint64
	// Restating is set while the rest of those paths may be to come.
	Restating bool
	// Waited is how long trials have been getting unsure results, as of Needed.
	Waited time.Duration
	Needed clock.Time
	// Excused is when the wait for its paths was last given up.
	Excused clock.Time
	// Mistaken is set by doubtPaths.
	Mistaken bool
	// Offset is that of its clock, as of the batch that came last. It is Guessed if that was in doubt.
	Offset  time.Duration
	Guessed bool
	// Clockless is set once the wait for its clock has been given up.
	Clockless bool
	// Shifted is set once a trace in doubt has shown a move.
	Shifted bool
}

// take relies on the log to give no number twice.
func (r Run) take(b *evidence.Batch, restates bool, now clock.Time) Run {
	seq := b.ID.Seq
	switch r.Heard = now; {
	case r.Last == 0:
		return Run{First: seq, Last: seq, Heard: now, Began: now}
	case seq < r.First:
		skipped := r.First - seq - 1
		if r.First, r.Missing, r.Changed = seq, r.Missing+skipped, now; r.Restated == 0 {
			r.Open += skipped
		}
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

// lacks reports whether some batch before the last has yet to come.
func (r *Run) lacks() bool { return r.First > 1 || r.Missing > 0 }

func (r *Run) unsure() bool { return r.Open > 0 || r.Restating }

// wait notes that a trial needs its results, and reports whether they are unsure.
// An agent that was excused is not doubted again until it has lost no batch for unsureFor, or its verdicts might never end.
func (r *Run) wait(now clock.Time) bool {
	// An outage is no wait.
	r.Waited, r.Needed = r.Waited+min(now.Sub(r.Needed), time.Second), now
	excused := r.Excused != 0 && now.Sub(r.Excused) <= unsureFor
	if r.Waited > unsureFor || excused && r.Waited > restateAfter {
		r.Restated, r.Open, r.Restating, r.Waited, r.Excused = r.Last, 0, false, 0, now
		return false
	}
	return !excused
}

// mayLackPaths reports, for doubtFor, that missing batches have stopped coming.
func (r *Run) mayLackPaths(now clock.Time) bool {
	// The wait starts at a later cut, since Changed may be that of one before an outage.
	if r.Doubted <= r.Changed {
		r.Doubted = now
	}
	waited := now.Sub(r.Doubted)
	return r.Open > 0 && waited > restateAfter && waited <= restateAfter+doubtFor
}

// noteNumber must come before the batch's flows are defined. It returns what the batch may have overtaken.
func (s *Shard) noteNumber(agent topo.AgentID, b *evidence.Batch, date dating) tally.Order {
	refs := s.topo.Refs(agent, b.ID.Incarnation)
	restates := len(b.Traces) > 0 && slices.ContainsFunc(b.Flows, func(f evidence.FlowDef) bool { return refs.Get(f.Ref) != 0 })
	who := start{b.ID.Agent, b.ID.Incarnation}
	before := s.Shelf.Starts[who]
	run := before.take(b, restates, s.tally.Now)
	if run.Offset, run.Guessed = date.placing(), date.Doubt > 0; run.mayLackPaths(s.tally.Now) {
		s.tryPlanner(func() { s.planner.Restate(b.ID.Agent, b.ID.Incarnation) })
	}
	if s.Shelf.Starts == nil {
		s.Shelf.Starts = map[start]Run{}
	}
	seq := b.ID.Seq
	if seq < run.Last {
		run.Filled = seq
	} else if seq != before.Last+1 {
		run.Leapt = seq
	}
	switch s.Shelf.Starts[who] = run; {
	case seq < run.Last && seq == before.Filled+1:
		return tally.Backlog
	case seq < run.Last:
		return tally.Overtaking
	case !s.awaits(agent, &run):
		return tally.InOrder
	case seq > run.Leapt+besideGap:
		return tally.Ahead
	}
	return tally.Overtaking
}

// doubtPaths notes that some trace of a start was dropped, or may have been taken for older than it is.
func (s *Shard) doubtPaths(who start) {
	run := s.Shelf.Starts[who]
	run.Mistaken = true
	s.Shelf.Starts[who] = run
}

// noteDoubt asks such a start for its paths, once its clock is proved.
func (s *Shard) noteDoubt(b *evidence.Batch, date dating) {
	who := start{b.ID.Agent, b.ID.Incarnation}
	switch run := s.Shelf.Starts[who]; {
	case date.Doubt > 0 && len(b.Traces) > 0:
		s.doubtPaths(who)
	case run.Mistaken && !date.Unproved && s.planner.Incarnation(who.Agent) == who.Incarnation:
		run.Mistaken = false
		s.Shelf.Starts[who] = run
		s.tryPlanner(func() { s.planner.Restate(who.Agent, who.Incarnation) })
	}
}

// awaits reports whether a start's batches may have overtaken others that can still come. Numbers show that within
// a start. The spool of an earlier one has no known end, and is awaited for as long as the agent is behind.
func (s *Shard) awaits(agent topo.AgentID, run *Run) bool {
	now := s.tally.Now
	return run.lacks() && now.Sub(max(run.Began, run.Changed)) < lostAfter || s.behind(agent) && now.Sub(run.Began) < caughtUpAfter
}

// lacksBatches reports whether batches about a flow may be missing, or were until lately. Only a live agent's numbers can rule that out.
func (s *Shard) lacksBatches(id topo.FlowID) bool {
	f := &s.topo.Flows[id]
	run, known := s.Shelf.Starts[start{s.topo.Agents[f.Agent].Name, f.Incarnation}]
	// A new start leads its flows only once it has taken orders.
	newer := func(name topo.Name) bool {
		other := s.Shelf.Starts[start{s.topo.Agents[f.Agent].Name, name.Incarnation}]
		return other.Began > run.Began && s.awaits(f.Agent, &other)
	}
	return !known || s.awaits(f.Agent, &run) || s.tally.Now.Sub(run.Changed) <= lateAfter ||
		len(s.topo.Former[id]) > 0 && s.tally.Now.Sub(run.Began) <= lateAfter || slices.ContainsFunc(s.topo.Former[id], newer)
}

// noteMissing takes the agents whose batches are missing to be behind.
func (s *Shard) noteMissing() {
	for who, run := range s.Shelf.Starts {
		if s.topo.FindAgent(who.Agent) != 0 && run.Missing > 0 && s.tally.Now.Sub(run.Changed) < lostAfter {
			s.setBehind(who.Agent)
		}
	}
}

// tidyStarts keeps a start while it has flows on the map, or may have some on the shelf, in a missing batch or in its next.
// One that is forgotten too soon seems to lack its first batches, and all its flows then keep notes for lostAfter.
func (s *Shard) tidyStarts() {
	now := s.tally.Now
	s.noteMissing()
	s.topo.ForgetNames(func(agent topo.AgentID, incarnation uint64) bool {
		run := s.Shelf.Starts[start{s.topo.Agents[agent].Name, incarnation}]
		return now.Sub(run.Heard) > caughtUpAfter && !s.behind(agent) && !s.silent(agent)
	})
	maps.DeleteFunc(s.Shelf.Starts, func(who start, run Run) bool {
		shelved := s.Shelf.Behind[who.Agent] != 0 && now.Sub(run.Heard) <= keepShelved
		awaited := now.Sub(run.Heard) <= lateAfter || run.lacks() && now.Sub(run.Heard) <= backlogWait
		return !shelved && !awaited && s.topo.Refs(s.topo.FindAgent(who.Agent), who.Incarnation) == nil
	})
}

func (s *Shard) anyUnsure() bool {
	for _, run := range s.Shelf.Starts {
		if run.unsure() {
			return true
		}
	}
	return false
}

// markUnsure goes through the results for trials, and returns whom to ask for paths: a trial does not wait out a long backlog.
func (s *Shard) markUnsure() (overdue []start) {
	if !s.anyUnsure() {
		return nil
	}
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
		who := start{s.topo.Agents[f.Agent].Name, f.Incarnation}
		run := s.Shelf.Starts[who]
		if !run.unsure() {
			continue
		}
		first := run.Needed != now
		item.Unsure = run.wait(now)
		if s.Shelf.Starts[who] = run; first && run.Open > 0 && run.Waited > restateAfter {
			overdue = append(overdue, who)
		}
	}
	return overdue
}

// askForRestedPaths gets back the hops that quick moves have hidden.
func (s *Shard) askForRestedPaths() {
	for id := range s.tally.Restless {
		f := &s.topo.Flows[id]
		if who := (start{s.topo.Agents[f.Agent].Name, f.Incarnation}); f.Rested(s.tally.Now) && !f.Retired && s.Shelf.Starts[who].Last != 0 {
			s.doubtPaths(who)
		}
	}
}
