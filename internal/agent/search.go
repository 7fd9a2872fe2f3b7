package agent

import (
	"math/bits"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// method is a way to get an answer from a host.
type method struct {
	proto evidence.Proto
	port  uint16
}

// methods are in order of preference. A reset from a closed port is hashed per
// flow, is not rate-limited and leaves no state. Many routers do not hash
// echoes, and hosts ration port unreachables.
var methods = [...]method{{evidence.TCP, 33434}, {evidence.TCP, 443}, {evidence.ICMP, 0}, {evidence.UDP, 33434}}

const (
	resetMethod uint8 = iota
	listenMethod
	echoMethod
	datagramMethod
)

// moveOnAfter is how long every flow must be dead before another address is
// sought. An outage on the way is left in view until one is found.
const moveOnAfter = time.Minute

// search is the hunt for an address and a method that get answers.
type search struct {
	method uint8
	// candidate counts the addresses tried so far, and again the likely hosts that this round has gone back to.
	candidate, again int
	// rounds counts the passes over every method that found nothing.
	rounds int
	alive  bool
	// walled has a bit for each method that a middlebox has answered, and refused for each that got an ICMP error.
	walled, refused uint8
	// filtered has one for each that has begun to be dropped, while others pass.
	filtered uint8
	// rationed says that the target answers with ICMP errors, since nothing else gets an answer.
	rationed bool
	// refusing has a bit for each method that has begun to get such errors in place of its answers.
	refusing uint8
	// turned says that such errors have ended its flows.
	turned bool
	// plain counts its own answers since its last such error.
	plain uint8
	// listens says that it has answered from an open port.
	listens bool
	// unsendable says that the host refused to send its last probe.
	unsendable bool
	// scattered has a bit for each method that is answered, but whose flows do not keep to one path.
	// lastResort says that one of those is used all the same.
	scattered  uint8
	lastResort bool
	overlap    overlap
	backlog    backlog
	lasting
	blind blindness
}

// lasting is what a new search for the same target keeps.
type lasting struct {
	identity
	// relabels says that it gives each TCP reply another IPv6 flow label.
	relabels bool
}

// nextAddress aims t at its next candidate, and reports whether there is one.
func (c *Core) nextAddress(t *target) bool {
	if !t.key.prefix.IsValid() {
		return c.aim(t, t.key.addr.Addr())
	}
	const attempts = 512
	for range attempts {
		if addr := plan.Candidate(t.key.prefix, t.nextCandidate()); c.mayProbe(addr) {
			return c.aim(t, addr)
		}
	}
	return false
}

// nextCandidate starts each later round with the likely hosts, since one of those may only have been down.
func (t *target) nextCandidate() int {
	if each := plan.HostsPerRound(t.key.prefix); t.candidate > 0 && t.candidate%each == 0 && t.again < each {
		t.again++
		return t.again - 1
	}
	t.candidate, t.again = t.candidate+1, 0
	return t.candidate - 1
}

// round numbers the round that t's present address is tried in.
func (t *target) round() int {
	return (t.candidate - 1 + min(t.again, 1)) / plan.HostsPerRound(t.key.prefix)
}

// searchOn moves to the next method or address, after one got no answer.
func (c *Core) searchOn(t *target) {
	if t.role == watched {
		if t.method++; int(t.method) < len(methods) && !t.rationed && !t.lastResort {
			return
		}
		if usable := t.refused &^ t.walled; usable != 0 {
			t.method, t.rationed = uint8(bits.TrailingZeros8(usable)), true
			t.refused &^= 1 << t.method
			return
		}
		if usable := t.scattered &^ t.walled; usable != 0 {
			t.method, t.rationed, t.lastResort = uint8(bits.TrailingZeros8(usable)), false, true
			t.scattered &^= 1 << t.method
			return
		}
		t.method, t.rationed, t.lastResort = resetMethod, false, false
		if c.surveying {
			// It traces a silent target as far as any method goes.
			t.method = uint8(min(bits.TrailingZeros8(^t.walled), int(echoMethod)))
		}
	}
	// Aiming again at a fixed address picks up a change of this host's own.
	round := t.round()
	aimed := c.nextAddress(t)
	if aimed && t.key.prefix.IsValid() && !t.key.prefix.IsSingleIP() && t.round() == round {
		return
	}
	rest := 15 * time.Second << min(t.rounds, 6)
	if t.role == peer {
		// It may only be waiting for its own plan.
		rest = time.Second << min(t.rounds, 6)
	}
	t.rounds++
	if !c.surveying {
		t.retryAt = c.now.Add(rest/2 + time.Duration(c.rng.Int64N(int64(rest))))
	}
}

// settlesFor takes the answer to j's first probe, and reports whether its method is the one to use.
func (c *Core) settlesFor(j *job) bool {
	t, h := j.flow.target, &j.hops[0]
	switch {
	case h.state != measured:
		return false
	case c.knownWall(t, h.replyTTL):
		t.walled |= 1 << t.method
		return false
	}
	t.walled &^= 1 << t.method
	if !j.byError && !t.lastResort && j.flow.key.Proto == evidence.TCP && c.scattersTCP(t) {
		t.scattered |= 1 << t.method
		return false
	}
	if j.byError && t.role == watched && !t.rationed {
		if t.refused == 0 && t.method == datagramMethod {
			t.rationed = true
			return true
		}
		t.refused |= 1 << t.method // a later method may get an answer that is not rationed
		return false
	}
	return true
}

// found settles on the address and method that have just answered.
func (c *Core) found(t *target, rtt time.Duration) {
	t.alive, t.failures, t.rtt, t.filterTest.at = true, 0, rtt, 0
	t.refusing &^= 1 << t.method
	for i := len(t.flows) - 1; i >= 0; i-- {
		if f := t.flows[i]; f.key.Dst != t.host.Addr || f.key.Src != t.src {
			c.retire(f)
		}
	}
	if len(t.flows) == 0 {
		t.vouched, t.pings, t.probation = 0, false, probation{} // it may be another host
	}
}

// reviewSilence starts the search again for a target that has stopped answering.
// Behind a firewall that has begun to refuse TCP, it would settle on pings, which show nothing of that.
func (c *Core) reviewSilence(t *target) {
	if !t.alive || len(t.flows) == 0 && t.failures < 3 || t.lostRealPort(c.now) {
		return
	}
	for _, f := range t.flows {
		if !f.dead() || c.now.Sub(f.diedAt) < moveOnAfter {
			return
		}
	}
	t.searchAgain()
}

func (t *target) searchAgain() {
	closed := t.walled & (1 << resetMethod) // The search may take that firewall's answers for silence.
	t.search, t.length, t.retryAt = search{candidate: t.candidate, again: t.again, walled: closed, lasting: t.lasting}, 0, 0
}
