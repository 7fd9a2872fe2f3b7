package tally

import (
	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// A Recorder is shown each end-to-end result that counts in the links' totals, once.
type Recorder interface {
	// Warm announces results that are about to be counted.
	Warm([]Result)
	Count(*Counted)
	// WarmPaths announces flows that may be about to Leave their paths.
	WarmPaths([]topo.FlowID)
	// Leave says that a flow's results no longer count on a path.
	Leave(topo.FlowID, *topo.Path)
	// Moved says that a trace has contradicted the path that a flow had had since some time.
	Moved(id topo.FlowID, old *topo.Path, since, at clock.Time)
	// MovedThen says that a late trace has shown the move onto one of a flow's Stints, which is not the first.
	MovedThen(id topo.FlowID, stints []Stint, onto int)
	// Retraced says that a trace has given a flow other links than the old path's, whether or not it has moved.
	Retraced(id topo.FlowID, old *topo.Path, at clock.Time)
	// Revised says that late traces have changed a flow's Stints.
	Revised(id topo.FlowID, stints []Stint)
}

// Counted is one result for a Recorder.
type Counted struct {
	At   clock.Time
	Flow topo.FlowID
	// Back is the part of Lost that the mirror flow answers for.
	Sent, Lost, Back, Timed uint32
	// RTTMs sums the Timed round trips, and AddedMs how much longer than usual they were.
	RTTMs, AddedMs float32
	// Echo is set if it stands for the replies of the mirror flow.
	Echo bool
	// Earlier is set if the flow has left the path of that time, whose Links are given if they are known.
	Earlier bool
	Links   []topo.LinkID
}

// record takes a result whose share has just been placed.
func (t *Tally) record(r *Result, s Share, rtts []float32) {
	f, c := &t.Flows[r.Flow], &t.counted
	c.At, c.Flow, c.Sent, c.Lost, c.Timed = min(s.To, t.Now), r.Flow, s.Sent, uint32(r.Sent-r.Replies), uint32(len(rtts))
	c.RTTMs, c.AddedMs, c.Echo, c.Earlier = 0, 0, r.Agent == 0, false
	if r.Whole != 0 {
		c.Lost = s.Sent - t.Queue.Wholes[r.Whole-1].Replies
	}
	c.Back = c.Lost - s.Lost
	if SecondOf(s.To) <= Second(f.PastUntil) {
		t.findPath(c, s.To)
	}
	for _, rtt := range rtts {
		if c.RTTMs += rtt; f.Delay.Known() && !c.Earlier {
			c.AddedMs += rtt - f.Delay.Usual
		}
	}
	t.Recorder.Count(c)
}

// findPath gives c the path that its flow had at some time, if it has left that.
func (t *Tally) findPath(c *Counted, at clock.Time) {
	if p := t.past(c.Flow); at < p.Known {
		c.Earlier, c.Links = true, nil
	} else if at < p.Until {
		c.Earlier, c.Links = true, p.Stints[p.at(at)].Links
	}
}

// recordPath follows a trace that has changed a flow's links.
func (t *Tally) recordPath(id topo.FlowID, old *topo.Path, change topo.Change, since, at clock.Time) {
	if t.Recorder == nil {
		return
	}
	if t.Recorder.Leave(id, old); change == topo.Moved {
		t.Recorder.Moved(id, old, since, at)
	}
	t.Recorder.Retraced(id, old, at)
}
