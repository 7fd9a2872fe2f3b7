package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A voter on lossy links can win or keep the lead, and commit nothing. TCP hides
// the loss but not the wait for each resend, so hellos that come late show it.
// Voters that are a majority without it then ignore it for a while. To Raft that
// is only more loss, so a wrong guess costs time and nothing else.
const (
	// lateTrip is the excess over a link's usual round trip that counts as late. TCP waits 200 ms or more.
	lateTrip = 150 * time.Millisecond
	// steadyTicks is how long a link must go without a late hello.
	steadyTicks = 40
	// A shaky candidate is ignored until there has been no leader for passOverTicks.
	passOverTicks = 40
	// A deserted leader is ignored for desertTicks, which is enough for every voter's turn.
	desertTicks = 24
	// After stalledTicks without a commit, hellos go often enough to judge the links before an election.
	stalledTicks = 5
)

// link is what a node knows of the quality of its connection to a peer.
type link struct {
	usualTrip   time.Duration
	shakyBefore int // tick
	// What it sends as leader of desertedTerm is ignored until desertedUntil.
	desertedTerm  uint64
	desertedUntil int
}

func (c *Core) noteTrip(p *peer, trip time.Duration) {
	// It falls at once and rises slowly, so that it follows a longer route but not a resend.
	if p.usualTrip += (trip - p.usualTrip) / 64; !p.hasOffset || trip < p.usualTrip {
		p.usualTrip = trip
	}
	if trip > p.usualTrip+lateTrip {
		p.shakyBefore = c.ticks + steadyTicks
	}
}

func (c *Core) soundLink(p *peer) bool {
	return p.hello != nil && c.ticks >= p.shakyBefore && c.ticks-p.helloTick <= helloTicks+2
}

// steadyWith reports whether the node has sound links to a majority, among the peers that count.
func (c *Core) steadyWith(counts func(*peer) bool) bool {
	sound := 1
	for _, p := range c.otherVoters() {
		if c.soundLink(p) && !p.hello.Rejoining && counts(p) {
			sound++
		}
	}
	return sound >= c.known.quorum()
}

func anyPeer(*peer) bool { return true }

// betterWithout reports that a peer is on bad links, and that a majority on good ones is at hand.
// A voter whose disk is full can save neither a vote nor an entry, so it is no part of one.
func (c *Core) betterWithout(p *peer) bool {
	if p == nil || !c.known.IsVoter(c.addr) || c.store.Disk().Full || c.soundLink(p) && !p.hello.Shaky {
		return false
	}
	return c.steadyWith(func(other *peer) bool { return other != p && other.hello.Refusing != NoSpace })
}

// stalled reports that commits have just stopped.
func (c *Core) stalled() bool {
	still := c.ticks - c.election.commitTick
	return still > stalledTicks && still < stalledTicks+2*steadyTicks
}

// watchLeader deserts a leader that is heard now and then, but gets nothing committed.
func (c *Core) watchLeader() {
	e, leader := &c.election, c.peerByID(c.leader)
	waiting := c.last.Index > c.state.Commit || leader != nil && leader.hello != nil && leader.hello.Last.Index > c.state.Commit
	// A node that is catching up fills its own link. To desert then would only waste all that is on the way.
	if leader != nil && leader.hello != nil && !e.keptUp {
		e.keptUp = c.last.Index >= leader.hello.Last.Index
		waiting = waiting && leader.hello.Committed.Index <= c.last.Index
	}
	if c.state.Commit > e.commit || !waiting && (c.isLeader() || leader != nil && c.soundLink(leader)) {
		e.commit, e.commitTick = c.state.Commit, c.ticks
	}
	if c.leader != 0 {
		e.ledTick = c.ticks
	}
	if waiting && c.ticks-e.commitTick >= limpTicks && c.betterWithout(leader) && c.ticks >= leader.desertedUntil+desertTicks {
		c.log.Warn("looking for another leader, because the link to this one is bad", "leader", leader.addr)
		c.desert(leader)
	}
}

// desert also drops the leader's messages that are still on their way, as each would start another timeout.
func (c *Core) desert(leader *peer) {
	leader.desertedTerm, leader.desertedUntil = c.state.Term, c.ticks+desertTicks
	c.leaderGone()
}

// followDeserter lets voters leave a bad leader together. One by one, each would
// be refused by the rest, and might return to it before they left too.
func (c *Core) followDeserter(m *pb.Message) {
	candidate, leader := c.peerByID(m.GetFrom()), c.peerByID(c.leader)
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > c.state.Term && candidate != nil && candidate != leader &&
		c.soundLink(candidate) && !candidate.hello.Shaky && c.betterWithout(leader) {
		c.log.Warn("looking for another leader, as another voter does, because the link to this one is bad", "leader", leader.addr)
		c.desert(leader)
	}
}

// hasResigned reports that the peer can never lead in a term again: it holds an entry of that term, and does not lead.
func (p *peer) hasResigned(term uint64) bool {
	return p.hello != nil && p.hello.Leader != p.id && p.hello.Last.Term >= term
}

func (c *Core) ignores(m *pb.Message) bool {
	p := c.peerByID(m.GetFrom())
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		return p != nil && (m.GetTerm() == p.desertedTerm && c.ticks < p.desertedUntil || p.hasResigned(m.GetTerm()))
	case pb.MsgPreVote:
		return c.ticks-c.election.ledTick < passOverTicks && c.betterWithout(p)
	}
	return false
}
