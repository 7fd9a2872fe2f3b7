package agent

import (
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
)

// finder decides which new flows to trace.
type finder struct {
	// needy targets are short of flows.
	needy pace.Queue[*target]
	// siblings holds a flow once for each sibling that it is owed.
	siblings pace.Queue[*flow]
	// cursor goes round the graph's fans, and stops once idle, the count of those
	// passed, makes a lap. Between laps only the fans being scouted are looked at again.
	cursor, idle int
	again        pace.Queue[*graph.Fan]
	exploring    float64
	// unanswered is a fading count of the hops that have ignored scouts.
	unanswered float64
	// rationed says that a survey has met a limit for each asker.
	rationed bool
}

// scoutsBetweenLaps may be aimed at one fan at once.
const scoutsBetweenLaps = 4

func (f *finder) restart() { f.idle = 0 }

// deficit is how many more jobs t should have running now.
func (c *Core) deficit(t *target) int {
	if t.dropped || c.now < t.retryAt {
		return 0
	}
	want := min(c.targets.quota, maxFlowsTo(t))
	if t.rationed && t.turned {
		want = min(want, flowsAfterTurning)
	}
	alive := living(t)
	short := want - len(t.flows)
	if !t.alive && !c.surveying || alive == 0 && len(t.flows) < maxFlowsTo(t)/2 {
		// A fresh flow tells a dead target from a firewall that has turned against an old flow.
		short = max(short, 1)
	}
	if c.triesBlind(t) {
		short = 1
	}
	if t.length == 0 && len(t.flows) == 0 || !t.alive && !c.surveying {
		short = min(short, 1)
	}
	if t.role == peer && len(t.flows) >= maxFlowsTo(t) {
		return 0
	}
	return short - t.tracing
}

func (c *Core) queueTarget(t *target) {
	if !t.queued && t.role != mirrored && c.deficit(t) > 0 {
		t.queued = true
		c.finder.needy.Push(t)
	}
}

// startFirstFlows serves the targets in turn, one flow at a time.
func (c *Core) startFirstFlows() {
	for started := 0; c.finder.needy.Len() > 0 && c.mayStart(started); started++ {
		t := c.finder.needy.Pop()
		t.queued = false
		if c.deficit(t) > 0 {
			t.tracing++
			if j := c.startJob(c.newFlowFor(t, 0), first, false); j.flow.blind {
				j.start = max(1, t.length-1)
			}
			c.queueTarget(t)
		}
	}
}

// mayStart reports whether another job may start, when some have in this tick.
// New jobs send nothing until the next, so the budget alone would not stop them.
func (c *Core) mayStart(started int) bool {
	return started < 1+int(c.cfg.Rate/100) && c.tracer.hasRoom() && c.canMap() && len(c.report.next.Flows) < flowsPerBatch
}

func (c *Core) finishNewFlow(j *job, path graph.Path) {
	f, t := j.flow, j.flow.target
	if j.kind == spare && f.isExtra() {
		c.finishExtra(j, path)
		return
	}
	if f.blind {
		if j.kind == first {
			t.noteBlind(path)
		}
		return
	}
	if path.Reached() {
		end := &j.hops[j.end]
		t.failures, t.rtt = 0, end.rtt
		t.noteLength(path)
		f.usualRTT, f.slowest = end.rtt, end.rtt
		c.tracer.skew = j.end - hopsBack(end.replyTTL)
	} else if !c.surveying && t.role != mirrored {
		// A flow that never worked would say nothing about a new fault.
		if j.kind == first {
			t.retryAt = c.now.Add(time.Second << min(t.failures, 8))
			t.failures++
		}
		return
	}
	if f.key.Dst != t.host.Addr || j.kind == spare && (!c.useful(path) || len(t.flows) >= maxFlowsTo(t)) {
		return
	}
	if j.fan != nil {
		j.fan.Misses = 0
	}
	c.keepTraced(j, path)
}

func (c *Core) keepTraced(j *job, path graph.Path) {
	f := j.flow
	c.keep(f)
	f.inferred = j.inferred(path)
	c.setPath(f, path)
	f.tracedAt, f.keptAt = j.started, c.now
	c.reportTrace(f, path, j, j.started)
}

// explore traces a few flows at random. They find uneven splits, and branches
// that appear after their fan was closed.
func (c *Core) explore(elapsed time.Duration) {
	const flowsPerPacket = 1.0 / 1500
	s := &c.finder
	s.exploring = min(s.exploring+c.cfg.Rate*flowsPerPacket*elapsed.Seconds(), maxJobs)
	for ; s.exploring >= 1; s.exploring-- {
		if n := len(c.targets.list); n > 0 && s.needy.Len() == 0 && c.tracer.hasRoom() {
			if t := c.targets.list[c.rng.IntN(n)]; t.role == watched && t.alive && living(t) > 0 {
				c.startJob(c.newFlow(t), spare, false).inferBelow = 1 + c.rng.IntN(t.length+1)
			}
		}
	}
}
