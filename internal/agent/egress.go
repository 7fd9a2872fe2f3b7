package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Each egress is one more Core, which knows nothing of the others: it has its own map, flows, plan and part of the rate.
// All of a host's cores see every reply, and each knows its own by the probe's id. See journal/egresses.md.

// DefaultEgressShare is the part of an agent's rate that all its egresses have together.
const DefaultEgressShare = 0.25

// egressFlush spaces the batches of an egress that has no orders. They hold few results, and no traffic waits on them.
const egressFlush = time.Second

// Steady probes come last, and an incident's orders and traces can take all of an egress's small rate. That is just when traffic
// is moved to it. So each of its targets gets a probe every watchEvery, or as often as watchShare of the rate allows.
const (
	watchEvery = time.Second
	watchShare = 0.25
)

// keepWatch sends nothing while the steady probes flow.
func (c *Core) keepWatch() {
	p := &c.prober
	if c.now < p.watchAt {
		return
	}
	if !evidence.IsEgress(c.cfg.Name) {
		p.watchAt = c.now.Add(time.Hour)
		return
	}
	gap := max(watchEvery, time.Duration(float64(len(c.targets.list))/(watchShare*c.cfg.Rate)*float64(time.Second)))
	for _, t := range c.targets.list {
		if t.role != watched || len(t.flows) == 0 || c.now.Sub(t.probedAt) < gap {
			continue
		}
		if !c.canSend() {
			return
		}
		p.watchTurn++
		c.watch(t, p.watchTurn)
	}
	p.watchAt = c.now.Add(watchEvery / 10)
}

// watch probes one of a target's flows. If every path is in doubt it has one traced, since routine repairs wait behind orders too.
func (c *Core) watch(t *target, turn int) {
	for i := range t.flows {
		if f := t.flows[(turn+i)%len(t.flows)]; !f.doubted && f.suspects == 0 {
			c.probeEnds([]*flow{f}, focusPriority)
			return
		}
	}
	if f := t.flows[0]; f.ordered == 0 && (f.job == nil || !f.job.urgent) {
		c.orderTrace(f, 0)
	}
}

// Vantages divides an agent among its ways out. The first is the agent itself, and the egresses follow in order.
func (cfg Config) Vantages(egresses []string, share float64) []Config {
	all := []Config{cfg}
	if len(egresses) == 0 {
		return all
	}
	all[0].Rate = cfg.Rate * (1 - share)
	for _, name := range egresses {
		e := cfg
		e.Name, e.Rate, e.Incarnation = evidence.Vantage(cfg.Name, name), cfg.Rate*share/float64(len(egresses)), cfg.Incarnation^hashName(name)
		// Only one core may answer for the host's addresses, or lend them.
		e.ReflectPort, e.NoLending, e.BorrowSources = 0, true, nil
		all = append(all, e)
	}
	return all
}

// withoutSharedPeers drops the peers that an egress would probe from the address that the agent itself does.
// There are few ports for that, and a reflector would count two cores' probes of one five-tuple together.
func (c *Core) withoutSharedPeers(u plan.Update, others []*vantage) plan.Update {
	if u.Assignment == nil || len(others) == 0 {
		return u
	}
	a := *u.Assignment
	a.Peers = slices.DeleteFunc(slices.Clone(a.Peers), func(peer netip.AddrPort) bool {
		return slices.ContainsFunc(others, func(v *vantage) bool { return v.core.source(peer.Addr()) == c.source(peer.Addr()) })
	})
	u.Assignment = &a
	return u
}
