package agent

import (
	"time"

	"hopscope/internal/agent/graph"
)

// suspect has a hop of f measured again, or else withdrawn. The hops up to last stand or fall with it.
func (c *Core) suspect(f *flow, ttl, last int) {
	if f.suspects == 0 {
		f.lastDoubt = 0
		c.keeper.verifies.Push(f)
	}
	f.suspects |= 1 << ttl
	f.lastDoubt = max(f.lastDoubt, uint8(min(last, graph.MaxTTL)))
}

func (c *Core) startVerifies() {
	q := &c.keeper.verifies
	if q.Len() > len(c.flows.list)/8 {
		// With this much of it in doubt, the map is no longer warm.
		c.coldUntil = max(c.coldUntil, c.now.Add(2*time.Second))
	}
	for n, started := q.Len(), 0; n > 0 && c.mayStart(started); n-- {
		f := q.Pop()
		if f.retired || f.dead() {
			f.suspects = 0
		}
		if f.suspects == 0 {
			continue
		}
		// It stays in line until a job has cleared its suspects.
		if q.Push(f); !f.repairing && (f.job == nil || f.job.kind == mend && f.job.suspects == 0) {
			c.startMend(f).verify(f.suspects)
			started++
		}
	}
}

// verify turns a mend into a check of some known hops, and of nothing else.
func (j *job) verify(suspects uint64) {
	j.suspects, j.inferBelow = suspects, 0
	for ttl := 1; ttl <= j.top; ttl++ {
		switch h := &j.hops[ttl]; {
		case h.state == unasked:
			h.state = skipped
		case suspects>>ttl&1 != 0 && ttl != j.end:
			*h = hop{}
		}
	}
}

// suspectFurther goes on to the next known hop past each suspect that gave no
// answer, since the flow may have left that too. It reports whether there is one.
func (j *job) suspectFurther() (more bool) {
	open := false
	for ttl := 1; j.suspects != 0 && ttl <= min(j.top, int(j.flow.lastDoubt)) && ttl != j.end; ttl++ {
		switch h := &j.hops[ttl]; {
		case j.suspects>>ttl&1 != 0:
			open = h.state != measured
		case open && h.state == remembered:
			*h, j.suspects, open, more = hop{}, j.suspects|1<<ttl, false, true
		}
	}
	return more
}

// fallenSilent returns the known hops that a retrace did not hear while routes are moving, unless
// the next hop is the same as before. A move onto a silent router contradicts no address.
func (c *Core) fallenSilent(j *job, found graph.Path) (suspects uint64) {
	old := j.flow.path
	for ttl := 1; ttl < len(found)-1 && c.unsettled(); ttl++ {
		next, unheard := found[ttl+1], j.hops[ttl].state == silent || j.hops[ttl].state == skipped
		if vouched := next.Solid() && next == old.At(ttl+1); unheard && old.At(ttl) != nil && !vouched {
			suspects |= 1 << ttl
		}
	}
	return suspects
}

// withdraw takes out of path the suspects that j could not measure, and the hops that fall
// with them. Silence with no answer past it may be a fault, on a flow that is losing probes, and is no reason to forget the way there.
func (j *job) withdraw(path graph.Path, suspects uint64) (withdrawn uint64) {
	for ttl := 1; ttl < int(j.flow.lastDoubt); ttl++ {
		if suspects>>ttl&1 != 0 && j.hops[ttl].state != measured {
			suspects |= 2 << ttl
		}
	}
	answered := j.flow.misses == 0 && j.kind == mend
	for ttl := len(path) - 1; ttl > 0; ttl-- {
		state := j.hops[ttl].state
		answered = answered || state == measured
		if n := path[ttl]; suspects>>ttl&1 != 0 && n != nil && !n.End && state != measured && (answered || state != silent) {
			path[ttl], j.hops[ttl], withdrawn = nil, hop{state: skipped}, withdrawn|1<<ttl
		}
	}
	return withdrawn
}
