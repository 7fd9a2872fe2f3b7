package agent

import (
	"log/slog"
	"slices"
	"time"

	"hopscope/internal/agent/branches"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

const (
	// demandShare of an agent's rate goes to a trace on demand, while there is one.
	demandShare = 0.25
	// demandTargetRate is half of what the fleet's leases leave of a destination's cap.
	demandTargetRate = 10
)

// onDemand is a trace that the cluster has asked for. It is a core of its own, so that the agent's map, flows and dice are left alone.
type onDemand struct {
	// survey is nil between traces.
	survey *Survey
	order  *uplink.Trace
	// confirmed is when an answer last bore the order.
	until, confirmed clock.Time
	// taken holds the last orders' ids, since each comes with every answer until it is done.
	taken []string
}

// take starts a trace, unless one is running or the cluster has yet to say what is forbidden. It drops one whose asker has left.
func (o *onDemand) take(order *uplink.Trace, c *Core) {
	const remembered, patience = 16, 5 * time.Second
	switch {
	case o.survey == nil, order != nil && order.ID == o.order.ID:
		o.confirmed = c.now
	case c.now.Sub(o.confirmed) > patience:
		o.survey, o.confirmed = nil, c.now
	}
	if order == nil || o.survey != nil || c.orders.assignment.Version == 0 || slices.Contains(o.taken, order.ID) {
		return
	}
	target := plan.Target{Prefix: order.Target}
	if order.Target.IsSingleIP() {
		target.Addr = order.Target.Addr()
	}
	o.survey = NewSurvey(Config{
		Name: c.cfg.Name, Addrs: c.cfg.Addrs, Source: c.cfg.Source, Clock: c.cfg.Clock, NoOptions: c.cfg.NoOptions, NoLending: true,
		Rate: max(1, c.cfg.Rate*demandShare), Incarnation: hashName(order.ID),
		Targets: []plan.Target{target}, Forbidden: slices.Concat(c.cfg.Forbidden, c.orders.assignment.Forbidden),
	}, c.now)
	o.survey.orders.hopRate, o.survey.orders.targetRate = unplannedHopRate, demandTargetRate
	o.order, o.until, o.taken = order, c.now.Add(order.Lasts), append(o.taken[max(0, len(o.taken)-remembered):], order.ID)
	slog.Info("tracing on demand", "target", order.Target)
}

// tick must come before the agent's own, whose budget pays for each packet.
func (o *onDemand) tick(now clock.Time, c *Core, send Send) {
	if o.survey == nil {
		return
	}
	o.survey.targets.forbidden = c.targets.forbidden
	o.survey.Tick(now, func(at clock.Time, packet []byte) bool {
		c.budget.Take()
		return send(at, packet)
	})
	if !o.survey.Done() && now < o.until {
		return
	}
	found := o.survey.Map()
	o.order.Report(struct {
		*branches.Map
		api.Trace
	}{found, api.Trace{Site: c.cfg.Site, Agent: c.cfg.Name, Picture: found.Picture()}})
	o.survey = nil
}
