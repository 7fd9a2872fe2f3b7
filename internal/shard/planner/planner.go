package planner

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

// Map is what the planner reads of the network's map. It is used only during Cut.
type Map interface {
	// Flows appends the live flows of an agent's incarnation, by rising ref.
	// Their Links hold until the next call.
	Flows(dst []Flow, agent string, incarnation uint64) []Flow
	// Notes returns what other flows show of the paths that Flows last returned.
	Notes(now clock.Time, hearing func(netip.Addr) Hearing) []plan.Note
	// Locate finds a live flow, and the address at a TTL on its path if that is known.
	Locate(id topo.FlowID, ttl uint8) (Location, bool)
	// Name returns what every shard calls a link.
	Name(LinkKey) LinkName
}

// Flow is a traced flow.
type Flow struct {
	ID               topo.FlowID
	Ref              evidence.Ref
	Dst              netip.Addr
	SrcPort, DstPort uint16
	// Links are the path's links between routers, so not the one into the target.
	Links []LinkKey
}

// LinkKey is a small number that stands for one direction of one link.
type LinkKey uint32

// LinkName is a hash of a link's ends, and never 0.
type LinkName uint32

// Location says whose a flow is, and where a probe of it ends.
type Location struct {
	Agent       string
	Incarnation uint64
	Ref         evidence.Ref
	// Addr is the destination, or the hop asked for. It is unset for a silent hop.
	Addr netip.Addr
}

// Agents take turns to be planned, so that the work of a cut is bounded. A round
// gives every agent one turn, and takes from minRound to maxRound cuts.
const (
	turnsPerCut     = 100
	minRound        = 4
	maxRound        = 32
	newcomersPerCut = 150
	// delivery is the time that a plan is given to reach its agent.
	delivery = 700 * time.Millisecond
	// outage is the silence of the whole fleet that stops the planner's clock.
	outage = 5 * time.Second
	// A fleet of LargeFleet agents takes turns at no more than one cut in each turnEvery, so that a short beat does not multiply the work.
	// Its round then lasts 5 to 16 s. See journal/a-short-beat-for-shards.md.
	LargeFleet = 1000
	turnEvery  = 500 * time.Millisecond
)

// Planner plans for the agents of one shard, on the centre's terms. It is a deterministic core.
// Plan may be called at any time; every other method needs the caller's lock.
type Planner struct {
	State
	// Steady, if set, is told each flow's rate and its share of all traffic, and returns the rate that it may have.
	Steady func(flow topo.FlowID, rate, share float32) float32

	shard     int
	space     *flat.Space
	forbidden atomic.Value // of bans
	byName    map[string]*agent
	published sync.Map // agent name to *publication
	// These are scratch space.
	scratch coverScratch
	grants  grants
	mapped  []Flow
	ends    []bucketID
}

// State is what a snapshot holds. The rest is rebuilt from it.
type State struct {
	Clock
	// Begun is set once the centre has been told that the planner is fresh.
	Begun bool
	// Fleet and Busy are as in Terms.
	Fleet, Busy int
	// Round counts the rounds, and Rested the cuts at which no agent had a turn. The last was one of those if Resting.
	Round, Rested int
	Resting       bool
	// Loans and Calls are as in the terms that came at LoansAt. They are replaced, never changed.
	Loans   []Loan
	Calls   []LoanCall
	LoansAt clock.Time
	// News gathers the next return.
	News Return

	Agents []*agent
	// Departed lets an agent that was only paused or cut off come back without a Hello.
	Departed map[string]evidence.Hello
	// Strained lists the limited router addresses that each site last missed replies from.
	// All its agents get leases there, or each would rush one on first hearing it.
	Strained map[string][]bucketID
	// Former counts the agents that shared each target's traffic before a Resume. It stands until FormerUntil, and is replaced, never changed.
	Former      map[[16]byte]int32
	FormerUntil time.Duration

	Buckets buckets
	Links   links
}

// New returns a planner with no agents, which keeps its large table in the space.
func New(shard int, space *flat.Space) *Planner {
	p := &Planner{shard: shard, space: space}
	p.Restore(State{}, nil)
	return p
}

// SetForbidden replaces the do-not-probe list, and keeps its argument. Agents get it with their next batches.
func (p *Planner) SetForbidden(prefixes []netip.Prefix) { p.keepForbidden(prefixes) }

// Observe takes note of a batch, and does not keep it. Adding offset to the
// batch's times gives the cluster's.
func (p *Planner) Observe(b *evidence.Batch, offset time.Duration) {
	a := p.sender(b, offset)
	if a == nil {
		return
	}
	p.Heard, a.Heard, p.News.Heard = p.Age, p.Age, true
	p.observeLoans(a, b, offset)
	// With the searching done first, the cache misses of the counting overlap.
	p.ends = p.ends[:0]
	for i := range b.Probes {
		p.ends = append(p.ends, a.destination(b.Probes[i].Flow))
	}
	for i, id := range p.ends {
		if r := &b.Probes[i]; r.TTL == 0 && id != noBucket {
			p.Buckets.Counts[id].add(r.Sent, uint32(len(r.RTTs)))
		}
	}
	p.Buckets.warmAddrs(len(b.Asks), func(i int) netip.Addr { return b.Asks[i].Addr })
	for i := range b.Asks {
		p.observeAsk(a, p.Buckets.of(b.Asks[i].Addr, p.Age), &b.Asks[i])
	}
}

