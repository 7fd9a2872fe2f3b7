// Package agent maps the paths to its targets, keeps flows that cover their
// links, probes those flows end to end, and reports what happened.
//
// Core holds all the logic and does no I/O. Run drives one over a network.
package agent

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Defaults and limits of Config.
const (
	DefaultRate = 667
	MaxRate     = 1_000_000
	// DefaultReflectPort is not STAMP's own 862, which only root may bind.
	DefaultReflectPort = 8620
)

// Config describes an agent.
type Config struct {
	Name, Site string
	// Addrs are the agent's own. Probes leave from the first of their IP version.
	Addrs []netip.Addr
	// Source, if set, picks the address to probe dst from instead.
	Source func(dst netip.Addr) netip.Addr
	// MainSource is set for an egress. It is the Source of traffic that is not steered, unless the egress has a route of its own.
	MainSource func(dst netip.Addr) netip.Addr
	// Steered says that its traffic may be moved from one provider to another. Vantages sets it.
	Steered bool
	// othersPart is the share of the agent's rate that its other cores have.
	othersPart float64
	// Holds, if set, reports whether the host still has an address.
	Holds func(netip.Addr) bool
	// HostAddrs, if set, lists the addresses that the host has now, those that it prefers first.
	HostAddrs func() []netip.Addr
	// Clock, if set, is read as each packet leaves. On a real network sending
	// takes time, which would otherwise count toward the RTT of the packets after.
	Clock func() clock.Time
	// Rate is the most packets a second over any 10 s. It is at least 1, or 0 for DefaultRate.
	Rate float64
	// Incarnation is random for each start, and seeds all of the core's choices.
	Incarnation uint64
	// Targets and Forbidden hold beside those that the cluster assigns.
	Targets   []plan.Target
	Forbidden []netip.Prefix
	// AwaitPlan holds probes back at the start, since the cluster may forbid some of Targets.
	// If no plan comes, Recalled stands in for its list.
	AwaitPlan bool
	Recalled  []netip.Prefix
	// ReflectPort is where the agent answers STAMP, or 0 if it does not.
	ReflectPort uint16
	// BorrowSources holds the addresses of other agents that it may send with. It is empty by default, since most networks
	// forbid that. It gains a fault's direction where no other test gives one: see journal/borrowed-sources.md.
	BorrowSources []netip.Prefix
	// NoLending keeps other agents from sending with this one's address.
	NoLending bool
	// NoOptions keeps IP options out of all probes, so that there are no alias tests.
	NoOptions bool
	Kinds     Kinds
}

// Send hands a packet to the network and reports whether it left. It must not
// keep the packet or call the core.
type Send = func(at clock.Time, packet []byte) bool

// Core is one agent. It is not safe for concurrent use. Given the same calls it
// sends the same packets.
type Core struct {
	cfg  Config
	rng  *rand.Rand
	now  clock.Time
	send Send
	buf  []byte

	// budget covers every probe. mapBudget is the part that mapping may take.
	budget, mapBudget    pace.Bucket
	mapSavings           pace.Bucket
	coldUntil, coldLimit clock.Time
	nextUpkeep           clock.Time
	paused               bool
	// surveying is set for a Survey, which maps and does nothing else.
	surveying bool
	// warmth only keeps the compiler from dropping reads that fetch ahead.
	warmth int

	// fellows are the agent's other cores, which one goroutine steps.
	fellows []*Core

	graph    *graph.Graph
	orders   orders
	targets  targetSet
	flows    flowSet
	prober   prober
	tracer   tracer
	finder   finder
	keeper   keeper
	turns    turns
	nat      [2]natTest
	inflight inflight
	outcomes outcomes
	account  Account
	self     selfCheck
	report   report
	gathered gathered
	sessions sessions
	loans    loans

	identifier identifier
	extras     extras
	// paddings lists the numbers of bytes that probes have lately been padded by.
	paddings []uint16
}

// NewCore returns an agent that starts at the given time.
func NewCore(cfg Config, now clock.Time) *Core {
	c := newCore(cfg, now)
	c.targets.own = sample(plan.ServedBy(cfg.Site, cfg.Targets), c.maxTargets(), cfg.Name)
	c.orders.assignment.Forbidden, c.orders.began = cfg.Recalled, now
	c.chooseTargets()
	return c
}

func newCore(cfg Config, now clock.Time) *Core {
	if cfg.Rate == 0 {
		cfg.Rate = DefaultRate
	}
	c := &Core{cfg: cfg, now: now, graph: graph.New(), buf: make([]byte, 0, 256)}
	c.cfg.Targets, c.cfg.Kinds, c.self.began = nil, cfg.Kinds.withDefaults(), now
	c.rng = rand.New(rand.NewPCG(cfg.Incarnation, hashName(cfg.Name)))
	c.inflight.init(cfg.Rate, c.rng.Uint32())
	c.flows.byRef = map[evidence.Ref]*flow{}
	c.sessions.byFlow = map[evidence.Flow]*session{}
	c.reviewContact()
	return c
}

// Sent is the number of probes sent so far. Answers to other agents are not probes.
func (c *Core) Sent() uint64 { return c.inflight.next - c.inflight.first + c.account.Borrowed }

// Watched is the number of targets and peers that the agent holds.
func (c *Core) Watched() int { return len(c.targets.list) }

