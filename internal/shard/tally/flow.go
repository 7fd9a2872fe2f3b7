// Package tally counts results for each flow, by the time they were measured.
package tally

import "hopscope/internal/model/clock"

// Second is a whole Unix second, the finest slice of time that is counted.
type Second int64

// SecondOf returns the slice that holds t.
func SecondOf(t clock.Time) Second { return Second(t / 1e9) }

// Time returns the start of the slice.
func (s Second) Time() clock.Time { return clock.Time(s) * 1e9 }

// A flow keeps Slices single seconds, and Slices stretches of Stretch seconds.
const (
	Slices  = 16
	Stretch = 8
	// Horizon is how far back counts can always be told apart by time.
	Horizon = (Slices - 1) * Stretch
)

// Cell counts the end-to-end probes of one slice.
type Cell struct {
	Sent, Lost uint16
	// Back is how many of Lost are known to have been lost on the way back.
	Back uint16
	// Slow replies came well after the flow's usual round trip.
	Slow uint16
}

// Flow is the counts of one flow on its current path. It is all that most results touch.
type Flow struct {
	// cells holds the usual counts, and spill numbers an entry of State.Spills with the rest, or is 0.
	cells [slots]smallCell
	// Newest is the latest slice with a result.
	Newest Second
	// From is the first slice that counts: earlier results took another path.
	From Second
	// Sent and Lost have yet to be added to the totals of its links.
	Sent, Lost uint32
	// Futile is the part of both that was lost while the flow seemed never to have worked.
	Futile uint32
	spill  uint32
	// Unrated counts the recent probes that the reader of the news has yet to take into the flow's rate.
	Unrated uint32
	// Active is the second in which it was last defined, traced or found retired, by the cluster's clock.
	Active uint32
	// PastUntil is the last second in which it may have had another path than the present one.
	PastUntil uint32
	// NewestNanos is how far into Newest the latest result was.
	NewestNanos uint32
	Delay       Delay
	// Tried counts its probes until one is Answered.
	Tried    uint8
	Answered bool
	// Followed flows have all their results in the news.
	Followed bool
	// Peer is set by the first one-way result, and Echo if that was of the flow whose replies this one carries.
	Peer, Echo bool
	// Retired is set once it was found to be.
	Retired bool
	// Journaled is set while it uses its entry in State.Journals.
	Journaled bool
	// Forgot is set once some of its earlier paths have been dropped.
	Forgot bool
}

// Worked returns what it has sent and lost on its present path, less what was futile.
func (f *Flow) Worked() (sent, lost uint32) { return less(f.Sent, f.Futile), less(f.Lost, f.Futile) }

// owes leaves it with the newest of what it owed.
func (f *Flow) owes(sent, lost uint32) {
	if f.Sent, f.Lost, f.Futile = sent, lost, min(f.Futile, lost); f.Answered {
		f.Futile = 0
	}
}

// newest is the time of the latest result in its rings.
func (f *Flow) newest() clock.Time { return f.Newest.Time() + clock.Time(f.NewestNanos) }

// deadAfter probes without a reply show that a flow never worked.
const deadAfter = 8