// Tick follows a cut. Return must follow it, and TakeTurns before the next.
func (p *Planner) Tick(now clock.Time) {
	p.Resting = p.Large() && now/clock.Time(turnEvery) == p.LastCut/clock.Time(turnEvery)
	if p.Resting {
		p.Rested++
	}
	p.tick(now)
	if p.Age >= p.FormerUntil {
		p.Former = nil
	}
	if !p.Large() {
		p.Buckets.sweep(&p.News, p.Clock)
	}
	// Telling before the turns gives a shrunken lease a cut to reach its agent, before others get what it held.
	p.Buckets.tell(&p.News)
}

// Large reports whether the fleet is.
func (p *Planner) Large() bool { return p.Fleet >= LargeFleet }

// TakeTurns plans the agents whose turn it is. A large fleet's sweep waits until now, so that it holds up no report.
func (p *Planner) TakeTurns(m Map) {
	if p.Large() {
		p.Buckets.sweep(&p.News, p.Clock)
	}
	if p.Resting {
		return
	}
	turns := Clock{Cuts: p.Cuts - p.Rested}
	from, to, last := turns.turn(len(p.Agents), p.Fleet, p.shard)
	for _, a := range p.Agents[from:to] {
		if a.Turns > 0 && p.Age-a.Planned >= delivery {
			p.replan(a, m)
		}
	}
	if last {
		p.Round++
		p.News.Loads = p.Links.endRound(m)
		p.expire()
	}
}

// Return returns what the centre must know.
func (p *Planner) Return() *Return {
	r := p.News
	r.Fresh, p.Begun, p.News = !p.Begun, true, Return{}
	return &r
}

// Take applies the centre's terms, and plans the agents that cannot wait for their turns.
func (p *Planner) Take(t *Terms, m Map) {
	if t.Afresh {
		p.Reset()
	}
	if p.Fleet, p.Busy = t.Fleet, t.Busy; t.Heard {
		p.Heard = p.Age
	}
	p.Loans, p.Calls, p.LoansAt = t.Parts[p.shard].Loans, t.Calls, p.LastCut
	for i := range t.Parts[p.shard].Deals {
		p.takeDeal(&t.Parts[p.shard].Deals[i])
	}
	p.shake(p.Buckets.take(t, p.shard, p.Age))
	if len(t.Prices) > 0 {
		p.Links.take(t.Prices)
	}
	left := newcomersPerCut
	for _, a := range p.Agents {
		if a.Due && left > 0 && (a.Turns == 0 || p.Age-a.Planned >= delivery) {
			left--
			p.replan(a, m)
		}
	}
}

// Reset forgets all but the time, by which the shards end their rounds together.
func (p *Planner) Reset() { p.Restore(State{Clock: p.Clock, Rested: p.Rested}, p.bans().prefixes) }

func (p *Planner) takeDeal(d *Deal) {
	a := p.byName[d.Agent]
	if a == nil {
		return
	}
	if a.Peers, a.Callers, a.Reissue = d.Peers, d.Fleet, true; !d.Same {
		p.setTargets(a, d.Targets, d.Shares)
		a.Joint, a.Due = d.Joint, true
	} else if a.Turns > 0 && !a.Due {
		p.publish(a)
	}
}

func (p *Planner) setTargets(a *agent, targets []plan.Target, shares []float32) {
	for _, id := range a.Dealt {
		if id != noBucket {
			p.Buckets.All[id].Dealt--
		}
	}
	a.Targets, a.Shares, a.Dealt = targets, shares, make([]bucketID, len(targets))
	seen := make(map[bucketID]bool, len(targets))
	for i, t := range targets {
		a.Dealt[i] = noBucket
		if id := p.Buckets.of(t.Addr, p.Age); id != noBucket && !seen[id] {
			a.Dealt[i], seen[id] = id, true
			b := &p.Buckets.All[id]
			b.Dealt, b.Share = b.Dealt+1, shares[i]
		}
	}
}

// shake has the holders of some targets planned out of turn.
func (p *Planner) shake(targets []bucketID) {
	if len(targets) == 0 {
		return
	}
	for _, id := range targets {
		p.Buckets.All[id].Shaken = true
	}
	for _, a := range p.Agents {
		a.Due = a.Due || a.Turns > 0 && slices.ContainsFunc(a.Leases, func(l lease) bool { return p.Buckets.All[l.On].Shaken })
	}
	for _, id := range targets {
		p.Buckets.All[id].Shaken = false
	}
}

func (p *Planner) replan(a *agent, m Map) {
	p.mapped = m.Flows(p.mapped[:0], a.Name, a.Incarnation)
	a.Notes = m.Notes(p.LastCut, p.Buckets.hearing)
	p.cover(a, p.mapped)
	a.Turns, a.Planned, a.Summed, a.Due = a.Turns+1, p.Age, p.Round+1, false
	p.publish(a)
}