// Pause stops or resumes probing. Reflecting goes on.
func (c *Core) Pause(paused bool) { c.paused = paused }

// Tick sends whatever is due. Call it every 50 ms or sooner.
func (c *Core) Tick(now clock.Time, send Send) {
	elapsed := c.advance(now)
	c.send = send
	if c.paused || c.awaitsPlan() {
		return
	}
	c.refill(elapsed)
	if c.now >= c.nextUpkeep {
		c.upkeep()
	}
	c.sendWitnesses()
	c.runOrderedJobs()
	c.testOverlaps()
	c.testBehindFilter()
	c.sendAudit()
	c.sendDeferred()
	c.sendBorrowed(elapsed)
	c.probeFocus(elapsed)
	c.runMapping(elapsed)
	if c.surveying {
		c.identifyDoubted()
	} else {
		c.probeSteady(elapsed)
	}
}

const longestTick = 60 * time.Millisecond

// stallAfter is the gap between ticks that shows the agent was not running.
const stallAfter = 500 * time.Millisecond

func (c *Core) advance(now clock.Time) time.Duration {
	elapsed := max(0, now.Sub(c.now))
	last := c.now
	if c.now = c.now.Add(elapsed); elapsed <= stallAfter {
		return elapsed
	}
	// If the whole machine was paused, replies were dropped or stamped late with no sign of it.
	c.leaveOut(last, stalled)
	c.self.stalled += elapsed
	return 0
}

// Shares of the rate that mapping may take.
const (
	coldMapShare, burstMapShare = 0.8, 0.5
	// A warm agent saves up warmMapBurst seconds of its rate for when routes move.
	// Together they are under 15% of any minute.
	warmMapShare, warmMapBurst = 0.12, 1.7
)

// An agent is cold after it gets many new targets, for as long as they wait to be traced.
const leastCold, mostCold = 20 * time.Second, time.Minute

func (c *Core) refill(elapsed time.Duration) {
	// The bucket must hold the longest tick's packets. Its depth comes out of the
	// rate, as does a margin for packets that leave a little after their tick.
	const window, margin = 10, 0.99
	depth := 1 + c.cfg.Rate*longestTick.Seconds()
	c.budget.Fill(elapsed, c.cfg.Rate*margin-depth/window, depth)
	switch {
	case c.surveying:
		c.mapBudget = c.budget
	case c.cold():
		c.mapBudget.Fill(elapsed, c.cfg.Rate*coldMapShare, depth)
		c.mapSavings.Fill(time.Hour, c.cfg.Rate, c.cfg.Rate*warmMapBurst)
	default:
		c.mapSavings.Fill(elapsed, c.cfg.Rate*warmMapShare, c.cfg.Rate*warmMapBurst)
		c.mapBudget.Fill(elapsed, c.cfg.Rate*burstMapShare, min(depth, float64(c.mapSavings.Tokens())))
	}
}

// departure is when a packet that is sent now leaves.
func (c *Core) departure() clock.Time {
	if c.cfg.Clock != nil {
		return c.cfg.Clock()
	}
	return c.now
}

func (c *Core) cold() bool { return c.now < c.coldUntil }

func (c *Core) canSend() bool { return c.budget.Ready() && !c.ringFull() }

func (c *Core) canMap() bool { return c.mapBudget.Ready() && c.canSend() }

// runMapping finishes old work before it starts new, and repairs before it explores.
func (c *Core) runMapping(elapsed time.Duration) {
	if !c.surveying {
		c.checkPaths(elapsed)
	}
	c.runNATTests()
	c.runJobs(&c.tracer.jobs)
	c.runInterviews()
	c.startRepairs()
	c.startVerifies()
	c.startMirrors()
	c.startFirstFlows()
	if c.canExplore() {
		c.startScouts()
	}
}

// canExplore keeps most of mapping's savings for repairs.
func (c *Core) canExplore() bool {
	return c.surveying || float64(c.mapSavings.Tokens()) >= 0.6*warmMapBurst*c.cfg.Rate
}

func (c *Core) spendOnMapping() {
	c.mapBudget.Take()
	c.mapSavings.Take()
}

const upkeepEvery = 2 * time.Second

// upkeep does the chores that need no prompt action.
func (c *Core) upkeep() {
	c.nextUpkeep = c.now.Add(upkeepEvery)
	if c.cold() && c.finder.needy.Len() > 0 {
		c.coldUntil = min(max(c.coldUntil, c.now.Add(2*upkeepEvery)), max(c.coldUntil, c.coldLimit))
	}
	c.tracer.shrink()
	c.followAddresses()
	c.announceNew()
	c.reviewTargets()
	// Little changes in a warm graph, so its fans are gone round less often.
	if c.cold() || c.rng.IntN(4) == 0 {
		c.finder.restart()
	}
	if c.surveying {
		c.inflight.judged = c.inflight.next // it reports no probes
		return
	}
	c.reviewSelf()
	c.reviewContact()
	if c.targets.unrouted && c.rng.IntN(4) == 0 {
		c.chooseTargets() // the network may have come up since
	}
	if c.keeper.sprayFound {
		c.reportSprays()
	}
	c.reviewFlows()
	c.reviewKinds()
	c.reviewIdentities()
	c.reviewPadStops()
	c.expireSessions()
	c.explore(upkeepEvery)
	c.forgiveScouts(upkeepEvery)
	c.boundGraph()
}
