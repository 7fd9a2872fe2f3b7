package agent

import (
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Source ports. Both ranges lie above those that Linux gives to connections.
const (
	FirstPort = plan.FirstPort
	portCount = plan.Ports
	// FirstPeerPort starts the PeerPorts that probe reflectors. They are few so
	// that a driver can bind them all, which keeps the kernel from refusing replies.
	FirstPeerPort = FirstPort + portCount
	PeerPorts     = 64
)

// flow is fixed header fields and the path that they take. The fields that
// every probe touches come first.
type flow struct {
	retired bool
	// doubted flows are known to have left their path, and rest until it is traced.
	doubted bool
	// suspects has a bit for each TTL that the flow may have left. It rests until those are settled.
	suspects uint64
	key      evidence.Flow
	target   *target
	oneWay   *oneWay
	// usualRTT and usualReplyTTL are what replies have looked like, and odd counts
	// those in a row that did not. slowest is a fading maximum.
	usualRTT, slowest time.Duration
	// vouchedRTT is usualRTT as of the last answer that was in no doubt.
	vouchedRTT time.Duration
	// heard is when the newest probe that has been answered was sent.
	heard clock.Time
	ref   evidence.Ref
	// record is the flow's place, plus 1, among the end-to-end records being flushed.
	record             int32
	usualReplyTTL, odd uint8
	// undoubted says that its last answer was in no doubt.
	undoubted bool
	// misses counts the probes lost in a row.
	misses uint8
	// due is the least priority of its next probe, which rises when it has missed a turn.
	due       priority
	lookalike lookalike
	// late says that its last SYN-ACK may have been a repeat.
	late bool
	// halfOpen is the sequence number that ends the connection which its last SYN may have opened, or 0.
	halfOpen uint32
	// sentAt is when that SYN left, and balkedAt when one last got a bare ACK.
	sentAt, balkedAt clock.Time
	// inquiry is set while its listener is asked whether a SYN arrived.
	inquiry *inquiry
	inTransit

	// These say which queues the flow is in. ordered has a bit for each TTL that an order waits for.
	repairing, rechecking bool
	ordered               uint64
	// A sibling was made on an order. A blind flow maps with probes that its target ignores.
	sibling, blind bool
	// inferred has a bit for each TTL of the path that was never measured.
	// unheard has one for each that was asked and has never answered.
	// shunned has one for those of them that a later job asked in vain too.
	inferred, unheard, shunned uint64
	// withdrawn has one for each suspect that could not be measured. It is not inferred again.
	withdrawn uint64
	// erratic is how many of the path's hops were last reported as per packet.
	erratic uint8
	// lastDoubt is the furthest TTL that may have changed with its suspects.
	lastDoubt       uint8
	planned         float32
	path            graph.Path
	job             *job
	traceOrders     []traceOrder
	diedAt, movedAt clock.Time
	witnessAt       clock.Time
	// mendAt is when its holes are next worth a look.
	mendAt clock.Time
	// promptedAt is when the flow's own replies last caused a retrace.
	promptedAt clock.Time
	// tracedAt is when the last retrace began, and wantedAt when an order last named the flow.
	keptAt, tracedAt, wantedAt clock.Time
	padding                    padding
}

// warmth reads each cache line of the fields that every probe touches.
func (f *flow) warmth() int { return int(f.suspects) + int(f.key.SrcPort) + int(f.misses) }

// deadAfter losses in a row, a flow has stopped working.
const deadAfter = 4

func (f *flow) dead() bool { return f.misses >= deadAfter }

// flowSet holds the kept flows: those that the cluster is told of.
type flowSet struct {
	list    []*flow
	byRef   map[evidence.Ref]*flow
	nextRef evidence.Ref
	// probed counts those that are not mirrored.
	probed int
}

// flowRoom is how many flows the agent would like to keep at most: about one
// for each packet a second.
func (c *Core) flowRoom() int { return max(256, min(int(c.cfg.Rate*0.9), 20_000)) }

// maxFlows leaves room for branches when there are many targets.
func (c *Core) maxFlows() int { return max(c.flowRoom(), len(c.targets.list)+c.flowRoom()/3) }

// newFlow returns a flow to t on a port that none of its kept flows has.
func (c *Core) newFlow(t *target) *flow { return c.newFlowBy(t, t.method) }

func (c *Core) newFlowBy(t *target, method uint8) *flow {
	m := methods[method]
	f := &flow{target: t, key: evidence.Flow{Src: t.src, Dst: t.host.Addr, Proto: m.proto, DstPort: m.port}}
	first, count := uint16(FirstPort), uint16(portCount)
	if t.role == peer {
		first, count = FirstPeerPort, PeerPorts
		f.key.Proto, f.key.DstPort = evidence.UDP, t.key.addr.Port()
	}
	for taken := true; taken; {
		const oddStride = 2531
		t.port += oddStride
		f.key.SrcPort = first + t.port%count
		taken = slices.ContainsFunc(t.flows, func(g *flow) bool { return g.key.SrcPort == f.key.SrcPort })
	}
	if f.key.Proto == evidence.ICMP {
		f.key.DstPort = 1 + uint16(c.rng.UintN(0xfffe))
	}
	if f.key.Dst.Is6() {
		f.key.Label = 1 + c.rng.Uint32N(packet.MaxLabel)
	}
	return f
}

// maxFlowsTo leaves half of t's ports free.
func maxFlowsTo(t *target) int {
	if t.role == peer {
		return PeerPorts / 2
	}
	return portCount / 2
}

func (c *Core) keep(f *flow) {
	s, t := &c.flows, f.target
	f.ref = s.nextRef
	s.nextRef++
	s.list, s.byRef[f.ref], t.flows = append(s.list, f), f, append(t.flows, f)
	c.reportFlow(f)
	if t.role == mirrored {
		return
	}
	if t.role == peer {
		f.oneWay = &oneWay{session: 1 + uint16(c.rng.UintN(0xffff)), synced: true}
	}
	s.probed++
	f.planned = float32(c.orders.coverage.NewFlowRate)
	c.prober.steady.Add(f, float64(f.planned), c.rng.Float64())
	c.prober.stale = c.prober.stale || !c.orders.covered
}

func (c *Core) retire(f *flow) {
	s, t := &c.flows, f.target
	c.setPath(f, nil)
	f.retired = true
	isF := func(g *flow) bool { return g == f }
	s.list, t.flows = slices.DeleteFunc(s.list, isF), slices.DeleteFunc(t.flows, isF)
	delete(s.byRef, f.ref)
	if t.role != mirrored {
		s.probed--
	}
	c.report.next.Retired = append(c.report.next.Retired, f.ref)
	c.prober.stale = true
}

func (c *Core) setPath(f *flow, path graph.Path) {
	if f.target.role == watched {
		f.path.Count(-1)
		path.Count(1)
	}
	f.path, f.erratic, f.mendAt = path, uint8(countErratic(path)), 0
}

// flowsPerLink is how many flows a link should have, so that it can be told
// from its neighbours.
const flowsPerLink = 3

// lacks reports whether one more flow from near to far is worth its place. As
// places run out they go to links with no flow at all. The far address stands
// for the link; a pair adds only which way the near router was entered.
func (c *Core) lacks(near, far *graph.Node) bool {
	if far.End || c.surveying || far.Skips(near) {
		return false
	}
	var kept int32
	if e := near.Edge(far); e != nil {
		kept = e.Kept
	}
	switch used := 100 * c.flows.probed / c.maxFlows(); {
	case used < 70:
		return kept < flowsPerLink
	case used < 90:
		return kept == 0 || far.Kept < 2
	default:
		return used < 100 && far.Kept == 0
	}
}

func (c *Core) useful(path graph.Path) bool {
	for near, far := range path.Links {
		if c.lacks(near, far) {
			return true
		}
	}
	return false
}

// reviewFlows retires flows that have long been dead while their target lives, unless orders
// name them: they may be all that watches a dead link. It also retires, when places are short,
// one that others make redundant.
func (c *Core) reviewFlows() {
	const deadFor, spareAfter = 10 * time.Minute, 2 * time.Minute
	c.dropUnlisted()
	c.holdPins()
	crowded := c.flows.probed >= c.maxFlows()
	for i := len(c.flows.list) - 1; i >= 0; i-- {
		f := c.flows.list[i]
		switch t := f.target; {
		case f.erratic > 0 && countErratic(f.path) < int(f.erratic):
			c.amend(f, f.path, f.inferred)
		case c.isPinned(f):
			f.wantedAt = c.now
		case t.unlisted && !c.hasPin(t):
			c.retire(f)
		case f.dead() && c.now.Sub(max(f.diedAt, f.wantedAt)) > deadFor && living(t) > 0:
			c.retire(f)
		case len(t.flows) <= c.targets.quota:
		case f.sibling && c.flows.probed > c.maxFlows() && c.now.Sub(max(f.keptAt, f.wantedAt)) > 2*focusLasts && redundant(f):
			c.retire(f) // the next orders need its place
		case crowded && c.now.Sub(max(f.keptAt, f.wantedAt)) > spareAfter && redundant(f):
			crowded = false
			c.retire(f)
		}
	}
}

func living(t *target) (n int) {
	for _, f := range t.flows {
		if !f.dead() {
			n++
		}
	}
	return n
}

func redundant(f *flow) bool {
	for _, far := range f.path.Links {
		if far.Kept < 2 && !far.End {
			return false
		}
	}
	return !f.dead()
}

// boundGraph starts a new graph from the kept flows when years of old routes
// and targets have piled up in it.
func (c *Core) boundGraph() {
	if c.graph.Size() < 64*c.maxFlows()+2*len(c.orders.leased) {
		return
	}
	c.renewGraph()
}

func (c *Core) renewGraph() {
	c.abandonJobs()
	c.graph, c.finder.cursor, c.finder.again = graph.New(), 0, pace.Queue[*graph.Fan]{}
	clear(c.targets.byDest)
	for _, t := range c.targets.list {
		t.host = c.targetHost(t.host.Addr)
		c.newDest(t)
		c.targets.byDest[t.dest] = t
	}
	for _, f := range c.flows.list {
		if t := f.target; t.role == mirrored || t.unlisted {
			t.host = c.targetHost(t.host.Addr)
			c.newDest(t)
		}
		old := f.path
		f.path = nil
		c.setPath(f, c.graph.Adopt(old, f.target.dest))
	}
	c.orders.covered, c.orders.focused = false, false
	c.setLeases()
	c.reviewContact()
}
