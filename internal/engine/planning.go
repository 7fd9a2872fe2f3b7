package engine

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/api"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// A planning is the part of the centre's step that can go on beside the solver's.
type planning struct {
	// left is nil once it has run.
	left  func()
	crash error
	// reviews is set until the limits that it finds have been adopted.
	reviews bool
	listed  []api.ReplyLimit
	rations map[netip.Addr]float32
}

func returnsOf(reports []*shard.Report) []*planner.Return {
	returns := make([]*planner.Return, len(reports))
	for i, r := range reports {
		returns[i] = &r.Plans
	}
	return returns
}

// plan settles the agents, and returns the rest of the centre's step. If that reviews, it also lists the limits.
func (h *Hub) plan(reports []*shard.Report, d *shard.Directive, reviews bool) *planning {
	p, centre, g := &planning{reviews: reviews}, h.centre, h.Globals
	p.crash = try("planner", func() {
		terms, learn := centre.Muster(h.Now, returnsOf(reports))
		p.left = func() {
			learn(func(addr netip.Addr) netip.Addr { return cmp.Or(g.Routers[addr].Kin, addr) })
			d.Terms = *terms
			if reviews {
				parallel.Beside(func() { p.listed = centre.Limits() }, func() { p.rations = centre.Rations(len(g.Limits)) })
				limitGateways(p.rations, g.Routers)
			}
		}
	})
	return p
}

func (p *planning) finish() {
	if p.left != nil {
		p.crash, p.left = try("planner", p.left), nil
	}
}

// adopt finishes the planning and publishes its limits. It replaces a centre that has crashed. A second call does nothing.
func (h *Hub) adopt(p *planning, d *shard.Directive) error {
	p.finish()
	crash := p.crash
	if crash != nil {
		// The shards' planners start afresh too, and agents keep their plans meanwhile.
		h.centre = planner.NewCentre(planner.CentreState{Clock: h.centre.Clock}, h.lists.Targets, h.lists.Forbidden)
		d.Terms = planner.Terms{Afresh: true}
	}
	if p.reviews {
		g := *h.Globals
		g.Listed, g.Limits, g.Borrowing = p.listed, p.rations, h.Broker.Status()
		if !slices.Equal(g.Listed, h.Globals.Listed) || !maps.Equal(g.Limits, h.Globals.Limits) || !slices.Equal(g.Borrowing, h.Globals.Borrowing) {
			h.Globals = &g
		}
	}
	*p = planning{}
	return crash
}
