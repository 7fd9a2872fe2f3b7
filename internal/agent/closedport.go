package agent

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// A firewall that resets the probe port alone is a filter too. A challenge finds it before one target,
// but takes too long for all: meanwhile its resets would pass for answers, and hide a fault beyond it.

// closedPort is the reply TTL of such a firewall that has lately been found.
type closedPort struct {
	ttl   uint8
	until clock.Time
}

// vetClosedPort leaves out an answer that looks like that firewall's. A dead flow's may be those of one that is yet to be found.
func (c *Core) vetClosedPort(p *probe, r *reply) {
	const challengeTakes = 15 * time.Second
	t := p.flow.target
	if r.ttl == t.vouched || !t.isNearer(r.ttl) || t.role != watched || !p.flow.usesMethod(resetMethod) {
		return
	}
	if t.nearerTTL != r.ttl {
		t.nearerTTL, t.nearerSince = r.ttl, c.now
	}
	if p.purpose == endToEnd && (c.closedPortBefore(t) != 0 || p.flow.dead() && c.now.Sub(t.nearerSince) < challengeTakes) {
		p.disregard()
	}
}

// closedPortBefore returns the firewall's reply TTL if t seems to be behind it, and otherwise 0.
func (c *Core) closedPortBefore(t *target) uint8 {
	if known := &c.targets.closedPort; c.now < known.until && t.nearerTTL == known.ttl && t.isNearer(known.ttl) && t.method == resetMethod {
		return known.ttl
	}
	return 0
}

// reviewClosedPort takes the probe port for filtered once a firewall answers it and another method works.
// One that answers port 443 too stops real traffic, so the flows that it has killed stay.
func (c *Core) reviewClosedPort(t *target) {
	const probePort, realPort = 1 << resetMethod, 1 << listenMethod
	if c.surveying || t.walled&probePort == 0 {
		return
	}
	if t.nearerTTL != 0 {
		c.targets.closedPort, t.nearerTTL = closedPort{t.nearerTTL, c.now.Add(filterRest)}, 0
	}
	works := slices.IndexFunc(t.flows, func(f *flow) bool { return !f.usesMethod(resetMethod) && f.heard != 0 && !f.dead() })
	if works < 0 || t.walled&realPort != 0 {
		return
	}
	if t.filtered |= probePort; t.alive && t.method == resetMethod {
		t.method = uint8(methodOf(t.flows[works].key)) // Traces that a fault has stopped have taken the search round to its start.
	}
}
