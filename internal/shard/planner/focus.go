package planner

import (
	"cmp"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

const (
	// focusShare is the most of an agent's rate that investigations may take from coverage.
	focusShare = 0.5
	// Every request first gets up to trickleRate on each flow, out of trickleShare
	// of each budget. So stronger suspicions slow a weak one, but cannot stop it.
	trickleShare = 0.25
	trickleRate  = 2
	// A destination is given at most this much extra, or twice what it has been
	// seen to answer. An unknown limit is then met gently.
	untestedExtra = 20
	// unlimitedExtra is the most for a router that has shown no limit.
	unlimitedExtra = 6 * hopRate

	// A trace may send its target traceCost probes in a second, since a late or lost reply has it ask again, and further.
	traceCost = 12

	maxOrders = 512
)

// grants is the working of one cut's focus. It is kept only for its room.
type grants struct {
	*Planner
	focuses []focus
	orders  []order
	wishes  []wish
	purses  []purse
	spares  []spare
	given   []plan.Order
	extra   []plan.Lease
	// These give an agent its focus, a flow and TTL their order, a bucket its purse, and an agent's lease its spare.
	focusOf map[*agent]int32
	// Orders are counted from 1 here.
	orderOf flat.Index[int32]
	purseOf flat.Notes[bucketID, int32]
	spareOf flat.Index[int32]
	// located has the place of each probe, and needed the buckets of their flows.
	needed  []bucketID
	located []located
}

// focus is one agent's orders, most urgent first.
type focus struct {
	orders        []int32
	budget, spent float32
	// egress is set if the budget is divided among the requests beforehand, in place of their shares.
	egress bool
	// leases are for the first traces of pins.
	pins   []plan.Pin
	leases []plan.Lease
	loans  []plan.Loan
}

// located is a probe whose flow is live, with the agent that takes its orders.
type located struct {
	*Probe
	Location
	agent *agent
	// at is the flow's place among the agent's, or -1.
	at int
	// request is the place of the one that it is in.
	request int
}

type order struct {
	plan.Order
	flow topo.FlowID
	// end is where its probes end, if they are capped there. Leased is the part of its rate that needs an extra lease.
	end                 netip.Addr
	leased              float32
	focus, purse, spare int32
}

// purse is what a bucket can give: most in all, of which room by extra leases.
type purse struct {
	bucket                bucketID
	most, room            float32
	wanted, given, leased float32
}

// spare is what is left of a flow's Spare and Lapsing.
type spare struct {
	focus         int32
	bucket        bucketID
	held, lapsing float32
}

// wish is the rate that a request wants for an order.
type wish struct {
	order int32
	rate  float32
}

// Heeds reports whether this start of the agent takes orders.
func (p *Planner) Heeds(agent string, incarnation uint64) bool {
	a := p.byName[agent]
	return a != nil && a.Incarnation == incarnation
}

func (g *grants) reset(p *Planner) {
	if g.Planner == nil {
		*g = grants{Planner: p, focusOf: map[*agent]int32{}}
	}
	// The first purse and the first spare are for orders that have none.
	g.purses, g.spares = append(g.purses[:0], purse{bucket: noBucket, most: math.MaxFloat32, room: math.MaxFloat32}), append(g.spares[:0], spare{})
	g.focuses, g.orders, g.wishes = g.focuses[:0], g.orders[:0], g.wishes[:0]
	clear(g.focusOf)
	g.orderOf.Clear()
	g.purseOf.Clear()
	g.spareOf.Clear()
}

// Grant turns requests into orders, and publishes those that have changed. It tells the rate of each flow and TTL.
func (p *Planner) Grant(m Map, requests []Request, granted func(topo.FlowID, uint8, float32)) {
	g := &p.grants
	g.reset(p)
	requests = slices.Clone(requests)
	slices.SortStableFunc(requests, func(a, b Request) int { return cmp.Compare(b.Priority, a.Priority) })
	ends := make([]int, len(requests))
	g.locate(m, requests)
	next := 0
	for i := range requests {
		for ; next < len(g.located) && g.located[next].request == i; next++ {
			g.wish(&g.located[next])
		}
		ends[i] = len(g.wishes)
	}
	g.divideEgresses(ends)
	for _, w := range g.wishes {
		f := &g.focuses[g.orders[w.order].focus]
		g.raise(w, min(w.rate, trickleRate, trickleShare*f.budget/float32(len(f.orders))), trickleShare)
	}
	start, lend := 0, sync.OnceFunc(g.lend)
	for i, end := range ends {
		share := float32(pinShare)
		if !requests[i].Pinned {
			share = 1
			lend()
		}
		g.serve(g.wishes[start:end], share)
		start = end
	}
	lend()
	for _, purse := range g.purses[1:] {
		b := &p.Buckets.All[purse.bucket]
		b.Pressed, b.Renewed = max(b.Pressed, purse.wanted), purse.wanted >= pressFade*b.Pressed || b.Renewed
	}
	for _, r := range requests {
		for _, pin := range r.Pins {
			g.hold(pin)
		}
	}
	for i := range g.orders {
		if o := &g.orders[i]; o.Rate > 0 {
			granted(o.flow, o.TTL, o.Rate)
		}
	}
	for _, a := range p.Agents {
		orders, extra, pins := g.result(a)
		loans := g.loansOf(a)
		if !slices.Equal(orders, a.Orders) || !slices.Equal(extra, a.Extra) || !slices.Equal(pins, a.Pins) || !slices.Equal(loans, a.Loans) {
			a.Loans = loans
			a.Orders, a.Extra, a.Pins = append([]plan.Order(nil), orders...), append([]plan.Lease(nil), extra...), pins
			p.publishFocus(a)
		}
	}
}

// serve grants one request by steps, so that what is short is spread over its flows.
// Hop probes lead by a step: few others can take their place.
func (g *grants) serve(wishes []wish, share float32) {
	for _, part := range [...]float32{0.125, 0.25, 0.5, 1} {
		for _, w := range wishes {
			if g.orders[w.order].TTL > 0 {
				g.raise(w, min(2*part, 1)*w.rate, share)
			}
		}
		for _, w := range wishes {
			g.raise(w, part*w.rate, share)
		}
	}
}

// locate finds the probes that can be ordered. Their flows lie all over memory, and in short loops the waits for it overlap.
func (g *grants) locate(m Map, requests []Request) {
	g.located = g.located[:0]
	for i, r := range requests {
		for j := range r.Probes {
			probe := &r.Probes[j]
			at, live := m.Locate(probe.Flow, probe.TTL)
			if a := g.byName[at.Agent]; live && a != nil && a.Incarnation == at.Incarnation && a.Turns > 0 {
				g.located = append(g.located, located{Probe: probe, Location: at, agent: a, request: i})
			}
		}
	}
	for i := range g.located {
		l := &g.located[i]
		l.at = int(l.agent.places.Get(l.Ref)) - 1
	}
	g.needed = g.needed[:0]
	for i := range g.located {
		if l := &g.located[i]; l.at >= 0 {
			g.needed = append(g.needed, l.agent.Flows[l.at].To)
		}
	}
	var warmth float32
	for _, id := range g.needed {
		if id != noBucket {
			b := &g.Buckets.All[id]
			warmth += b.Pressed + b.Part + b.Pulse.Peak
		}
	}
	runtime.KeepAlive(warmth)
	g.Buckets.warmAddrs(len(g.located), func(i int) netip.Addr {
		if l := &g.located[i]; l.TTL != 0 {
			return l.Addr
		}
		return netip.Addr{}
	})
}

// wish finds or makes the order for a probe, with everything but its rate.
func (g *grants) wish(probe *located) {
	hash := flat.Hash(uint64(probe.Flow), uint64(probe.TTL), 0)
	i := g.orderOf.Find(hash, func(n int32) bool { return g.orders[n-1].flow == probe.Flow && g.orders[n-1].TTL == probe.TTL }) - 1
	if i < 0 {
		i = int32(len(g.orders))
		if !g.addOrder(probe) {
			return
		}
		g.orderOf.Add(hash, i+1)
	}
	o := &g.orders[i]
	if traces := probe.TTL == 0 && (probe.Retrace != 0 || probe.Siblings > 0); !traces || g.purses[o.purse].admit(o) {
		o.Retrace, o.Siblings = max(o.Retrace, probe.Retrace), max(o.Siblings, probe.Siblings)
	}
	g.purses[o.purse].wanted += probe.Rate
	g.wishes = append(g.wishes, wish{i, probe.Rate})
}

// admit leases room for a trace, if there is any or it is the first. The others wait for their turn.
func (p *purse) admit(o *order) bool {
	if p.wanted += traceCost; p.leased > 0 && p.leased+traceCost > p.room {
		return false
	}
	o.leased += max(min(traceCost, p.room-p.leased), 0)
	p.leased += traceCost
	return true
}

func (g *grants) focusFor(a *agent) int32 {
	i, known := g.focusOf[a]
	if known {
		return i
	}
	i = int32(len(g.focuses))
	g.focuses, g.focusOf[a] = slices.Grow(g.focuses, 1)[:i+1], i
	f := &g.focuses[i]
	*f = focus{orders: f.orders[:0], budget: focusShare * float32(a.Hello.Rate)}
	if evidence.IsEgress(a.Name) {
		f.budget, f.egress = egressFocusShare*float32(a.Hello.Rate), true
	}
	return i
}

func (g *grants) purseFor(id bucketID, target bool) int32 {
	i, known := g.purseOf.Get(id)
	if !known {
		i, g.purses = int32(len(g.purses)), append(g.purses, g.purse(id, target))
		g.purseOf.Set(id, i)
	}
	return i
}

// spareFor returns that of an agent's lease on a flow's destination.
func (g *grants) spareFor(focus int32, f *flow) int32 {
	hash := flat.Hash(uint64(focus), uint64(f.To), 0)
	i := g.spareOf.Find(hash, func(i int32) bool { return g.spares[i].focus == focus && g.spares[i].bucket == f.To })
	if i == 0 {
		i, g.spares = int32(len(g.spares)), append(g.spares, spare{focus, f.To, f.Spare, f.Lapsing})
		g.spareOf.Add(hash, i)
	}
	return i
}

func (g *grants) addOrder(l *located) bool {
	a := l.agent
	o := order{Order: plan.Order{Flow: l.Ref, TTL: l.TTL}, flow: l.Flow, end: l.Addr}
	o.focus = g.focusFor(a)
	f := &g.focuses[o.focus]
	if len(f.orders) == maxOrders {
		return false
	}
	id := noBucket
	switch j := l.at; {
	case j < 0 || l.TTL != 0:
		id = g.bucketAt(l.Addr, l.TTL == 0)
	case a.Flows[j].To == noBucket:
		o.end = netip.Addr{} // A peer has no cap.
	default:
		id = a.Flows[j].To
		o.spare = g.spareFor(o.focus, &a.Flows[j])
	}
	if id != noBucket {
		o.purse = g.purseFor(id, l.TTL == 0)
	}
	f.orders, g.orders = append(f.orders, int32(len(g.orders))), append(g.orders, o)
	return true
}

// raise lifts an order toward rate, within the given share of each budget.
// What the agent's lease holds for traces is used first, since no other agent need make way for that.
func (g *grants) raise(w wish, rate, share float32) {
	o := &g.orders[w.order]
	if rate <= o.Rate {
		return
	}
	f, purse, spare := &g.focuses[o.focus], &g.purses[o.purse], &g.spares[o.spare]
	budget := share * f.budget
	if f.egress {
		budget = f.budget
	}
	more := min(rate-o.Rate, budget-f.spent, share*purse.most-purse.given)
	if more <= 0 {
		return
	}
	own := min(more, spare.held)
	lent := min(more-own, spare.lapsing)
	leased := max(min(more-own-lent, share*purse.room-purse.leased), 0)
	spare.held, spare.lapsing = spare.held-own, spare.lapsing-lent
	o.leased, purse.leased, more = o.leased+lent+leased, purse.leased+leased, own+lent+leased
	o.Rate, f.spent, purse.given = o.Rate+more, f.spent+more, purse.given+more
}

// bucketAt returns the bucket that caps probes to addr.
func (g *grants) bucketAt(addr netip.Addr, target bool) bucketID {
	id := g.Buckets.of(addr, g.Age)
	if id == noBucket || target {
		return id
	}
	return g.Buckets.All[id].Router
}

// purse returns what a bucket's leases leave over for investigations.
func (p *Planner) purse(id bucketID, target bool) purse {
	b := &p.Buckets.All[id]
	_, full := b.caps(target, p.Fleet)
	can := purse{bucket: id, most: math.MaxFloat32, room: float32(full - b.Held)}
	switch {
	case !target && b.Rule.Allowed == 0:
		// Trials seldom aim at one router from many shards.
		can.room = unlimitedExtra / sqrt(float32(max(p.Busy, 1)))
	case !target:
		can.room = b.Rule.Room*float32(b.Focus)/1000 - max(float32(b.Held)-b.ToldHeld, 0)
	case b.Pulse.Unanswered >= deadAfter:
		// Few probes show that none come back, and agents' own traces need the rest.
		can.most = untestedExtra
	case !b.Rule.Testing && !b.Pulse.strained():
		can.most = max(untestedExtra, 2*b.Pulse.Peak)
	default:
		can.most = max(untestedExtra, b.Pulse.Peak)
	}
	return can
}

// result returns the agent's orders that ask for something, the leases that they need, and its pins. The first two hold until the next call.
func (g *grants) result(a *agent) (orders []plan.Order, extra []plan.Lease, pins []plan.Pin) {
	f, ok := g.focusOf[a]
	if !ok {
		return nil, nil, nil
	}
	orders, extra = g.given[:0], g.extra[:0]
	extra = append(extra, g.focuses[f].leases...)
	for _, i := range g.focuses[f].orders {
		o := &g.orders[i]
		if o.Rate = plan.Round(o.Rate); o.Rate > 0 || o.Retrace != 0 || o.Siblings > 0 {
			orders = append(orders, o.Order)
		}
		if o.leased > 0 && o.end.IsValid() {
			extra = append(extra, plan.Lease{Addr: o.end, Rate: o.leased})
		}
	}
	slices.SortStableFunc(extra, func(a, b plan.Lease) int { return a.Addr.Compare(b.Addr) })
	g.given, g.extra = orders, extra
	summed := extra[:0]
	for _, l := range extra {
		if n := len(summed); n > 0 && summed[n-1].Addr == l.Addr {
			summed, l.Rate = summed[:n-1], l.Rate+summed[n-1].Rate
		}
		summed = append(summed, plan.Lease{Addr: l.Addr, Rate: plan.Round(l.Rate)})
	}
	return orders, summed, g.focuses[f].pins
}

// Room returns the extra probes a second that a target can be given at once.
func (p *Planner) Room(target netip.Addr) float32 {
	id, ok := p.Buckets.find(target)
	if !ok {
		return math.MaxFloat32
	}
	can := p.purse(id, true)
	return min(can.most, can.room)
}
