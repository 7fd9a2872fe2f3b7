package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A flow is evidence about a path only if its packets keep to one. Each SYN is a new connection, so two
// things scatter a TCP flow: a NAT that draws a port for each, and an IPv6 host that draws a label for each.
// Pings and datagrams keep their port and label, so TCP is then the last resort.

// scattersTCP reports whether TCP flows to t, or their replies, are known not to keep to one path.
func (c *Core) scattersTCP(t *target) bool {
	return t.relabels || c.nat[version(t.host.Addr)].fork != 0
}

// mayLeaveTCP spares an unlisted target, which is probed only on the flows that the cluster names.
func (t *target) mayLeaveTCP() bool { return t.role == watched && !t.lastResort && !t.unlisted }

// leaveTCP retires t's TCP flows, and seeks another method.
func (c *Core) leaveTCP(t *target) {
	isTCP := func(f *flow) bool { return f.target == t && f.key.Proto == evidence.TCP }
	for _, f := range slices.Clone(t.flows) {
		if isTCP(f) {
			c.retire(f)
		}
	}
	for _, j := range slices.AppendSeq(slices.Collect(c.tracer.jobs.All()), c.tracer.urgent.All()) {
		if isTCP(j.flow) {
			c.release(j)
		}
	}
	if methods[t.method].proto == evidence.TCP {
		t.searchAgain()
		c.queueTarget(t)
	}
}

// replyLabels follows the IPv6 flow labels of a TCP flow's replies.
type replyLabels struct {
	last    uint32
	changed bool
}

// noteLabel takes the label of a target's TCP reply. One change in a reset's may be a reboot.
func (c *Core) noteLabel(f *flow, label uint32, flags uint8) {
	l, t := &f.labels, f.target
	changed := l.last != 0 && l.last != label
	drawn := changed && (l.changed || flags&packet.SYN != 0)
	if l.last, l.changed = label, changed; drawn && t.mayLeaveTCP() && !c.surveying && !f.retired {
		t.relabels = true
		c.leaveTCP(t)
	}
}

// natTest asks one flow's hop past a balancer, with and without a reset in between. Only a NAT that draws
// ports changes the answer after resets and never otherwise.
type natTest struct {
	// fork is the TTL at which it was found to draw them, or 0.
	fork uint8
	// done says that some test has come to an end. The next may start at nextAt.
	done   bool
	nextAt clock.Time
	natRun
}

type natRun struct {
	flow *flow
	ttl  uint8
	// last is the router that answered last, if heard, and else one that may.
	last  *graph.Host
	heard bool
	// The probe in flight left at asked, unless that is 0.
	asked                            clock.Time
	afterReset                       bool
	resets, changes, repeats, misses int
}

const (
	// natChanges are needed, each followed by natRepeats answers that agree: a per-packet balancer passes once in 4,096 tests.
	natChanges, natRepeats = 3, 4
	natMisses              = 8
)

// considerNATTest starts a test at the first fork that a TCP flow meets, and again when one moves.
func (c *Core) considerNATTest(f *flow, path graph.Path) {
	const holdDown = 30 * time.Second
	t, n := f.target, &c.nat[version(f.key.Dst)]
	if n.done && f.movedAt != c.now || n.fork != 0 || n.flow != nil || c.now < n.nextAt ||
		methods[t.method].proto != evidence.TCP || t.role != watched || t.rationed || !path.Reached() {
		return
	}
	for ttl := 1; ttl < len(path)-1; ttl++ {
		if path[ttl] != nil && t.dest.Width(uint8(ttl)) > 1 {
			n.natRun, n.nextAt = natRun{flow: c.newFlowBy(t, t.method), ttl: uint8(ttl), last: path[ttl].Host}, c.now.Add(holdDown)
			return
		}
	}
}

func (c *Core) runNATTests() {
	for v := range c.nat {
		if n := &c.nat[v]; n.flow != nil && c.canMap() {
			c.stepNATTest(n)
		}
	}
}

func (c *Core) stepNATTest(n *natTest) {
	t := n.flow.target
	if n.asked != 0 {
		if c.now.Sub(n.asked) < hopTimeoutFor(t.rtt) {
			return
		}
		n.asked, n.misses = 0, n.misses+1
	}
	switch {
	case n.misses >= natMisses || t.dropped:
		n.flow = nil
		return
	case n.changes == natChanges && n.repeats == 0:
		c.concludeDrawnPorts(n)
		return
	}
	ttl, g := n.ttl, gate{own: toll{&n.last.Allowance, c.hopInterval(n.last), hopSlack}, payer: n.last}
	if n.heard && !n.afterReset && n.repeats == 0 {
		ttl, g = 0, gate{own: c.targetToll(t, t.host, tracePriority)}
	}
	if g.wait(c.now) > 0 {
		return
	}
	if g.charge(c.now); g.payer != nil {
		g.payer.Ration.Ask(c.now)
	}
	c.spendOnMapping()
	n.asked = c.now
	c.launch(n.flow, ttl, natTesting)
}

func (c *Core) settleNATTest(p *probe, r *reply) {
	n := &c.nat[version(p.flow.key.Dst)]
	if n.flow != p.flow || n.asked == 0 || p.sent < n.asked {
		return
	}
	if n.asked = 0; p.ttl == 0 {
		n.afterReset, n.resets = true, n.resets+1
		return
	}
	h := c.graph.Host(r.from)
	c.noteRouterReply(h, p, r)
	changed := n.heard && h.Addr != n.last.Addr
	switch {
	case r.arrived || r.refused:
		n.flow = nil
	case changed && n.afterReset:
		n.changes, n.repeats = n.changes+1, natRepeats
	case changed, n.resets >= repeats*(1+n.changes):
		n.flow, n.done = nil, true
	case n.repeats > 0:
		n.repeats--
	}
	n.last, n.heard, n.afterReset = h, true, false
}

// concludeDrawnPorts starts the map afresh, since TCP traces have joined hops of different paths.
func (c *Core) concludeDrawnPorts(n *natTest) {
	v := version(n.flow.key.Dst)
	n.flow, n.done, n.fork = nil, true, n.ttl
	for _, t := range c.targets.list {
		if t.mayLeaveTCP() && version(t.host.Addr) == v {
			c.leaveTCP(t)
		}
	}
	c.renewGraph()
	c.coldUntil, c.coldLimit = c.now.Add(leastCold), c.now.Add(mostCold)
}

// scatteredFrom is the TTL from which f's probes take any branch, or 0 if they keep to one.
// A survey's traces draw no reset while they ask their hops.
func (c *Core) scatteredFrom(f *flow) int {
	if f.key.Proto == evidence.TCP && !c.surveying {
		return int(c.nat[version(f.key.Dst)].fork)
	}
	return 0
}

// forgetScattered takes out of j the hops that its flow's next probe need not cross.
func (c *Core) forgetScattered(j *job) {
	for ttl := c.scatteredFrom(j.flow); ttl != 0 && ttl <= j.last() && ttl != j.end; ttl++ {
		j.hops[ttl] = hop{state: skipped}
	}
}
