package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// The core times elections itself. Raft's own timer is not seedable, and its
// random timeouts split votes more often than taking turns does.
const (
	timeoutTicks   = leaseTicks + 1
	turnTicks      = 4
	retryTicks     = 6
	slowDiskTicks  = 30
	handOverTicks  = 2 * leaseTicks
	maxUnfitTicks  = 10
	postponedTicks = 12
	// A leader gives up when entries wait and none commits for this long. It does so
	// rarely, since the fault may be everyone's.
	limpTicks     = 20
	limpRestTicks = 200
)

type election struct {
	wait        int // ticks until the next campaign
	lastLeader  uint64
	electedTick int  // when this node last became leader, or the voters changed
	withdrawn   bool // from the pre-vote under way
	postponed   bool
	seated      bool // see standin.go

	lagging, draining bool
	writing           int // writes that the store has not finished
	diskTicks         int // how long it has gone without finishing one
	nextHandOver      int

	// The leader has been waiting for entry awaited since awaitedTick.
	awaited     uint64
	awaitedTick int
	limpedUntil int

	// The node last had a leader at ledTick, and last saw the log move, or rest, at commitTick.
	ledTick, commitTick int
	commit              uint64
	// keptUp is set once the node has had all that a leader had, and cleared when it is sent a checkpoint.
	keptUp bool
}

// SetLagging says whether the state machine is far behind, so that another node should lead.
func (c *Core) SetLagging(lagging bool) { c.election.lagging = lagging }

// Drain makes the node hand over leadership, and avoid it from now on.
func (c *Core) Drain() {
	c.election.draining = true
	if c.isLeader() {
		c.handOver()
		c.drain()
	}
}

// Unreachable reports that messages to addr were lost. refused means that its
// machine answered, but nothing listens there.
func (c *Core) Unreachable(addr string, refused bool) {
	c.raft.ReportUnreachable(nodeID(addr))
	if refused && nodeID(addr) == c.leader {
		c.leaderGone()
	}
	c.drain()
}

// leaderGone skips the timeout. If that is a mistake, the others refuse the pre-vote.
func (c *Core) leaderGone() {
	_ = c.raft.ForgetLeader()
	c.drain()
	c.campaignSoon()
}

func (c *Core) unfit() bool { return c.whyUnfit() != "" }

// whyUnfit gives a reason for another node to lead, if there is one.
func (c *Core) whyUnfit() string {
	switch e := c.election; {
	case e.draining:
		return "this node is drained"
	case c.store.Disk().Full:
		return "the disk is full"
	case e.diskTicks > slowDiskTicks:
		return "the disk is slow"
	case e.lagging:
		return "this node is behind in applying the log"
	case c.ticks < e.limpedUntil:
		return "entries were slow to reach a majority"
	}
	return ""
}

// turn staggers the voters, starting after the last leader.
func (c *Core) turn() int {
	voters := c.members.Voters
	after := slices.IndexFunc(voters, func(addr string) bool { return nodeID(addr) == c.election.lastLeader })
	place := (slices.Index(voters, c.addr) - after - 1 + 2*len(voters)) % max(len(voters), 1)
	ticks := place*turnTicks + c.rand.IntN(2)
	if c.unfit() && len(voters) > 1 {
		ticks += maxUnfitTicks
	}
	return ticks
}

func (c *Core) campaignSoon() { c.election.wait = 1 + c.turn() }

// heard restarts the timer after a message that Raft has taken.
func (c *Core) heard(m *pb.Message) {
	e := &c.election
	switch m.GetType() {
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if m.GetFrom() == c.leader {
			e.wait = timeoutTicks + c.turn()
		}
	case pb.MsgVote:
		if c.state.Vote == m.GetFrom() && c.state.Term == m.GetTerm() {
			e.wait = timeoutTicks + c.turn()
		}
	case pb.MsgPreVote:
		// Give way to a good candidate, but only once: it may be unable to hear.
		if c.leader == 0 && !e.postponed && !c.outranks(m) {
			e.wait, e.postponed, e.withdrawn = max(e.wait, postponedTicks+c.turn()), true, true
		}
	}
}

// outranks also settles which of two that stand at once withdraws.
func (c *Core) outranks(m *pb.Message) bool {
	theirs := candidatePosition(m)
	return m.GetTerm() <= c.state.Term || theirs.Before(c.last) ||
		c.role == raft.StatePreCandidate && theirs == c.last && c.id < m.GetFrom()
}

// hearsQuorum keeps a node that cannot hear from distracting those that can.
func (c *Core) hearsQuorum() bool {
	heard := 1
	for _, p := range c.otherVoters() {
		if p.hello != nil && c.ticks-p.helloTick < timeoutTicks {
			heard++
		}
	}
	return heard >= c.known.quorum()
}

