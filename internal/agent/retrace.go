package agent

import (
	"time"

	"hopscope/internal/agent/graph"
)

func (c *Core) queueRepair(r repair) {
	switch f := r.flow; {
	case f.doubted && c.wanted(f):
		c.orderTrace(f, 0) // its orders wait for it
	case !f.repairing:
		f.repairing = true
		c.keeper.repairs.Push(r)
	}
}

func (c *Core) startRepairs() {
	k := &c.keeper
	// Jobs share the budget oldest first, so a long line of repairs would hold up all else.
	room := 4 + int(c.cfg.Rate/10)
	if c.cold() {
		room = maxJobs
	}
	for started := 0; k.repairs.Len() > 0 && c.mayStart(started) && c.tracer.jobs.Len() < room; started++ {
		r := k.repairs.Pop()
		f := r.flow
		if f.job != nil && f.job.kind == spot {
			k.repairs.Push(r)
			continue
		}
		if f.repairing = false; f.retired || f.job != nil && f.job.urgent {
			continue
		}
		j := c.startRetrace(f, false)
		if f.dead() {
			j.inferBelow = graph.MaxTTL // only where it stops matters
		}
		if r.ttl != 0 && f.doubted {
			j.inferBelow, j.hops[r.ttl], j.start = r.ttl, r.seen, max(j.start, r.ttl)
			if before := f.path.Before(r.ttl); c.now.Sub(f.movedAt) < time.Minute {
				before.Tested = false // flows do not move this often
			}
		}
	}
}

// reportSprays amends the flows that cross a newly doubted node, and has one of them test it.
func (c *Core) reportSprays() {
	c.keeper.sprayFound = false
	testing := map[*graph.Node]bool{}
	for _, f := range c.flows.list {
		if countErratic(f.path) <= int(f.erratic) {
			continue
		}
		c.amend(f, f.path, f.inferred)
		for _, n := range f.path {
			if n != nil && n.Steadiness == graph.Doubted && !testing[n] {
				testing[n] = true
				c.queueRepair(repair{flow: f})
			}
		}
	}
}

func countErratic(path graph.Path) (n int) {
	for _, node := range path {
		if node != nil && node.Erratic() {
			n++
		}
	}
	return n
}

func (c *Core) startRetrace(f *flow, urgent bool) *job {
	j := c.startJob(f, retrace, urgent)
	j.inferBelow, j.start = 0, max(1, len(f.path)-1)
	if urgent && !f.path.Reached() {
		j.start = max(j.start, f.target.length)
	}
	return j
}

func (c *Core) finishRetrace(j *job, path graph.Path) {
	f := j.flow
	fork := f.path.Fork(path)
	c.learn(j, path)
	f.tracedAt, f.doubted = j.started, f.doubted && (f.repairing && !j.urgent || f.ordered&everyHop != 0)
	found := len(path)
	if fork == 0 {
		f.suspects |= c.fallenSilent(j, path)
		path = path.Complete(f.path)
		f.withdrawn |= j.withdraw(path, f.suspects)
	} else {
		if j.urgent && !f.doubted && c.now.Sub(f.movedAt) < time.Minute {
			// Flows do not move this often, and only a patient trace tells a per-packet balancer.
			f.path.Before(fork).Tested = false
			c.queueRepair(repair{flow: f})
		}
		f.movedAt = c.now
		// A target that drops probes seems to come and go behind holes. Only another answer shows that routes are moving.
		if f.path.At(fork) != nil && path.At(fork) != nil {
			c.keeper.movedAt = c.now
		}
		c.recheckOthers(f, fork)
	}
	f.suspects = 0
	c.reportTrace(f, path[:found], j, j.started)
	if t := f.target; path.Reached() && f.key.Dst == t.host.Addr && t.alive {
		t.noteLength(path)
	}
	f.inferred = j.inferred(path)
	c.setPath(f, path)
}
