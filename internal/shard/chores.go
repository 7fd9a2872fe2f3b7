package shard

import (
	"time"

	"hopscope/internal/model/alias"
	"hopscope/internal/shard/panel"
)

// The solver waits for the last shard's report. So a large shard reports first, and leaves what no trial needs for afterwards.
// What those chores find goes into the next report. They are timed by the batches that come, so all copies do them at the same point in the log.
// See journal/reporting-first.md.

// largeFrom flows make the chores take several milliseconds. With fewer, the wait for the next report costs more.
// All shards of a large fleet count as large, so that their rounds of plans still end in one report.
const largeFrom = 1 << 15

// chore is one of them. Those that can take longest come first.
type chore uint8

const (
	pruning chore = iota
	viewing
	looking
	planning
	paying
	choreCount
)

// Chores is what a shard has yet to do about its last cut.
type Chores struct {
	// Due has a bit for each chore.
	Due uint8
	// Elapsed is how far that cut moved the clock.
	Elapsed time.Duration
	// Batches counts those since the cut, and Usual those between the two cuts before.
	Batches, Usual int
	// Seen waits for the next report.
	Seen *alias.Packed
	// Later is set if they are left until after the report, and Prompt if the next report must lack nothing.
	Later, Prompt bool
}

// listChores follows the counting of a cut.
func (s *Shard) listChores(elapsed time.Duration, prune bool) {
	c := &s.Chores
	large := len(s.topo.Flows) >= largeFrom || s.planner.Large()
	*c = Chores{Due: 1<<choreCount - 1, Elapsed: elapsed, Usual: c.Batches, Seen: c.Seen, Later: large && !c.Prompt}
	if !prune {
		c.Due &^= 1 << pruning
	}
}

// doIfSmall does a chore in time for the report, unless they are left for later.
func (s *Shard) doIfSmall(c chore) {
	if !s.Chores.Later {
		s.do(c)
	}
}

// doDueChores follows a batch. Shards take turns over the middle of the time between two cuts, when none of them is counting.
func (s *Shard) doDueChores() {
	const first, span = 0.2, 0.5
	c := &s.Chores
	c.Batches++
	for next := chore(0); next < choreCount && c.Due != 0; next++ {
		turn := float64(int(next)*Count+s.config.Index) / float64(int(choreCount)*Count)
		if c.Batches <= int(float64(c.Usual)*(first+float64(span*turn))) {
			return
		}
		s.do(next)
	}
}

// renewsLater reports whether standing orders are renewed as a chore, and only as often as they need. A loan's leases must be in each report.
func (s *Shard) renewsLater() bool { return s.planner.Large() && len(s.planner.Calls) == 0 }

func (s *Shard) finishChores() {
	for next := range choreCount {
		s.do(next)
	}
}

// do does a chore if it is due. One that crashes is not tried again.
func (s *Shard) do(c chore) {
	if s.Chores.Due&(1<<c) == 0 {
		return
	}
	s.Chores.Due &^= 1 << c
	if s.Chores.Later {
		// Batches have added flows since the cut.
		s.tally.Grow()
		s.desk.CatchUp()
	}
	switch c {
	case pruning:
		s.prune()
	case viewing:
		s.tryPlanner(s.view)
	case looking:
		s.desk.Look()
	case planning:
		s.tryPlanner(func() { s.planner.TakeTurns(s.chart) })
		if s.renewsLater() && s.tally.Now.Sub(s.Renewed) >= panel.RenewEvery {
			s.grant()
		}
	default:
		s.rollup.Sweep(s.Chores.Elapsed)
	}
}
