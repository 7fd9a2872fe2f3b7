package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
)

// jobKind is why a flow is being traced.
type jobKind uint8

const (
	// first traces a flow that its target needs.
	first jobKind = iota
	// spare traces a flow that is kept only if it crosses a link in need.
	spare
	// scout probes a new flow only at the TTLs where a branch may be missing.
	scout
	// retrace traces a kept flow again, and mend asks only its missing hops.
	retrace
	mend
	// sibling traces a new flow on an order, and spot asks only the hops that were ordered.
	sibling
	spot
)

type hopState uint8

const (
	unasked hopState = iota
	waiting
	measured
	silent
	// skipped hops were not asked, for want of an allowance.
	skipped
	// inferred hops come from the graph, and remembered ones from the flow's old path.
	inferred
	remembered
)

type hop struct {
	// node is nil if the destination answered.
	node *graph.Node
	// expected is who should answer. If nobody ever has, after is the node past the silence.
	expected *graph.Host
	after    *graph.Node
	// since is when the last probe left, or when the hop began to wait for an allowance.
	since    clock.Time
	rtt      time.Duration
	state    hopState
	tries    uint8
	replyTTL uint8
	// insisted counts the times that a survey has come back to it.
	insisted uint8
	// payer is whose ration the last probe came out of, and owed whether that had room.
	payer         *graph.Host
	owed, excused bool
	// charged says that the last probe was paid for before it was sent.
	charged bool
	// counted says that it is in its TTL's record of answers.
	counted bool
}

func (h *hop) probed() bool { return h.state == measured || h.state == silent }

// job traces one flow. It climbs from a guessed TTL until it meets the
// destination, then works back toward the agent, so that each hop can be
// inferred from the next or charged to the router that will answer it.
type job struct {
	course
	// hops[0] asks the destination itself.
	hops [graph.MaxTTL + 1]hop
}

// course is what a job is for, and how far it has got.
type course struct {
	// slot is the job's place in its roster.
	slot          int
	flow          *flow
	started, wake clock.Time
	kind          jobKind
	// urgent jobs were ordered by the cluster. They go first, outside mapping's share.
	urgent bool
	// climbed is set once nothing above top is worth asking.
	climbed bool
	// The job covers the TTLs from floor to top. It began at start, and the
	// destination answered at end, if that is not 0.
	floor, start, top, end int
	// Only hops below inferBelow may be inferred.
	inferBelow int
	// suspects has a bit for each known hop that a mend must measure again.
	suspects uint64
	// neighbours has one for each that it asks again because the hole beside it was filled.
	neighbours uint64
	// unheard is what the flow's own was when the job began.
	unheard uint64
	// wary says that the filled hole stands only if they answer.
	wary      bool
	fan       *graph.Fan
	test      steadinessTest
	challenge challenge
	// byError says that the destination has answered with an ICMP error, and accepted with a SYN-ACK.
	byError, accepted bool
}

const (
	maxJobs       = 128
	maxUrgentJobs = 256
	spareJobs     = 4
	jobLasts      = time.Minute
	// gapLimit silent hops in a row end a trace, unless the destination answers.
	gapLimit = 5
	// Silence this far past the expected distance is a destination that rations
	// its replies, and not more routers.
	longestDetour = 10
)

// tracer holds the running jobs.
type tracer struct {
	jobs, urgent pace.Roster[*job]
	idle         []*job
	finished     int
	// slowHop is the RTT of the last hop reply that came after its job had ended.
	slowHop      time.Duration
	slowHopUntil clock.Time
	// mute spaces out the probes of all TTLs that hardly ever answer.
	levels [graph.MaxTTL + 1]hearing
	mute   pace.Allowance
	// skew is how much longer the last path out was than its way back.
	skew int
}

// hasRoom starts slowly, so that the first traces teach the rest what to skip.
func (t *tracer) hasRoom() bool { return t.jobs.Len() < min(maxJobs, 8+t.finished) }

func (t *tracer) rosterOf(j *job) *pace.Roster[*job] {
	if j.urgent {
		return &t.urgent
	}
	return &t.jobs
}

