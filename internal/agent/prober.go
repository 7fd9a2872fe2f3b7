package agent

import (
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
)

// prober paces the probes of kept flows.
type prober struct {
	steady pace.Schedule[*flow]
	focus  pace.Schedule[stream]
	// stale says that the steady rates need working out again, at revisedAt or later.
	stale    bool
	reviseAt clock.Time
	thin     float64
}

// stream is ordered probing of a flow: at a hop, or end to end if ttl is 0.
type stream struct {
	flow *flow
	ttl  uint8
}

// priority decides who gets a target's allowance when it is short.
type priority int8

const (
	steadyPriority priority = iota
	focusPriority
	tracePriority
)

// targetToll is the claim of one packet on the allowance of t, whose host is h.
// A higher priority may
// run further ahead. The slack also lets flows whose turns fall together all go.
func (c *Core) targetToll(t *target, h *graph.Host, p priority) toll {
	interval := c.targetInterval(t, h)
	burst := time.Duration(min(max(len(t.flows)-1, 0), 3) + min(int(p), 1))
	// A fault has every agent run ahead at once, and a full target's leases leave only so much of its cap for that.
	ahead := longestTick * time.Duration(2+p)
	return toll{&h.Allowance, interval, ahead + burst*interval}
}

func (c *Core) probeFocus(elapsed time.Duration) {
	c.prober.focus.Advance(elapsed)
	for c.canSend() {
		s, ok := c.prober.focus.Next()
		if !ok {
			return
		}
		s.flow.wantedAt = c.now
		c.probeStream(s, focusPriority)
	}
}

// probeStream sends one probe of s, if it may have one.
func (c *Core) probeStream(s stream, p priority) {
	if s.ttl == 0 {
		c.probeEnds([]*flow{s.flow}, p)
		return
	}
	switch n := s.flow.path.At(int(s.ttl)); {
	case n == nil:
	case n.Host.Ration.Wait(c.now, 0) > 0 && n.Host.Ration.Interval() < scarce:
		// The streams of one order have their turns together, and all but a burst of them would be left out.
		c.postpone(s, p)
	case c.deferUnlessClear(s, p):
		c.checkHop(s.flow, n, c.orderedInterval(n.Host), urgentHopSlack/2)
	}
}

// Thin slows every flow's steady probes by that share. Orders, pins and traces keep their rates.
func (c *Core) Thin(share float64) { c.prober.thin = share }

func (c *Core) probeSteady(elapsed time.Duration) {
	p := &c.prober
	if p.stale && c.now >= p.reviseAt {
		p.stale, p.reviseAt = false, c.now.Add(250*time.Millisecond)
		c.reviseRates()
	}
	p.steady.Advance(time.Duration((1 - p.thin) * float64(elapsed)))
	var flows [groupSize]*flow
	for c.canSend() {
		n := 0
		for room := min(groupSize, c.budget.Tokens()); n < room; n++ {
			var due bool
			if flows[n], due = p.steady.Next(); !due {
				break
			}
		}
		if n == 0 {
			return
		}
		c.probeEnds(flows[:n], steadyPriority)
	}
}

// groupSize flows are probed together. With many agents in one process, each
// step from a flow to its target to its allowance misses the cache. A short loop
// for each step lets the processor wait for a whole group's misses at once.
const groupSize = 16

// probeEnds sends one end-to-end probe on each flow that may have one.
func (c *Core) probeEnds(flows []*flow, p priority) {
	var targets [groupSize]*target
	var hosts [groupSize]*graph.Host
	var tolls [groupSize]toll
	n := 0
	for _, f := range flows {
		c.warmth += f.warmth()
	}
	for _, f := range flows {
		if !f.retired && !f.doubted && f.suspects == 0 && c.now.Sub(f.sentAt) >= synGap {
			flows[n], targets[n] = f, f.target
			n++
		}
	}
	for i, t := range targets[:n] {
		hosts[i] = t.host
	}
	for _, h := range hosts[:n] {
		c.warmth += int(h.Strain)
	}
	for i, h := range hosts[:n] {
		// Flows of one rate keep their order, so a short allowance would always refuse the same ones.
		tolls[i] = c.targetToll(targets[i], h, max(p, flows[i].due))
	}
	for i, t := range tolls[:n] {
		free := t.allowance.Wait(c.now, t.interval, t.slack) == 0 && targets[i].spacing.Wait(c.now, t.interval, 0) == 0
		if flows[i].due = steadyPriority; !free {
			flows[i].due = focusPriority
		}
		// Traces, witnesses and then orders get the last of a ration.
		if !free || !c.canSend() || flows[i].rationed() && hosts[i].Ration.Wait(c.now, int(tracePriority-p)) > 0 {
			continue
		}
		if !c.deferUnlessClear(stream{flows[i], 0}, p) {
			continue
		}
		why := endToEnd
		if flows[i].rationed() && !hosts[i].Ration.Ask(c.now) {
			why = sounding
		}
		if c.launch(flows[i], 0, why) {
			t.allowance.Charge(c.now, t.interval)
		}
	}
}

func (c *Core) reviseRates() {
	if c.orders.covered {
		c.prober.steady.Revise(func(f *flow) (float64, bool) { return float64(f.planned), !f.retired })
		return
	}
	// With no plan, half of the rate is shared out evenly and half by weight.
	var targets, weight float64
	for _, t := range c.targets.list {
		if len(t.flows) > 0 {
			targets, weight = targets+1, weight+t.weight
		}
	}
	total := c.cfg.Rate * (1 - warmMapShare)
	if c.orders.alone {
		total /= 4
	}
	c.prober.steady.Revise(func(f *flow) (float64, bool) {
		if f.retired {
			return 0, false
		}
		t, share := f.target, 1/targets
		if weight > 0 {
			share = (share + t.weight/weight) / 2
		}
		return min(total*share, c.allowedRate(t.host, c.orders.targetRate)) / float64(len(t.flows)), true
	})
}
