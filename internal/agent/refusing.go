package agent

import "slices"

// A host that turns its firewall on begins to answer with ICMP errors. It rations those, and the rest would pass for loss.

// flowsAfterTurning is all that such a host gets, if nothing else is answered. The traces of more would use up its ration,
// and leave no flow with enough results to show its death.
const flowsAfterTurning = 2

// refused reports whether f's target has begun to refuse its method.
func (f *flow) refused() bool {
	return f.target.refusing != 0 && methodOf(f.key) >= 0 && f.target.refusing>>methodOf(f.key)&1 != 0
}

// mayMeetLooseLimit reports whether f's host is watched by its errors in IPv6, where Linux by default gives several a second.
// In IPv4 that takes a setting, and excusing misses would change what every refusing host shows of true loss.
func (f *flow) mayMeetLooseLimit() bool {
	return f.key.Dst.Is6() && (f.target.rationed || f.refused())
}

// noteRefusal puts a method under the host's ration at its first error, and looks for one that is not rationed.
// Pinned flows go on, as a verdict rests on them, and start no search: one may have been taken over for a host that always refused.
// An error from nearer than the host is for a challenge to judge.
func (c *Core) noteRefusal(p *probe, r *reply) {
	t, method := p.flow.target, methodOf(p.flow.key)
	if t.plain = 0; p.purpose != endToEnd || p.flow.isExtra() || p.flow.rationed() || method < 0 {
		return
	}
	if t.refusing |= 1 << method; c.isPinned(p.flow) || !t.alive || int(t.method) != method || t.lastResort || t.isNearer(r.ttl) {
		return
	}
	for _, f := range slices.Backward(t.flows) {
		if f.usesMethod(t.method) && !c.isPinned(f) {
			c.retire(f)
		}
	}
	t.alive, t.length, t.rtt, t.turned = false, 0, 0, true
	t.refused |= 1 << method
	c.searchOn(t)
	c.queueTarget(t)
}

// notePlainAnswer lifts the ration once the host has stopped refusing. One answer is too few, as a rule may refuse only above some rate.
func (t *target) notePlainAnswer(f *flow) {
	const enough = 8
	if !f.refused() && (!t.rationed || !f.usesMethod(t.method)) {
		return
	}
	if t.plain++; t.plain >= enough {
		t.refusing &^= 1 << methodOf(f.key)
		t.rationed, t.plain = t.rationed && !f.usesMethod(t.method), 0
	}
}