func (c *Core) startJob(f *flow, kind jobKind, urgent bool) *job {
	t := &c.tracer
	var j *job
	if n := len(t.idle); n > 0 {
		j, t.idle = t.idle[n-1], t.idle[:n-1]
		clear(j.hops[:max(j.top, j.start)+1])
	} else {
		j = new(job)
	}
	j.course = course{flow: f, started: c.now, kind: kind, urgent: urgent, floor: 1, inferBelow: graph.MaxTTL, unheard: f.unheard}
	f.job, j.slot = j, t.rosterOf(j).Add(j)
	return j
}

// runJobs does what it can for the jobs that are due. New jobs start only with
// the budget that these leave, so none waits for long.
func (c *Core) runJobs(roster *pace.Roster[*job]) {
	c.warmJobs(roster)
	for j := range roster.Due(c.now) {
		if !c.affords(j) {
			return
		}
		j.wake = c.now.Add(time.Second)
		switch f := j.flow; {
		case f.job != j || f.retired || f.target.dropped:
		case c.trace(j) && c.runChallenge(j):
			c.finish(j)
		case c.now.Sub(j.started) < jobLasts || c.surveying:
			roster.Set(j.slot, j.wake)
			continue
		case j.kind == retrace:
			c.finish(j)
		}
		c.release(j)
	}
}

// warmJobs brings the first few due jobs into the cache, with the waits for memory
// overlapping. With many agents in one process those waits are most of a job's cost.
func (c *Core) warmJobs(roster *pace.Roster[*job]) {
	var jobs [groupSize]*job
	n := 0
	for j := range roster.Due(c.now) {
		if jobs[n], n = j, n+1; n == len(jobs) {
			break
		}
	}
	for _, j := range jobs[:n] {
		c.warmth += j.top + int(j.hops[0].state) + int(j.hops[4].state) + int(j.hops[8].state)
	}
	for _, j := range jobs[:n] {
		c.warmth += int(j.flow.misses) + len(j.flow.path) + int(j.hops[j.top].state)
	}
	for _, j := range jobs[:n] {
		c.warmth += j.flow.target.length + len(j.flow.target.flows)
	}
}

func (c *Core) affords(j *job) bool { return c.canSend() && (j.urgent || c.mapBudget.Ready()) }

func (c *Core) release(j *job) {
	c.tracer.rosterOf(j).Remove(j.slot)
	if f := j.flow; f.job == j {
		f.job = nil
	}
	if j.fan != nil {
		if j.fan.Scouts--; !c.surveying && j.fan.Scouts < scoutsBetweenLaps {
			c.finder.again.Push(j.fan)
		}
	}
	if t := j.flow.target; t.twinned == j {
		t.twinned = nil
	}
	if j.test.fork != nil {
		j.test.fork.Tested = false
	}
	if t := j.flow.target; j.kind == first {
		t.tracing--
		c.queueTarget(t)
	} else if j.kind == sibling {
		t.rushing--
	}
	c.tracer.finished++
	if c.surveying {
		c.finder.restart()
	}
	c.tracer.idle = append(c.tracer.idle, j)
}

func (c *Core) abandonJobs() {
	for _, j := range slices.AppendSeq(slices.Collect(c.tracer.jobs.All()), c.tracer.urgent.All()) {
		c.release(j)
		if j.kind == retrace {
			c.queueRepair(repair{flow: j.flow})
		}
	}
}

// shrink lets go of most of the idle jobs that a busy spell has left.
func (t *tracer) shrink() {
	keep := min(len(t.idle), spareJobs+len(t.idle)/2)
	clear(t.idle[keep:])
	t.idle = t.idle[:keep]
}

func (c *Core) finish(j *job) {
	if j.top == 0 && j.kind == first {
		if t := j.flow.target; t.filtered == 0 || j.flow.usesMethod(t.method) {
			c.searchOn(t)
		}
		return
	}
	if j.needsChallenge() && !c.concludeChallenge(j) {
		return
	}
	c.trimSilentEnd(j)
	c.forgetScattered(j)
	path := c.beforeLoop(j, c.path(j))
	if j.kind != spot { // it has heard nothing further on, so its silence may be loss
		c.noteUnheard(j, path)
	}
	c.report.pressing = c.report.pressing || j.urgent
	switch j.kind {
	case spot:
		c.finishSpot(j, path)
	case sibling:
		c.finishSibling(j, path)
	case retrace:
		c.finishRetrace(j, path)
	case mend:
		c.finishMend(j, path)
	case scout:
		c.learn(j, path)
	default:
		c.learn(j, path)
		c.finishNewFlow(j, path)
	}
	c.considerNATTest(j.flow, path)
}
