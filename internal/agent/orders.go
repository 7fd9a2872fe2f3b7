package agent

import (
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// How long each part of a plan outlives the cluster's last answer.
const (
	focusLasts    = 10 * time.Second
	coverageLasts = time.Minute
)

// Packets a second to one address when no plan says otherwise.
const (
	unplannedHopRate    = 20
	unplannedTargetRate = 20
	aloneHopRate        = 5
	aloneTargetRate     = 2
	unplannedSilentRate = 0.5
	// A survey is one short run that a person waits for. It stays under the
	// 100 a second that routers commonly allow.
	surveyRate = 80
)

// orders is the plan in force.
type orders struct {
	assignment plan.Assignment
	coverage   plan.Coverage
	focus      plan.Focus
	// began is the agent's start, and heard is when the cluster last answered, or 0.
	began, heard clock.Time
	// freshAt is when probes were last ordered on another flow or hop.
	freshAt                         clock.Time
	covered, focused                bool
	alone                           bool
	hopRate, targetRate, silentRate float64
	// pinned gives each of the focus's pins its flow, or nil if it has none yet.
	pinned          map[evidence.Flow]*flow
	leased, granted []*graph.Host
}

// An agent waits this long for a word from the cluster, and after one, this long for a plan.
const contactPatience, planPatience = 5 * time.Second, 30 * time.Second

func (c *Core) awaitsPlan() bool {
	o := &c.orders
	waited := c.now.Sub(o.began)
	return c.cfg.AwaitPlan && o.assignment.Version == 0 && (waited < contactPatience || o.heard != 0 && waited < planPatience)
}

// Versions names the parts of the plan that the agent holds.
func (c *Core) Versions() plan.Versions {
	o := &c.orders
	return plan.Versions{Assignment: o.assignment.Version, Coverage: o.coverage.Version, Focus: o.focus.Version}
}

// Apply takes the cluster's answer to a batch. Call it for an empty update too:
// a plan that is not confirmed lapses. The core keeps the update's lists.
func (c *Core) Apply(now clock.Time, u plan.Update) {
	o := &c.orders
	o.heard = now
	if u.Assignment != nil {
		o.assignment = *u.Assignment
		c.chooseTargets()
		c.reviewLoans()
	}
	if u.Coverage != nil {
		o.coverage, o.covered = *u.Coverage, false
		c.takeNotes(o.coverage.Notes)
	}
	if u.Focus != nil {
		if u.Focus.Restate != 0 && u.Focus.Restate != o.focus.Restate && len(c.report.unstated) == 0 {
			c.restate()
		}
		o.focus, o.focused = *u.Focus, false
	}
	if u.Assignment != nil || u.Focus != nil {
		c.holdPins()
	}
	c.reviewContact()
}

// reviewContact puts each part of the plan into force, or out of it.
func (c *Core) reviewContact() {
	o := &c.orders
	silence := c.now.Sub(o.heard)
	if alone := o.heard == 0 || silence > coverageLasts; alone != o.alone {
		if o.alone, c.prober.stale = alone, true; alone {
			c.setFocus()
		}
	}
	if covered := o.coverage.Version != 0 && !o.alone; covered != o.covered {
		if o.covered = covered; covered {
			c.setLeases()
			c.setPlannedRates()
		}
		c.prober.stale = true
	}
	if focused := silence <= focusLasts; focused != o.focused {
		o.focused = focused
		c.setFocus()
	}
	o.silentRate = unplannedSilentRate
	if o.coverage.Version != 0 {
		o.silentRate = o.coverage.SilentRate
	}
	switch {
	case o.covered:
		o.hopRate, o.targetRate = o.coverage.HopRate, o.coverage.TargetRate
	case !o.alone:
		o.hopRate, o.targetRate = c.ownPart(unplannedHopRate), c.ownPart(unplannedTargetRate)
	case o.coverage.Version != 0:
		o.hopRate, o.targetRate = min(c.ownPart(aloneHopRate), o.coverage.HopRate), min(c.ownPart(aloneTargetRate), o.coverage.TargetRate)
	default:
		o.hopRate, o.targetRate = c.ownPart(aloneHopRate), c.ownPart(aloneTargetRate)
	}
}

func (c *Core) setLeases() {
	o := &c.orders
	for _, h := range o.leased {
		h.Leased, h.Eased = false, c.now
	}
	o.leased = o.leased[:0]
	for _, lease := range o.coverage.Leases {
		h := c.graph.Host(lease.Addr)
		c.setLease(h, lease.Rate)
		o.leased = append(o.leased, h)
	}
}

func (c *Core) setPlannedRates() {
	for _, f := range c.flows.list {
		f.planned = float32(c.orders.coverage.NewFlowRate)
	}
	for _, r := range c.orders.coverage.Rates {
		if f := c.flows.byRef[r.Flow]; f != nil {
			f.planned = r.Rate
		}
	}
}

func (c *Core) setFocus() {
	o := &c.orders
	for _, h := range o.granted {
		h.Extra = 0
	}
	o.granted = o.granted[:0]
	rates := map[stream]float64{}
	defer c.setStreams(rates)
	if !o.focused {
		c.setLoans(nil)
		// A repair during an outage of the cluster is dated by these.
		for _, order := range o.focus.Orders {
			if f := c.flows.byRef[order.Flow]; f != nil && c.isPinned(f) && order.TTL == 0 && !o.alone {
				rates[stream{f, 0}] += float64(order.Rate)
			}
		}
		return
	}
	c.setLoans(o.focus.Loans)
	for _, lease := range o.focus.Extra {
		h := c.graph.Host(lease.Addr)
		h.Extra += lease.Rate
		o.granted = append(o.granted, h)
	}
	for _, order := range o.focus.Orders {
		if f := c.flows.byRef[order.Flow]; f != nil {
			c.obey(f, order, rates)
		}
	}
}

func (c *Core) obey(f *flow, order plan.Order, rates map[stream]float64) {
	if order.TTL > graph.MaxTTL {
		return
	}
	f.wantedAt = c.now
	if order.Retrace != 0 && f.isNews(traceOrder{order.Retrace, order.TTL}) {
		c.orderTrace(f, order.TTL)
	}
	if f.target.role == mirrored {
		return
	}
	if order.Rate > 0 {
		rates[stream{f, order.TTL}] += float64(order.Rate)
	}
	if order.Siblings > 0 {
		c.orderSiblings(f, int(order.Siblings))
	}
}

// setStreams lets the streams that go on keep their phase. New ones send their first probe at once.
func (c *Core) setStreams(rates map[stream]float64) {
	o := &c.orders
	c.prober.focus.Revise(func(s stream) (float64, bool) {
		rate, keep := rates[s]
		delete(rates, s)
		return rate, keep && rate > 0
	})
	for _, order := range o.focus.Orders {
		if s := (stream{c.flows.byRef[order.Flow], order.TTL}); rates[s] > 0 {
			c.prober.focus.Add(s, rates[s], 0)
			delete(rates, s)
			o.freshAt = c.now
		}
	}
}

// wanted reports whether an order has lately named f.
func (c *Core) wanted(f *flow) bool { return c.now.Sub(f.wantedAt) <= focusLasts }
