// Package broker runs borrowed flows: one agent sends with another's address, and that one hears the replies.
//
// The two agents are in different shards, so their records meet here, in the hub. The broker picks a sender for each
// of the solver's borrows, tells both agents their parts, and joins the probes sent with the replies heard.
// It also has sites test whether they can borrow at all. It is a deterministic core.
//
// These always hold:
//
//   - A sender is told nothing until the listener has reported that it listens.
//   - A reply counts only for a probe that the sender has reported, and a probe counts once.
//   - A probe is lost only if its reply was due while the listener is known to have listened, and both an earlier and a later one were answered.
package broker

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
)

// maxBorrows bounds the solver's borrows that run at once.
const maxBorrows = 1024

// Fleet is what the broker reads of the agents, as *planner.Centre gives it.
type Fleet interface {
	Host(name string) (planner.Host, bool)
	Hosts(yield func(planner.Host) bool)
	HostsAt(site string) []planner.Host
	PeersOf(planner.Host) []planner.Host
}

// Broker is all state, and its zero value is ready.
type Broker struct {
	Now clock.Time
	// Borrows are in the solver's order. One that has ended stays until the solver drops it.
	Borrows []Borrow
	Tests   []Test
	// Abilities are sorted. They were last matched with the fleet at Reviewed.
	Abilities []Ability
	Reviewed  clock.Time
	// Able sums up Abilities. It is replaced, never changed.
	Able   seam.Borrowers
	LastID uint64
}

// Borrow is a loan that the solver has ordered.
type Borrow struct {
	Name seam.BorrowID
	Key  seam.Key
	Loan
	// Told is set once the solver knows that it has ended.
	Told bool
}

// Clone returns a copy that later changes do not touch.
func (b *Broker) Clone() Broker {
	c := *b
	c.Borrows, c.Tests, c.Abilities = slices.Clone(b.Borrows), slices.Clone(b.Tests), slices.Clone(b.Abilities)
	for l := range c.loans {
		l.Join = l.clone()
	}
	return c
}

func (b *Broker) loans(yield func(*Loan) bool) {
	for i := range b.Borrows {
		if l := &b.Borrows[i].Loan; l.Ended == 0 && !yield(l) {
			return
		}
	}
	for i := range b.Tests {
		if l := &b.Tests[i].Loan; l.Ended == 0 && !yield(l) {
			return
		}
	}
}

// Hear takes one cut's returns, and gives the solver's news.
func (b *Broker) Hear(now clock.Time, returns []*planner.Return, fleet Fleet) (news []seam.Borrowed) {
	b.Now = now
	byID := map[uint64]*Loan{}
	for l := range b.loans {
		byID[l.ID], l.Leased = l, 0
	}
	for _, r := range returns {
		for _, call := range r.Leased {
			if l := byID[call.ID]; l != nil {
				l.Leased += call.Rate
			}
		}
		for i := range r.Loans {
			if l := byID[r.Loans[i].ID]; l != nil && l.Ended == 0 {
				l.take(&r.Loans[i], now)
			}
		}
	}
	for i := range b.Borrows {
		borrow := &b.Borrows[i]
		if borrow.Told {
			continue
		}
		held := borrow.Held
		n := borrow.settle(now)
		if n.ID, borrow.Told = borrow.Name, n.Ended != 0; n.Flow != nil || n.Counts != nil || n.Held != held || borrow.Told {
			news = append(news, n)
		}
		if n.Ended == seam.Unanswered {
			b.doubt(&borrow.Loan)
		}
	}
	b.runTests(fleet)
	return news
}

