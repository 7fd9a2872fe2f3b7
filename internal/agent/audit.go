package agent

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Two firewalls get past a challenge: a last router whose answers come from the target's own distance, and one that
// passes for a shorter route. Neither answers a ping or a datagram as the host did. So where one may stand, those are
// asked again and again.

// standing is what an audit makes of a target's answers to TCP.
type standing uint8

const (
	believed standing = iota
	// A host that has begun to filter would send the same as the firewall, so an unsure target's answers are no results.
	unsure
	impostor
)

// So many rounds in a row must go unanswered, while TCP loses nothing.
const auditMisses = 6

// audit is about the answers that come in the name of host with replyTTL.
type audit struct {
	host     netip.Addr
	replyTTL uint8
	standing standing
	// closes says that the host has answered a datagram, and cut that its path has stopped short since it last proved itself.
	closes, cut bool
	// cutAt is the TTL at which it stopped, until a router has answered from there on.
	cutAt uint8
	// pingless says that it refuses connections, and has ignored a challenge's pings.
	pingless bool
	misses   uint8
	askedAt  clock.Time
	proxy    synProxy
}

// noteBelieved takes a challenge that found no firewall.
func (a *audit) noteBelieved(j *job) {
	if ping := &j.challenge.rivals[0]; a.host == j.flow.key.Dst || a.standing == believed {
		a.turnTo(j.flow.key.Dst)
		if a.closes && j.cutShort() {
			a.cut, a.cutAt = true, uint8(j.end)
		}
		a.pingless = a.pingless || ping.flow != nil && ping.answerTTL == 0 && !j.accepted
	}
}

func (a *audit) turnTo(host netip.Addr) {
	if a.host != host {
		*a = audit{host: host}
	}
}

// mayBeLastRouter reports whether an answer to f comes from no further than any reply of its last router.
func (f *flow) mayBeLastRouter(replyTTL uint8) bool {
	last := f.path.At(len(f.path) - 2)
	return last != nil && last.Host.Nearest != 0 && replyTTL != 0 && distance(replyTTL) <= distance(last.Host.Nearest)
}

// reviewIdentity sends t's next round, if it needs one.
func (c *Core) reviewIdentity(t *target) {
	const calmEvery, firstTries, probesPerRound = 6 * time.Second, 3, 16
	a := &t.audit
	at := slices.IndexFunc(t.flows, func(f *flow) bool {
		return f.key.Proto == evidence.TCP && (a.standing != believed && f.key.Dst == a.host || f.path.Reached() && f.usualReplyTTL != 0)
	})
	if t.role != watched || at < 0 {
		a.standing, a.misses = believed, 0
		return
	}
	f := t.flows[at]
	a.turnTo(f.key.Dst)
	switch known := t.pings || a.closes; {
	case known && c.now.Sub(a.askedAt) < probesPerRound*c.targetInterval(t, t.host):
		return // A whole fleet may be asking.
	case a.standing != believed:
	case slices.ContainsFunc(t.flows, func(g *flow) bool { return g.misses > 0 }):
		a.misses = min(a.misses, firstTries-1)
		return
	case !known && (a.misses >= firstTries || !a.pingless):
		return
	case !known:
	case !a.cut && !f.mayBeLastRouter(f.usualReplyTTL), a.misses == 0 && c.now.Sub(a.askedAt) < calmEvery:
		return
	case a.misses < auditMisses:
	case a.cut && !t.listens:
		a.standing = impostor
	default:
		a.standing = unsure
	}
	a.askedAt, a.misses = c.now, min(a.misses+1, auditMisses)
	if t.pings || a.closes || a.standing != believed {
		c.askHost(f, echoMethod)
	}
	if !t.pings || a.misses > 1 {
		c.askHost(f, datagramMethod)
	}
}

func (c *Core) askHost(like *flow, method uint8) {
	key, m := like.key, methods[method]
	key.Proto, key.DstPort, key.Size, key.Class = m.proto, max(m.port, 1), 0, 0
	key.SrcPort = FirstPort + (key.SrcPort-FirstPort+1)%portCount
	c.targets.audits.Push(&flow{key: key, target: like.target})
}

// reviewIdentities waits until the last round has left, or it would pass for unanswered.
func (c *Core) reviewIdentities() {
	if c.targets.audits.Len() == 0 {
		for _, t := range c.targets.list {
			c.reviewIdentity(t)
			c.reviewProxy(t)
		}
	}
}

// sendAudit sends one in a tick, so that they never crowd out measuring.
func (c *Core) sendAudit() {
	if q := &c.targets.audits; q.Len() > 0 && c.canSend() {
		if f := q.Pop(); !f.target.dropped && !c.launch(f, 0, auditing) {
			f.target.audit.misses = 0
		}
	}
}

func (a *audit) hear(p *probe, r *reply) {
	if ping := p.flow.key.Proto == evidence.ICMP; p.flow.key.Dst == a.host && r.arrived && (ping || r.from == a.host) {
		*a = audit{host: a.host, closes: a.closes || !ping, askedAt: a.askedAt}
	}
}

// refutes reports whether an answer is the impostor's. Another TTL may only mean another way back, so that takes a longer way out too.
func (a *audit) refutes(p *probe, r *reply) bool {
	if f := p.flow; f.key.Dst != a.host || f.key.Proto != evidence.TCP {
		return false
	}
	if !r.arrived {
		if !r.refused && p.ttl >= a.cutAt {
			a.cutAt = 0
		}
		return false
	}
	if a.standing != impostor {
		a.replyTTL = r.ttl
	}
	return a.standing == impostor && (r.ttl == a.replyTTL || a.cutAt != 0)
}

// unwatched reports whether f's results are left out. A dead flow is loss whoever answered it before, and a verdict must see that end.
func (c *Core) unwatched(f *flow) bool {
	a := &f.target.audit
	return (a.standing == unsure || a.proxy.hides(c.now)) && f.key.Dst == a.host && !f.dead() && !c.isPinned(f)
}
