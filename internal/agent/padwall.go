package agent

import (
	"slices"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
)

// Some firewalls reset only the SYNs that bear data. Traces are small and pass them, so no challenge meets one.
// But no router hashes a length, so a flow's small and padded probes must be answered from equally far.

// oddAnswer is a padded probe's that did not. compared says that a small probe has been answered since.
type oddAnswer struct {
	since    clock.Time
	replyTTL uint8
	compared bool
}

// vetPadded turns the answer to a padded probe into a refusal, if it comes from where no small probe's does.
func (c *Core) vetPadded(p *probe, r *reply) {
	f, t, away := p.flow, p.flow.target, uint64(1)<<(distance(r.ttl)%64)
	switch odd := &f.padding.odd; {
	case p.padded == 0:
		if t.smallFrom |= away; f.key.Size != 0 && p.sent >= odd.since {
			odd.compared = true
		}
	case t.smallFrom&away != 0:
		*odd = oddAnswer{}
	case f.padding.proving, odd.replyTTL == r.ttl && odd.compared, t.padWall == r.ttl:
		t.padWall = r.ttl
		r.refuse()
	case odd.replyTTL != r.ttl:
		// The way back may have changed. The retrace that a new TTL causes will tell.
		*odd = oddAnswer{replyTTL: r.ttl, since: p.sent}
	}
}

// padStop finds one whose answers do have the target's distance: it answers a padded probe with a TTL at which a small one meets a router.
type padStop struct {
	// hop is that TTL, or 0. passed says that a small probe has met the router since, and proved that a padded one then again did not.
	hop            uint8
	passed, proved bool
	askedAt        clock.Time
}

func (c *Core) vetPadStop(p *probe, r *reply) {
	f := p.flow
	if f.key.Size == 0 {
		return
	}
	s, expired := &f.padding.stop, !r.arrived && !r.refused
	switch n := f.path.At(int(p.ttl)); {
	case p.padded == 0:
		s.passed = s.passed || expired && s.hop != 0 && p.ttl >= s.hop
	case expired && p.ttl >= s.hop:
		if s.proved {
			c.suspectPadStops(f)
		}
		*s = padStop{}
	case !r.arrived:
	case s.proved:
		r.refuse()
	case p.ttl == 0 || !n.Solid() || n.End || slices.ContainsFunc(f.path, func(n *graph.Node) bool { return n != nil && n.Sprays }):
	case s.passed:
		if r.refuse(); !slices.ContainsFunc(c.flows.list, func(g *flow) bool { return g.padding.stop.proved && g.lastRouter() == f.lastRouter() }) {
			c.suspectPadStops(f)
		}
		s.proved = true
	default:
		s.hop = p.ttl
	}
}

// suspectPadStops has the other large flows through f's last router asked there. Their traces are the small probes that passed.
func (c *Core) suspectPadStops(f *flow) {
	last := f.lastRouter()
	for _, g := range c.flows.list {
		if g != f && g.key.Size != 0 && g.lastRouter() == last {
			g.padding.stop = padStop{hop: last.TTL, passed: true}
		}
	}
}

// lastRouter is the last that f's path shows.
func (f *flow) lastRouter() *graph.Node {
	if f.path.Reached() {
		return f.path.Before(len(f.path) - 1)
	}
	return f.path.Before(len(f.path))
}

// reviewPadStops sends the padded probes that prove or end them. One flow, in turn, asks for all that are stopped before a last router.
func (c *Core) reviewPadStops() {
	asker := map[*graph.Node]*flow{}
	for _, f := range c.flows.list {
		if !f.padding.stop.proved {
			continue
		}
		if g := asker[f.lastRouter()]; g == nil || f.padding.stop.askedAt < g.padding.stop.askedAt {
			asker[f.lastRouter()] = f
		}
	}
	for _, f := range c.flows.list {
		s, last := &f.padding.stop, f.lastRouter()
		if asker[last] != nil && f.key.Size != 0 && s.hop == 0 && c.now.Sub(f.keptAt) < upkeepEvery+longestTick {
			*s = padStop{hop: last.TTL, passed: true}
		}
		switch {
		case s.hop == 0 || f.doubted || s.proved && asker[last] != f:
		case s.hop > last.TTL || !s.passed:
			*s = padStop{}
		case c.canSend():
			s.askedAt = c.now
			c.probeStream(stream{f, last.TTL}, tracePriority)
		}
	}
}
