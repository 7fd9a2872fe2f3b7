package replica

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// An operator may accept a loss, so that a majority resumes without a Whole roll call. That holds for one outage:
//
//   - The order names the runs of the voters that were up when it was given, and binds no other.
//   - It lapses soon after its command ends, and once the node serves. Only the node that took it passes it on.
//   - Every voter that answers must agree, each by what its own disk knows of the author.
//   - Empty voters do not go on without one that had a log and was up when it was given.
//   - A node that it admitted goes back to the roll call if it lapses before there is a leader.

// OrderLease is how long an order outlives its last renewal.
const OrderLease = 1500 * time.Millisecond

// Order is an operator's acceptance of a loss.
type Order struct {
	By   string   `json:"by"` // the id of a credential
	Runs []uint64 `json:"runs"`
}

// heldOrder is an order at one node.
type heldOrder struct {
	Order
	until   clock.Time
	trusted bool
}

type recovery struct {
	own heldOrder
	// namingUntil is the tick until which the order takes in the voters that are heard.
	namingUntil int
	// named has the voters that an order in force was meant for, though they may have restarted since.
	named []*peer
	// alone is set from a start with ForceAlone until the node serves.
	alone bool
}

// AcceptLoss gives an order, unless the node serves. RenewOrder keeps it in force.
func (c *Core) AcceptLoss(now clock.Time, by string) {
	c.recovery.own = heldOrder{Order: Order{By: by, Runs: []uint64{c.boot}}, until: now.Add(OrderLease)}
	c.recovery.namingUntil = c.ticks + listenTicks
}

// RenewOrder extends an order that has not lapsed.
func (c *Core) RenewOrder(now clock.Time) {
	if own := &c.recovery.own; now < own.until {
		own.until = now.Add(OrderLease)
	}
}

// WithdrawOrder ends this node's order. The others may act on it for another OrderLease.
func (c *Core) WithdrawOrder() { c.recovery.own = heldOrder{} }

// Authors lists who gave the orders that bind this node. It obeys none until Trust has cleared its author.
func (c *Core) Authors() (authors []string) {
	for _, o := range c.orders() {
		authors = append(authors, o.By)
	}
	return authors
}

// Trust says whether an author may give orders, by all that this node's disk holds.
func (c *Core) Trust(by string, trusted bool) {
	for _, o := range c.orders() {
		if o.By == by {
			if trusted && !c.forced() && c.Seceded() == nil {
				c.log.Warn("forced to recover, at the risk of losing acknowledged entries", "by", by)
			}
			o.trusted = trusted
		}
	}
}

// Serving reports that the cluster has committed an entry under its present leader.
func (c *Core) Serving() bool {
	return c.leader != 0 && c.loggedVersion >= max(c.known.Version, 1) && c.committed().Term == c.state.Term && len(c.rivals()) == 0
}

func (c *Core) orders() (live []*heldOrder) {
	if c.now < c.recovery.own.until {
		live = append(live, &c.recovery.own)
	}
	for _, p := range c.peers {
		if c.now < p.order.until {
			live = append(live, &p.order)
		}
	}
	return live
}

// forced reports that this node agrees to a loss at present.
func (c *Core) forced() bool {
	return c.recovery.alone || slices.ContainsFunc(c.orders(), func(o *heldOrder) bool { return o.trusted }) && c.Seceded() == nil
}

// givesUpEveryLog reports that only empty voters have answered, though the order was also meant for one with a log.
func (c *Core) givesUpEveryLog(t tally) bool {
	return t.last.Index == 0 && slices.ContainsFunc(c.otherVoters(), func(p *peer) bool {
		return c.isNamed(p) && p.hello != nil && p.hello.Last.Index > 0
	})
}

func (c *Core) isNamed(p *peer) bool {
	return slices.Contains(c.recovery.named, p) || slices.ContainsFunc(c.orders(), func(o *heldOrder) bool { return slices.Contains(o.Runs, p.boot) })
}

// ownOrder is what this node's hellos carry.
func (c *Core) ownOrder() *Order {
	if own := c.recovery.own; c.now < own.until && own.trusted {
		return &Order{own.By, slices.Clone(own.Runs)}
	}
	return nil
}

// hearOrder dates an order by the question that it answers, so one that was held up has lapsed.
func (c *Core) hearOrder(p *peer, h *Hello) {
	if o := h.Order; o != nil && h.Echo != 0 && slices.Contains(o.Runs, c.boot) {
		p.order = heldOrder{*o, max(p.order.until, h.Echo.Add(OrderLease)), p.order.trusted && p.order.By == o.By && c.now < p.order.until}
	}
}

func (c *Core) tickRecovery() {
	var named []*peer
	if c.orders() != nil {
		named = slices.DeleteFunc(slices.Clone(c.otherVoters()), func(p *peer) bool { return !c.isNamed(p) })
	}
	c.recovery.named = named
	// A leader has logged an entry of the new era, which cannot be taken back.
	c.rejoin.onOrder = c.rejoin.onOrder && (c.leader == 0 || !c.rejoin.admitted)
	switch r := &c.recovery; {
	case c.rejoin.admitted && c.Serving():
		*r = recovery{}
		for _, p := range c.peers {
			p.order = heldOrder{}
		}
	case c.rejoin.onOrder && !c.forced():
		c.log.Warn("the order to recover ended before there was a leader, so this node waits for every voter again")
		c.rejoin = rejoin{}
		c.raiseTerm(c.state.Term + 1) // It may be standing.
	case c.rejoin.admitted && !c.rejoin.onOrder && c.leader == 0 && c.forced() && !c.outranked() && c.count(0).Short:
		c.rejoin = rejoin{} // Only a roll call starts the era that overrules them.
	case c.ticks < r.namingUntil:
		for _, p := range c.peers {
			if c.recent(p) && !slices.Contains(r.own.Runs, p.boot) {
				r.own.Runs = append(r.own.Runs, p.boot)
			}
		}
	}
}
