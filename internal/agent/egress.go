package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Each egress is one more Core, with its own map, flows, plan and part of the rate. They share only what a host will answer.
// All of a host's cores see every reply, and each knows its own by the probe's id. See journal/egresses.md.

// DefaultEgressShare is the part of an agent's rate that all its egresses have together.
const DefaultEgressShare = 0.25

// egressFlush spaces the batches of an egress that has no orders. They hold few results, and no traffic waits on them.
const egressFlush = time.Second

// Vantages divides an agent among its ways out. The first is the agent itself, and the egresses follow in order.
func (cfg Config) Vantages(egresses []string, share float64) []Config {
	all := []Config{cfg}
	if len(egresses) == 0 {
		return all
	}
	all[0].Rate = cfg.Rate * (1 - share)
	all[0].Steered, all[0].othersPart = true, share
	for _, name := range egresses {
		e := cfg
		e.Name, e.Rate, e.Incarnation = evidence.Vantage(cfg.Name, name), cfg.Rate*share/float64(len(egresses)), cfg.Incarnation^hashName(name)
		e.othersPart = 1 - share/float64(len(egresses))
		// Only one core may answer for the host's addresses, or lend them.
		e.ReflectPort, e.NoLending, e.BorrowSources = 0, true, nil
		all = append(all, e)
	}
	return all
}

// ownPart is this core's of a rate that holds for the whole agent.
func (c *Core) ownPart(rate float64) float64 { return rate * (1 - c.cfg.othersPart) }

// targetHost returns the record of an address that is probed end to end. A host rations its errors by asker, and the agent's ways out may be one asker to it.
func (c *Core) targetHost(addr netip.Addr) *graph.Host {
	h := c.graph.Host(addr)
	for _, other := range c.fellows {
		if theirs := other.graph.Known(addr); theirs != nil {
			h.Ration.Share(&theirs.Ration)
		}
	}
	return h
}

// sharedSpace is RFC 6598's, which lies behind a NAT as private space does.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// endOldTranslation resets a flow that may be dead only because a NAT still gives it the address of the provider that it has left.
// Linux takes a sequence number of 0 for any SYN that is unanswered, padded or not. See journal/bugs/move-behind-snat.md.
func (c *Core) endOldTranslation(f *flow) {
	if c.cfg.Steered && f.dead() && (f.key.Src.IsPrivate() || sharedSpace.Contains(f.key.Src)) {
		c.reset(f, 0)
	}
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
