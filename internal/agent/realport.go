package agent

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Port 443 bears real traffic. So a new firewall that refuses it is a fault, though it lets pings or datagrams through.

// realPortTest is the part of a challenge that asks what such a firewall does to port 443.
type realPortTest struct {
	// stopped says that it has refused the port, and beyond that a probe of it has got further, by whatever branch.
	stopped, beyond bool
	// byLastRouter says that it is run to set the last routers against each other.
	byLastRouter bool
	// rivals are fresh flows of that port. Each is asked at the trace's end and just before, and asked counts those probes.
	rivals []rival
	asked  int
}

func (j *job) hearRealPort(p *probe, r *reply) {
	test := &j.challenge.realPort
	for i := range test.rivals {
		if v := &test.rivals[i]; v.flow == p.flow {
			v.hear(j, p, r)
		}
	}
	switch {
	case !p.flow.usesMethod(listenMethod) || int(p.ttl) < j.end:
	case !r.arrived && !r.refused, r.accepted, j.isFurther(r.ttl):
		test.beyond = true
	case int(p.ttl) == j.end && distance(r.ttl) == distance(j.answerTTL()):
		test.stopped = true
	}
}

// refusedEarly reports whether j's TCP was refused short of where its target has answered. An unlisted one has, or it would have no pin.
func (j *job) refusedEarly(now clock.Time) bool {
	t := j.flow.target
	if j.flow.key.Proto != evidence.TCP || j.accepted || j.isFirst() {
		return false
	}
	// If a ping comes from further than what was vouched for, that was this firewall already.
	lookalike := j.shortened() && !j.isFurther(j.challenge.rivals[0].answerTTL)
	return t.isNearer(j.answerTTL()) || lookalike || t.unlisted || t.lostRealPort(now)
}

// lostRealPort reports whether a firewall that passes other probes has lately refused port 443.
func (id *identity) lostRealPort(now clock.Time) bool {
	return id.realPortStopped != 0 && now.Sub(id.realPortStopped) < wallLasts
}

func (j *job) realPortStopped() bool {
	return j.challenge.realPort.stopped || j.flow.usesMethod(listenMethod)
}

// realPortPassed reports whether port 443 got through the very box that answered. A portWall stands on every branch.
func (j *job) realPortPassed() bool {
	test := &j.challenge.realPort
	return j.gotThrough(j.challenge.rivals[1]) || slices.ContainsFunc(test.rivals, j.gotThrough) || test.beyond && j.twinsTell() == portWall
}

// asksRealPort reports whether j has met a new firewall, and its rival on port 443 was lost or took another branch.
func (c *Core) asksRealPort(j *job) bool {
	t := j.flow.target
	if c.surveying || !j.refusedEarly(c.now) || j.realPortStopped() || j.realPortPassed() || c.now.Sub(t.realPortStopped) < wallProofLasts {
		return false
	}
	onABranch := j.challenge.realPort.beyond && j.twinsTell() < theTarget && j.hops[j.end-1].node != nil && j.walled(c.now)
	return onABranch || j.sparesOthers(c.now)
}

// runRealPort reports whether j's test is over, if it needs one.
func (c *Core) runRealPort(j *job) bool {
	t, test := j.flow.target, &j.challenge.realPort
	if !test.byLastRouter && !c.asksRealPort(j) {
		return true
	}
	if t.twinned != nil && t.twinned != j {
		c.sleep(j, c.patience(j))
		return false
	}
	for t.twinned = j; test.asked < 2*branchCount; test.asked++ {
		if len(test.rivals) == test.asked/2 {
			test.rivals = append(test.rivals, rival{flow: c.newRival(j, listenMethod)})
		}
		if !c.askTwin(j, &twinFlow{flow: test.rivals[test.asked/2].flow, ttl: max(1, j.end-test.asked%2)}) {
			return false
		}
	}
	wait := c.patience(j) - c.now.Sub(j.challenge.sentAt)
	c.sleep(j, wait)
	return wait <= 0
}

// stopsRealTraffic reports whether the firewall that answered j, and spares other probes, refuses port 443.
func (c *Core) stopsRealTraffic(j *job) bool {
	t := j.flow.target
	switch {
	case c.surveying || !j.refusedEarly(c.now):
		return false
	case j.realPortStopped():
		t.realPortStopped = c.now
	case j.realPortPassed():
		t.realPortStopped = 0
	}
	return t.lostRealPort(c.now)
}

// mayAlwaysHaveStood reports whether j's flow never got past the firewall, while the flows that did still do.
// It has only found another branch, and says nothing of a new fault.
func (c *Core) mayAlwaysHaveStood(j *job) bool {
	const lately = 5 * time.Second
	f, t := j.flow, j.flow.target
	if c.surveying || !j.refusedEarly(c.now) || f.vouchedRTT != 0 || f.dead() || c.isPinned(f) || j.realPortPassed() {
		return false
	}
	foundOut := j.kind == retrace && distance(j.answerTTL()) <= distance(t.vouched)
	return (j.sparesOthers(c.now) || foundOut) && c.now.Sub(t.vouchedAt) < lately && c.now.Sub(t.overtakenAt) > wallLasts
}
