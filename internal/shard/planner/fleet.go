package planner

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

const (
	// An agent that is not heard for this long gives up its targets and leases.
	agentTimeout = 30 * time.Second
	// An older batch is backlog, and says nothing of what its agent does now.
	backlogAge = 15 * time.Second
	// maxAddrs of an agent's addresses are told to its peers.
	maxAddrs = 16
)

// agent is one member of the fleet. Its slices are replaced and never written
// to, so a snapshot can share them. Only Asked is written in place.
type agent struct {
	Name  string
	Hello evidence.Hello
	Blind bool
	// Incarnation is the start that is planned. It is Measuring once it has sent the Newest measurement.
	Incarnation uint64
	Measuring   bool
	Newest      clock.Time
	Heard       time.Duration
	// Ousted lists the starts that had the name before it.
	Ousted []uint64

	// Turns counts its plans since it started, the last one at Planned. Summed is one past that plan's round.
	Turns   uint64
	Planned time.Duration
	Summed  int
	// Due is set if it is to be planned out of turn.
	Due bool

	// These are its deal. Dealt gives the first target at each address its bucket.
	Targets []plan.Target
	Shares  []float32
	Joint   []Joint
	Dealt   []bucketID
	Peers   []netip.AddrPort
	Callers []netip.Addr
	// Reissue says that the published assignment is out of date.
	Reissue bool

	// Refs rise, and Flows runs beside it.
	Refs    []evidence.Ref
	Flows   []flow
	Leases  []lease
	Notes   []plan.Note
	Asked   []asked
	Fleet   int
	Restate clock.Time
	Orders  []plan.Order
	Extra   []plan.Lease
	Pins    []plan.Pin
	Loans   []plan.Loan
	// Offset is about the cluster's time less its own.
	Offset time.Duration

	// to gives each of Refs its bucket, counted from noBucket, and places one more than its place.
	to, places topo.RefTable[uint32]
}

// sender returns the agent that sent b, or nil if b does not show its present.
func (p *Planner) sender(b *evidence.Batch, offset time.Duration) *agent {
	if b.Recorded {
		return nil
	}
	a := p.byName[b.ID.Agent]
	at, timed := measuredAt(b)
	at = at.Add(offset)
	if timed && p.LastCut.Sub(at) > backlogAge {
		return nil
	}
	if a == nil {
		hello, known := p.Departed[b.ID.Agent]
		if b.Hello != nil {
			hello = cloneHello(b.Hello)
		} else if !known {
			return nil
		}
		delete(p.Departed, b.ID.Agent)
		a = &agent{Name: b.ID.Agent, Incarnation: b.ID.Incarnation, Hello: hello, Reissue: true}
		p.Agents = append(p.Agents, a)
		p.byName[a.Name] = a
		p.enrol(a)
	}
	if a.Incarnation != b.ID.Incarnation {
		if timed && at <= a.Newest {
			return nil // The spool of an earlier start.
		}
		if !a.yieldsTo(b.ID.Incarnation, at) {
			return nil
		}
		a.passTo(b.ID.Incarnation)
		p.enrol(a)
		a.setFlows(nil, nil)
	}
	if timed {
		a.Newest, a.Measuring = min(max(a.Newest, at), p.LastCut.Add(time.Second)), true
	}
	if blind := b.Impaired&^(evidence.Stalled|evidence.Overrun) != 0; blind != a.Blind {
		a.Blind = blind
		p.enrol(a)
	}
	if b.Hello == nil {
		return a
	}
	if hello := cloneHello(b.Hello); !sameHello(&a.Hello, &hello) {
		a.Hello = hello
		p.enrol(a)
	}
	return a
}

// enrol asks the centre for a deal, and holds the agent's plan until that comes.
func (p *Planner) enrol(a *agent) {
	m := Member{Name: a.Name, Hello: a.Hello, Blind: a.Blind}
	m.Hello.Weights, a.Turns, a.Due = nil, 0, false
	p.News.Members = append(p.News.Members, m)
}

// Incarnation returns the start of the agent that takes orders, or 0.
func (p *Planner) Incarnation(agent string) uint64 {
	if a := p.byName[agent]; a != nil {
		return a.Incarnation
	}
	return 0
}

// ReflectPort returns the port from which the agent answers its peers, or 0.
func (p *Planner) ReflectPort(agent string) uint16 {
	if a := p.byName[agent]; a != nil {
		return a.Hello.ReflectPort
	}
	return p.Departed[agent].ReflectPort
}

// measuredAt returns the time of one of the batch's records.
func measuredAt(b *evidence.Batch) (clock.Time, bool) {
	if n := len(b.Probes); n > 0 {
		return b.Probes[n-1].Time, true
	}
	// A restated path keeps the date of its trace, however long ago that was.
	for _, t := range slices.Backward(b.Traces) {
		if t.Results() > 0 {
			return t.Time, true
		}
	}
	return 0, false
}

func cloneHello(h *evidence.Hello) evidence.Hello {
	clone := *h
	clone.Addrs, clone.Rate = slices.Clone(h.Addrs[:min(len(h.Addrs), maxAddrs)]), plausible(h.Rate)
	clone.Weights, clone.Shuns = slices.Clone(h.Weights), slices.Clone(h.Shuns[:min(len(h.Shuns), maxShuns)])
	clone.Borrows = slices.Clone(h.Borrows)
	return clone
}

// plausible keeps one agent's word from putting a NaN into sums that all share.
func plausible(rate float64) float64 { return min(max(rate, 0.1), 1e7) }

func sameHello(a, b *evidence.Hello) bool {
	return a.Site == b.Site && a.Rate == b.Rate && a.ReflectPort == b.ReflectPort && a.Pins == b.Pins &&
		a.Listens == b.Listens && slices.Equal(a.Borrows, b.Borrows) &&
		slices.Equal(a.Addrs, b.Addrs) && slices.Equal(a.Weights, b.Weights) && slices.Equal(a.Shuns, b.Shuns)
}

// expire drops the agents that have fallen silent.
func (p *Planner) expire() {
	p.Agents = slices.DeleteFunc(p.Agents, func(a *agent) bool {
		if p.Age-a.Heard <= agentTimeout {
			return false
		}
		p.setTargets(a, nil, nil)
		p.Buckets.release(a.Leases)
		delete(p.byName, a.Name)
		p.News.Members = append(p.News.Members, Member{Name: a.Name, Left: true})
		p.published.Delete(a.Name)
		p.Departed[a.Name] = a.Hello
		return true
	})
}
