package topo

import (
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Origin has flags for what a trace is, if it was not just measured at a proved time.
type Origin uint8

// The flags.
const (
	// A Restated path repeats the agent's last trace under that trace's time.
	Restated Origin = 1 << iota
	// A Presumed trace is of unproved age.
	Presumed
	// A Restless trace brings back a path that was so.
	Restless
)

// unprovedAge is how old a path counts as until a trace of proved age has shown it.
const unprovedAge = time.Hour

// A Stamp dates a trace. A clock that is a little fast puts At past the Cut that applies it.
type Stamp struct {
	At, Cut clock.Time
	Origin  Origin
}

// ByCut is its time, or the cut's if that is earlier.
func (s Stamp) ByCut() clock.Time { return min(s.At, s.Cut) }

// States reports whether the trace says which path its flow had at that time, and does not merely amend an earlier one.
func (s Stamp) States(t *evidence.Trace) bool { return s.Origin&Restated != 0 || !Amends(t) }

// LastStated is the time from which the flow is known to have had its present path.
func (f *Flow) LastStated() clock.Time { return max(f.Traced, f.Told) }

// PathFrom is Since as its trace was dated.
func (f *Flow) PathFrom() clock.Time { return f.Since + f.Ahead }
