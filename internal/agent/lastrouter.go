package agent

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
)

// No router lies past the last, so twins that part there look the same for a firewall and for a shorter way back.
// But ways back are dealt without regard to the way out, while a firewall answers the flows that come to it.

// partsAtLastRouter reports whether only some flows are reset, from as near as their last router has ever been.
func (j *job) partsAtLastRouter(now clock.Time) bool {
	t, last, ttl := j.flow.target, j.hops[j.end-1].node, j.answerTTL()
	return j.refusedEarly(now) && t.isNearer(ttl) && !t.isWall(now, ttl) &&
		last != nil && j.fromLastRouter() && distance(ttl) <= distance(last.Host.Nearest) &&
		j.twinsPart() && !j.rivalWentOn() && j.twinsTell() == untold && !j.wayOutChanged(now)
}

// wayOutChanged reports whether the routes to j's target have lately changed, which explains a new way back.
func (j *job) wayOutChanged(now clock.Time) bool {
	return j.shortened() || slices.ContainsFunc(j.flow.target.flows, func(f *flow) bool { return now.Sub(f.movedAt) < wallProofLasts })
}

// overtaken reports whether a flow that had undoubted answers has lately had a nearer one.
func (id *identity) overtaken(now clock.Time) bool { return now.Sub(id.overtakenAt) < wallProofLasts }

// asksLastRouters reports whether it is worth finding out which last router each of many flows meets.
func (j *job) asksLastRouters(now clock.Time) bool {
	return j.partsAtLastRouter(now) && j.flow.target.overtaken(now) && !slices.ContainsFunc(j.flow.target.flows, func(f *flow) bool {
		return f.path.At(j.end-1) == j.hops[j.end-1].node && f.heard > j.started && f.undoubted
	})
}

// lastRouterResets reports whether the last router that a flow of port 443 meets decides if it is reset as j was.
func (j *job) lastRouterResets() bool {
	// Two ways back fit that by chance under 1 time in 60,000.
	const leastFlows, leastEach = 16, 2
	test := &j.challenge.realPort
	resets := map[netip.Addr]bool{}
	var stopped, passed int
	for _, v := range test.rivals {
		if !test.byLastRouter || !v.before.IsValid() || v.answerTTL == 0 {
			continue
		}
		reset := !v.accepted && !j.isFurther(v.answerTTL)
		if did, met := resets[v.before]; met && did != reset {
			return false
		}
		if resets[v.before] = reset; reset {
			stopped++
		} else {
			passed++
		}
	}
	return stopped+passed >= leastFlows && min(stopped, passed) >= leastEach && resets[j.hops[j.end-1].node.Host.Addr]
}

// probation follows answers that were believed only because other flows got further. That proof ends when none does.
// It is only for hosts that answer pings, since nothing else would then speak for a shorter way back.
type probation struct {
	// before is what was vouched for until then, or 0.
	before uint8
	// run counts the nearer answers in a row, from one on a flow that used to get further. At limit they are challenged again.
	run, limit uint8
}

// vouchForAnswer believes j's answer, on probation if it may be the last router's.
func (j *job) vouchForAnswer(now clock.Time) {
	const longRun = 48
	id := &j.flow.target.identity
	before, inDoubt := id.vouched, j.partsAtLastRouter(now)
	if id.vouch(j.answerTTL(), j.challenge.rivals[0].echoed); !inDoubt || !id.pings {
		return
	}
	// A new flow may meet a new firewall first, and then the challenge has yet to see a flow change.
	if id.probation = (probation{before: before, limit: 1}); id.overtaken(now) {
		id.probation.limit = longRun
	}
}

// reviewProbation takes the answer to one of f's TCP probes.
func (id *identity) reviewProbation(f *flow, replyTTL uint8) {
	switch p, near := &id.probation, distance(id.vouched); {
	case p.before == 0 || id.vouched == 0:
	case distance(replyTTL) != near:
		p.run = 0
	case p.run > 0 || distance(f.usualReplyTTL) > near && f.mayBeLastRouter(replyTTL):
		if p.run++; p.run == p.limit {
			id.vouched, *p = p.before, probation{}
		}
	}
}