func (c *Core) tickElection() {
	e := &c.election
	if e.writing > 0 {
		e.diskTicks++
	}
	if c.watchLeader(); c.isLeader() {
		c.raft.Tick()
		c.checkQuorum()
		if c.drain(); c.isLeader() && c.unfit() {
			c.handOver()
		}
		return
	}
	if c.role == raft.StateFollower {
		c.leaveSeat()
	}
	c.raft.TickQuiesced() // It ages the lease without Raft's timer.
	if e.wait--; e.wait > 0 {
		return
	}
	e.wait = retryTicks + c.rand.IntN(turnTicks)
	if c.leader != 0 {
		c.log.Warn("the leader has gone silent", "leader", c.leaderAddr())
	}
	_ = c.raft.ForgetLeader()
	if c.mayCampaign() && c.hearsQuorum() {
		e.withdrawn = false
		if c.mustStandIn() {
			c.takeSeat()
		}
		_ = c.raft.Campaign()
	}
}

// checkQuorum steps down one lease after the last word from a majority. Raft's
// own check takes up to two.
func (c *Core) checkQuorum() {
	heard := 1
	for _, p := range c.peers {
		if c.members.IsVoter(p.addr) && c.ticks-max(p.raftTick, c.election.electedTick) <= timeoutTicks {
			heard++
		}
	}
	if heard < c.members.quorum() {
		c.log.Warn("giving up the lead, because no majority answers")
	}
	if heard < c.members.quorum() || c.limps() {
		for range 2 { // The first forgets who was active.
			_ = c.raft.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
		}
	}
}

// limps finds a leader whose links lose so many packets that little commits,
// though enough gets through to keep the followers from an election.
func (c *Core) limps() bool {
	e := &c.election
	// A slow disk of its own is a reason to hand over, not to give up.
	if c.state.Commit >= e.awaited || e.awaitedTick < e.electedTick || len(c.members.Voters) < 3 || e.diskTicks > limpTicks/2 {
		e.awaited, e.awaitedTick = min(c.state.Commit+1, c.last.Index), c.ticks
	}
	if c.ticks-e.awaitedTick < limpTicks || c.ticks < e.limpedUntil {
		return false
	}
	e.limpedUntil = c.ticks + limpRestTicks
	c.log.Warn("giving up the lead, because entries are slow to reach a majority")
	return true
}

func (c *Core) changeRole(role raft.StateType, leader uint64) {
	wasLeader, oldLeader := c.isLeader(), c.leader
	c.role, c.leader = role, leader
	if leader != 0 {
		c.election.lastLeader, c.election.postponed = leader, false
	}
	if role == raft.StateCandidate || wasLeader {
		c.election.wait = timeoutTicks + c.turn()
	}
	if wasLeader != c.isLeader() {
		c.election.electedTick = c.ticks
		c.askVoters() // Followers need not wait for a leader that has given up.
	}
	if leader != oldLeader && leader != 0 {
		c.reads.retryAt = c.ticks
		c.log.Info("new leader", "leader", c.leaderAddr(), "term", c.state.Term)
	}
}

func (c *Core) leaderAddr() string {
	if p := c.peerByID(c.leader); p != nil {
		return p.addr
	} else if c.isLeader() {
		return c.addr
	}
	return ""
}

// successor returns the fit voter with the most of the log, or nil.
func (c *Core) successor() *peer { return c.fittest(c.otherVoters()) }

func (c *Core) fittest(voters []*peer) (best *peer) {
	for _, p := range voters {
		if c.caughtUp(p.addr) && !p.hello.Unfit && (best == nil || c.match(p.id) > c.match(best.id)) {
			best = p
		}
	}
	return best
}

func (c *Core) handOver() {
	c.handOverTo(c.successor(), cmp.Or(c.whyUnfit(), "this node is losing its vote"))
}

// Yield hands the lead to one of these nodes, if any is a fit voter that has caught up.
func (c *Core) Yield(to []string, cause string) {
	if c.isLeader() {
		wanted := slices.DeleteFunc(c.otherVoters(), func(p *peer) bool { return !slices.Contains(to, p.addr) })
		c.handOverTo(c.fittest(wanted), cause)
		c.drain()
	}
}

// handOverTo leaves time between attempts, because proposals wait during each.
func (c *Core) handOverTo(p *peer, cause string) {
	if p != nil && c.ticks >= c.election.nextHandOver {
		c.election.nextHandOver = c.ticks + handOverTicks
		c.log.Info("handing over the lead", "to", p.addr, "cause", cause)
		c.raft.TransferLeader(p.id)
	}
}
