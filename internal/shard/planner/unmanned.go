package planner

import "slices"

// spreadUnmanned gives all sites alike the weight that the list puts at sites with no agent, and reports whether that has changed.
// The name may be misspelt, or a remark. No flow would stand for that traffic, and a fault on it would page nobody.
func (c *Centre) spreadUnmanned() (changed bool) {
	l := &c.pool
	if len(l.served) == 0 {
		return false
	}
	manned := []string{}
	for name := range c.sites {
		if l.served[name] != nil {
			manned = append(manned, name)
		}
	}
	if slices.Sort(manned); l.manned != nil && slices.Equal(manned, l.manned) {
		return false
	}
	l.manned, l.targets, l.heavy = manned, slices.Clone(c.prepared.pool.targets), nil
	for i := range l.targets {
		for site, weight := range c.targets[l.targets[i].listed].Sites.All() {
			if c.sites[site] == nil {
				l.targets[i].share += float32(weight / l.total)
			}
		}
	}
	l.sumJoint(c.prepared.ranked)
	l.findHeavy()
	return true
}
