package planner

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/plan"
)

// Prepared is lists with their pool, which takes seconds to make of millions of targets. It never changes.
type Prepared struct {
	targets   []plan.Target
	forbidden []netip.Prefix
	ranked    ranking
	pool      pool
}

// Prepare keeps its arguments. It needs no Centre, and so may run beside one.
func Prepare(targets []plan.Target, forbidden []netip.Prefix) *Prepared {
	ranked := rank(targets)
	return &Prepared{targets, forbidden, ranked, newPool(targets, ranked, forbidden)}
}

// Expect offers the next SetLists a pool, or nil. That changes only how long it takes.
func (c *Centre) Expect(p *Prepared) { c.expected = p }

func (c *Centre) fillPool() {
	p := c.expected
	switch {
	case p != nil && slices.Equal(p.targets, c.targets):
	case c.prepared != nil && slices.Equal(c.prepared.targets, c.targets):
		p = c.prepared
	default:
		p = Prepare(c.targets, c.forbidden)
	}
	if !slices.Equal(p.forbidden, c.forbidden) {
		p = &Prepared{p.targets, c.forbidden, p.ranked, newPool(p.targets, p.ranked, c.forbidden)}
	}
	c.pool, c.prepared, c.expected = p.pool, p, nil
	c.pool.watchers, c.pool.marks = make([]int32, len(p.pool.targets)), make([]uint32, len(p.pool.targets))
}