// Obey takes the solver's list of borrows.
func (b *Broker) Obey(orders []seam.Borrow, fleet Fleet) {
	before := make(map[seam.BorrowID]*Borrow, len(b.Borrows))
	for i := range b.Borrows {
		before[b.Borrows[i].Name] = &b.Borrows[i]
	}
	// Those that go on keep their senders, so they are placed first.
	b.Borrows = make([]Borrow, len(orders))
	for i, o := range orders {
		// A solver that has started afresh may use an id again.
		if old := before[o.ID]; old != nil && old.Key == o.Key {
			b.Borrows[i] = *old
		} else {
			b.Borrows[i], before[o.ID] = Borrow{Name: o.ID, Key: o.Key, Loan: Loan{Ended: seam.NoSender}}, nil
		}
	}
	for i, o := range orders {
		l := &b.Borrows[i].Loan
		if before[o.ID] == nil && i < maxBorrows {
			*l = b.open(&o, fleet)
		}
		l.Want = max(o.Rate, leastRate)
		l.Trace.order(o.Retrace)
	}
}

// Direct adds every agent's part to the terms for its shard.
func (b *Broker) Direct(t *planner.Terms) {
	for l := range b.loans {
		l.direct(t)
	}
}

// open finds a sender for a borrow. The loan has ended if there is none.
func (b *Broker) open(o *seam.Borrow, fleet Fleet) Loan {
	flow := o.Key.Tuple
	listener, live := fleet.Host(o.Key.Agent)
	switch {
	case !live:
		return Loan{Ended: seam.AgentGone}
	case o.Key.Echo || flow.Proto == evidence.UDP || !listener.Listens || !slices.Contains(listener.Addrs, flow.Src):
		return Loan{Ended: seam.Refused}
	}
	sites := b.Able.For(listener.Site, flow.Src)
	tested := o.Site == "" || slices.Contains(sites, o.Site)
	running, epoch := 0, clock.Time(0)
	for l := range b.loans {
		if l.Flow != flow {
			continue
		}
		if l.Slotted {
			return Loan{Ended: seam.Refused}
		}
		running, epoch, sites = running+1, l.Epoch, slices.DeleteFunc(sites, func(s string) bool { return s == l.Sender.Site })
	}
	if o.Site != "" {
		sites = []string{o.Site}
	}
	id := b.nextID()
	for _, site := range b.surestFirst(sites, version(flow.Src), id) {
		for h := range from(sendersAt(site, listener, fleet), id) {
			able := tested && mayBorrow(h, flow.Src) && listener.ReflectPort != 0 || o.Site != "" && slices.Contains(h.Addrs, flow.Src)
			if able && running < seam.MaxBorrowers && h.Name != listener.Name && (o.Sender == "" || o.Sender == h.Name) {
				l := newLoan(id, flow, h, listener, b.Now)
				if running > 0 {
					l.Epoch, l.Second = epoch, true
				}
				return l
			}
		}
	}
	return Loan{Ended: seam.NoSender}
}

// sendersAt returns another site's agents, or at the listener's own site, its egresses.
func sendersAt(site string, listener planner.Host, fleet Fleet) (senders []planner.Host) {
	if site != listener.Site {
		return fleet.HostsAt(site)
	}
	own, _ := evidence.SplitVantage(listener.Name)
	for h := range fleet.Hosts {
		if agent, _ := evidence.SplitVantage(h.Name); agent == own {
			senders = append(senders, h)
		}
	}
	return senders
}

// nextID follows the clock, so that a hub which has lost its memory repeats no id.
func (b *Broker) nextID() uint64 {
	b.LastID = max(b.LastID+1, uint64(b.Now)/uint64(time.Microsecond))
	return b.LastID
}

func mayBorrow(h planner.Host, src netip.Addr) bool {
	return slices.ContainsFunc(h.Borrows, func(p netip.Prefix) bool { return p.Contains(src) })
}

func mix(x uint64) uint64 { return rand.NewPCG(x, x).Uint64() }

// from yields all of a list, from a place that the lot picks.
func from[T any](list []T, lot uint64) func(func(T) bool) {
	return func(yield func(T) bool) {
		start := int(mix(lot) >> 40)
		for i := range list {
			if !yield(list[(start+i)%len(list)]) {
				return
			}
		}
	}
}
