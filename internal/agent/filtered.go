package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A new filter on a method that only probes use kills its flows, and harms no traffic.
// A dead member of a bundle can look the same, so the old flows end only if fresh ones die too, while those of the other pass.

const (
	// Where flows die at random, filterPairs with at most filterSlack lost controls mislead under 1 time in 100,000.
	filterPairs, filterSlack = 12, 2
	// pairsAtOnce are enough for each further target, for filterRest after a filter was found.
	pairsAtOnce = 3
	filterRest  = 2 * time.Minute
)

// filterTest sends pairs of fresh flows, one of the dead method and one as a control.
type filterTest struct {
	old uint8
	// wall is the reply TTL of a firewall that answers the old method, or 0.
	wall              uint8
	pairs, controlled int
	// refuted says that the dead method was answered.
	refuted         bool
	began, sent, at clock.Time
}

// methodOf returns the method that a flow uses, or -1.
func methodOf(key evidence.Flow) int {
	return slices.IndexFunc(methods[:], func(m method) bool {
		return m.proto == key.Proto && (m.port == key.DstPort || m.proto == evidence.ICMP)
	})
}

// reviewFilter takes t's test one step on, if it has dead flows of an earlier method, or has long been silent. Port 443 bears real traffic.
func (c *Core) reviewFilter(t *target) {
	test := &t.filterTest
	if t.role != watched || c.now < test.at {
		return
	}
	wall := c.closedPortBefore(t)
	known := c.now < c.targets.filterKnownUntil || wall != 0
	silent := !slices.ContainsFunc(t.flows, func(f *flow) bool { return !f.dead() || c.now.Sub(f.heard) < moveOnAfter })
	hurried := (known || t == c.targets.filterScout) && c.fellSilent(t)
	old := slices.IndexFunc(t.flows, func(f *flow) bool {
		if !f.dead() && wall == 0 || f.isExtra() || f.key.Dst != t.host.Addr {
			return false
		}
		if wall != 0 {
			return f.usesMethod(resetMethod)
		}
		earlier := t.alive && !f.usesMethod(t.method)
		return f.usesMethod(echoMethod) && earlier || f.usesMethod(resetMethod) && (earlier || hurried || silent && c.now.Sub(f.diedAt) > moveOnAfter/2)
	})
	switch {
	case old < 0:
		*test = filterTest{}
	case c.now.Sub(test.sent) < time.Second:
	case test.refuted || test.pairs-test.controlled > filterSlack:
		*test = filterTest{at: c.now.Add(filterRest)}
	case test.pairs == filterPairs, test.controlled >= pairsAtOnce && known:
		c.dropFiltered(t, test)
		*test = filterTest{}
	default:
		if test.pairs == 0 {
			*test = filterTest{old: uint8(methodOf(t.flows[old].key)), wall: wall, began: c.now}
		}
		if !known {
			c.sendFilterPairs(t)
		} else if q := &c.targets.behindFilter; q.Len() < len(c.targets.list) {
			q.Push(t)
		}
	}
}

func (c *Core) fellSilent(t *target) bool {
	const after = 3 * time.Second
	return !slices.ContainsFunc(t.flows, func(f *flow) bool { return c.now.Sub(f.heard) < after })
}

// pickFilterScout has one target tested at once if most have fallen silent on the probe port, since that pages.
func (c *Core) pickFilterScout() {
	s := &c.targets
	var silent []*target
	using := 0
	for _, t := range s.list {
		if t.role != watched || !t.alive || t.method != resetMethod {
			continue
		}
		if using++; c.fellSilent(t) && slices.ContainsFunc(t.flows, (*flow).dead) {
			silent = append(silent, t)
		}
	}
	switch {
	case len(silent) < max(3, using/2):
		s.filterScout = nil
	case !slices.Contains(silent, s.filterScout):
		s.filterScout = silent[hashName(c.cfg.Name)%uint64(len(silent))]
	}
}

// testBehindFilter goes through the targets that a known filter may stand before. They are too many for one tick's budget.
func (c *Core) testBehindFilter() {
	for q := &c.targets.behindFilter; q.Len() > 0 && c.canSend(); {
		if t := q.Pop(); !t.dropped && t.filterTest.began != 0 {
			c.sendFilterPairs(t)
		}
	}
}

// sendFilterPairs sets TCP against TCP, since a filter on all of it is a fault. If the target ignores port 443, its last router is asked.
func (c *Core) sendFilterPairs(t *target) {
	test, control, ttl, count := &t.filterTest, t.method, uint8(0), pairsAtOnce
	if test.old == resetMethod && control != listenMethod {
		if well := slices.IndexFunc(t.flows, func(f *flow) bool { return !f.dead() && f.usesMethod(t.method) && f.path.Reached() }); well >= 0 {
			// Routers ration their replies, so one is asked only once the search has passed over port 443.
			if path := t.flows[well].path; control != resetMethod {
				ttl = path.Before(len(path) - 1).TTL
			} else if test.controlled == 0 {
				count = 1
			}
		} else if t.alive && control != resetMethod {
			return
		}
		control = listenMethod
	}
	if ttl != 0 || t.rationed {
		count = 1
	} else if t == c.targets.filterScout && test.controlled > 0 {
		count = filterPairs
	}
	for ; count > 0 && test.pairs < filterPairs && c.canSend(); count-- {
		for _, method := range [...]uint8{test.old, control} {
			c.launch(c.newFlowBy(t, method), ttl, filterTesting)
		}
		test.pairs, test.sent = test.pairs+1, c.now
	}
}

func (test *filterTest) hear(p *probe, r *reply) {
	switch {
	case r.refused || test.wall != 0 && r.arrived && r.ttl == test.wall || test.pairs == 0 || p.sent < test.began:
	case p.flow.usesMethod(test.old):
		test.refuted = true
	case r.arrived && !r.accepted && p.flow.key.Proto == evidence.TCP && p.flow.target.isNearer(r.ttl):
		// It may be the filter's own reset.
	default:
		test.controlled++
	}
}

// dropFiltered moves t on from a method that has failed its test.
func (c *Core) dropFiltered(t *target, test *filterTest) {
	if !t.alive || t.method == test.old {
		t.searchAgain()
		t.method = listenMethod
	}
	if t.filtered |= 1 << test.old; test.wall != 0 {
		t.walled |= 1 << test.old
	}
	c.targets.filterKnownUntil = c.now.Add(filterRest)
}

// endFiltered ends the flows of every filtered method, whether dead, pinned or only just traced.
func (c *Core) endFiltered() {
	filtered := map[netip.Addr]uint8{}
	for _, t := range c.targets.list {
		if unused := t.filtered &^ (1 << t.method); unused != 0 {
			filtered[t.host.Addr] |= unused
		}
	}
	if len(filtered) == 0 {
		return
	}
	for _, f := range slices.Backward(c.flows.list) {
		if by := methodOf(f.key); f.target.role == watched && by >= 0 && filtered[f.key.Dst]>>by&1 != 0 {
			c.retire(f)
			c.queueTarget(f.target)
		}
	}
}

// isFiltered reports whether a flow's method is known to be.
func (c *Core) isFiltered(key evidence.Flow, method int) bool {
	return slices.ContainsFunc(c.targets.list, func(t *target) bool { return t.filtered>>method&1 != 0 && t.host.Addr == key.Dst })
}
