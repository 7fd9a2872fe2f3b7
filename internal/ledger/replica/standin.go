package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A worker whose log makes it a voter is part of the roll call, so its log can set the floor.
// If the voters have lost that entry, none of them may lead, and so the worker stands.
//
// It cannot tell whether the entry was committed, so its own vote must not count. Raft lets only
// voters stand, so it takes a seat together with a ghost. Two more seats raise the quorum by one,
// which is its own: it still needs a majority of the voters, to be elected and to commit.

// seatGhostID never answers, like ghostID, which may be in use at the same time.
const seatGhostID = ghostID + 1

// mustStandIn reports that this node is such a worker, and that no voter's log can take the place of its own.
func (c *Core) mustStandIn() (must bool) {
	if c.members.IsVoter(c.addr) || !c.newestLogged().IsVoter(c.addr) || c.known.Version != c.members.Version {
		return false
	}
	for _, p := range c.otherVoters() {
		if !c.recent(p) || !p.hello.Last.Before(c.last) {
			return false
		}
		must = must || p.hello.Last.Before(p.hello.Floor)
	}
	return must
}

func (c *Core) takeSeat() {
	c.election.seated = true
	c.configure(pb.ConfChangeAddNode, seatGhostID)
	c.configure(pb.ConfChangeAddNode, c.id)
}

// leaveSeat goes back to c.members. The ghost leaves last, so that the quorum is never smaller.
func (c *Core) leaveSeat() {
	if !c.election.seated {
		return
	}
	c.election.seated = false
	if !c.members.IsVoter(c.addr) {
		c.configure(pb.ConfChangeAddLearnerNode, c.id)
	}
	c.configure(pb.ConfChangeRemoveNode, seatGhostID)
}
