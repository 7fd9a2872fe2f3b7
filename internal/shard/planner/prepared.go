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
	pool      pool
}

// Prepare keeps its arguments. It needs no Centre, and so may run beside one.
func Prepare(targets []plan.Target, forbidden []netip.Prefix) *Prepared {
	return &Prepared{targets, forbidden, newPool(targets, forbidden)}
}

// Expect offers the next SetLists a pool, or nil. That changes only how long it takes.
func (c *Centre) Expect(p *Prepared) { c.expected = p }

func (c *Centre) fillPool() {
	p := c.expected
	if p == nil || !slices.Equal(p.targets, c.targets) || !slices.Equal(p.forbidden, c.forbidden) {
		p = Prepare(c.targets, c.forbidden)
	}
	c.pool, c.expected = p.pool, nil
	c.pool.watchers, c.pool.marks = make([]int32, len(p.pool.targets)), make([]uint32, len(p.pool.targets))
}
