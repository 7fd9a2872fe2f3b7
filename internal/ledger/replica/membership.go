package replica

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"hopscope/internal/ledger/store"
)

// Membership is the whole cluster, as each membership entry in the log states it.
// Version 0 is not from the log: it is the voters named on the command line.
type Membership struct {
	Cluster uint64   `json:"cluster"` // random, chosen by the first leader
	Version uint64   `json:"version"`
	Voters  []string `json:"voters"`
	Workers []string `json:"workers,omitempty"`
	// Changed is set once an operator has added or removed a node.
	Changed bool `json:"changed,omitempty"`
	// Refounded is set if empty voters founded it on an accepted loss, without hearing from the rest.
	Refounded bool `json:"refounded,omitempty"`
	// Former has the last nodes that were removed or lost their votes, with the version that did so.
	Former map[string]uint64 `json:"former,omitempty"`
}

// formerVersions bounds Former, since every hello carries it.
const formerVersions = 256

// IsVoter reports whether addr votes.
func (m Membership) IsVoter(addr string) bool { return slices.Contains(m.Voters, addr) }

// Has reports whether addr is a voter or a worker.
func (m Membership) Has(addr string) bool { return m.IsVoter(addr) || slices.Contains(m.Workers, addr) }

// Role is a node's part in the cluster.
type Role string

// The roles.
const (
	Voter   Role = "voter"
	Worker  Role = "worker"
	Outside Role = "outside"
)

// RoleOf returns the role of addr.
func (m Membership) RoleOf(addr string) Role {
	switch {
	case m.IsVoter(addr):
		return Voter
	case m.Has(addr):
		return Worker
	}
	return Outside
}

// with returns the next version, in which addr has the role.
func (m Membership) with(addr string, role Role) Membership {
	edit := func(list []string, include bool) []string {
		list = slices.DeleteFunc(slices.Clone(list), func(a string) bool { return a == addr })
		if include {
			list = append(list, addr)
			slices.Sort(list)
		}
		return list
	}
	former := map[string]uint64{}
	maps.Copy(former, m.Former)
	if role == Voter {
		delete(former, addr)
	} else if m.IsVoter(addr) || role == Outside { // A new voter is a worker at first, and may get no further.
		former[addr] = m.Version + 1
	}
	maps.DeleteFunc(former, func(_ string, version uint64) bool { return version+formerVersions < m.Version })
	return Membership{m.Cluster, m.Version + 1, edit(m.Voters, role == Voter), edit(m.Workers, role == Worker), true, m.Refounded, former}
}

// settledSince reports whether addr is a voter, or has been removed after that version.
func (m Membership) settledSince(addr string, version uint64) bool {
	return m.IsVoter(addr) || m.Former[addr] > version
}

func (m Membership) quorum() int { return len(m.Voters)/2 + 1 }

// nodeID may come round again after a removal. Raft forbids that only because
// the new node has forgotten the old one's promises, which rejoining covers.
func nodeID(addr string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(addr))
	return h.Sum64()>>2 + 1
}

// confState keeps self as a learner if it is no member, because Raft refuses
// checkpoints from before it joined otherwise.
func (m Membership) confState(self string) *pb.ConfState {
	cs := &pb.ConfState{AutoLeave: new(false)}
	for _, addr := range m.Voters {
		cs.Voters = append(cs.Voters, nodeID(addr))
	}
	for _, addr := range m.Workers {
		cs.Learners = append(cs.Learners, nodeID(addr))
	}
	if !m.Has(self) {
		cs.Learners = append(cs.Learners, nodeID(self))
	}
	return cs
}

// parseMembership reads the data of a membership entry. Nil gives version 0.
func parseMembership(data []byte) (m Membership, err error) {
	if len(data) == 0 {
		return m, nil
	}
	var cc pb.ConfChange
	if err = proto.Unmarshal(data, &cc); err == nil {
		err = json.Unmarshal(cc.GetContext(), &m)
	}
	if err != nil {
		return m, fmt.Errorf("unreadable membership entry: %w", err)
	}
	return m, nil
}

// Change asks the leader to give a node a role. Base keeps a delayed request
// from undoing a later one.
type Change struct {
	Base uint64 `json:"base"`
	Addr string `json:"addr"`
	Role Role   `json:"role"`
	// By is the id of its author's credential. The driver keeps a revoked author's from the core.
	By string `json:"by,omitempty"`
}

// Change asks for one step toward giving addr the role. Call it until Status
// shows that role: a new voter is a worker until it has caught up.
func (c *Core) Change(by, addr string, role Role) {
	change := Change{c.known.Version, addr, role, by}
	if c.isLeader() {
		c.considerChange(change)
	} else if leader := c.peerByID(c.leader); leader != nil {
		hello := c.hello()
		hello.Change = &change
		c.sendHello(leader, hello)
	}
	c.drain()
}

func (c *Core) considerChange(change Change) {
	m, role := c.members, change.Role
	if role == Voter && !m.Has(change.Addr) {
		role = Worker
	}
	next := m.with(change.Addr, role)
	switch {
	case m.Version == 0 || change.Base != m.Version || m.RoleOf(change.Addr) == role:
	case role == Voter && !c.caughtUp(change.Addr):
	case role == Outside && c.HoldsLastCopy(change.Addr): // Removals that were asked together may each have counted on the others.
	case (role == Voter || m.IsVoter(change.Addr)) && !c.wouldHaveQuorum(change, next):
	case change.Addr == c.addr:
		c.handOver() // The next leader makes the change.
	default:
		c.proposeMembership(next)
	}
}

// caughtUp reports whether a node is alive and holds what was committed a moment ago.
func (c *Core) caughtUp(addr string) bool {
	if addr == c.addr {
		return true
	}
	p := c.peerByID(nodeID(addr))
	return p != nil && c.recent(p) && !p.hello.Rejoining && c.match(p.id) >= max(c.recentCommit, 1)
}

func (c *Core) match(id uint64) (match uint64) {
	c.raft.WithProgress(func(other uint64, _ raft.ProgressType, pr tracker.Progress) {
		if other == id {
			match = pr.Match
		}
	})
	return match
}

// rollCall is an empty entry that voters show themselves alive by saving. Having
// heard from one lately is not enough: it may have died just before the request.
type rollCall struct {
	change Change
	entry  store.Position
	tick   int
}

const rollCallTicks = 40

func (c *Core) wouldHaveQuorum(change Change, m Membership) bool {
	call := &c.rollCall
	if call.entry.Term != c.state.Term || call.change.Base != change.Base || c.ticks-call.tick > rollCallTicks {
		if c.raft.Propose(nil) == nil {
			c.drain()
			*call = rollCall{change, c.last, c.ticks}
		}
		return false
	}
	alive := 0
	for _, addr := range m.Voters {
		if c.match(nodeID(addr)) >= call.entry.Index && (change.Role == Voter || c.standsIn(addr, change.Addr)) {
			alive++
		}
	}
	return call.change == change && alive >= m.quorum()
}

// proposeMembership waits for the leader's first commit, so that c.members is current.
func (c *Core) proposeMembership(m Membership) {
	if !c.leadsCommitted() {
		return
	}
	context, err := json.Marshal(m)
	if err != nil {
		panic(err) // It is a plain struct.
	}
	// Raft drops it if another is under way, and whoever wants it asks again.
	_ = c.raft.ProposeConfChange(&pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), Context: context})
}

// recordMembership logs a membership that so far comes only from the command line.
func (c *Core) recordMembership() {
	if m := c.members; m.Version == 0 {
		// A founder whose disk has no trace of the cluster would later pass for a wiped one.
		t := c.count(0)
		if t.Silent+t.Blank > 0 && !c.forced() {
			return
		}
		m.Cluster, m.Version, m.Refounded = c.rand.Uint64()|1, 1, t.Silent > 0
		c.proposeMembership(m)
	} else if m.Version > c.loggedVersion {
		c.proposeMembership(m)
	} else if c.forced() && c.known.Version > c.newestLogged().Version {
		m = c.known // It is from the history that was given up, and differs only in its workers.
		m.Version++
		c.proposeMembership(m)
	}
}

// newestLogged returns the last membership in this node's log, or the one that it is about to log.
func (c *Core) newestLogged() Membership {
	if c.latest.Version > c.members.Version {
		return c.latest
	}
	return c.members
}

// noteLogged follows entries as they are appended to the log, or replace its end.
func (c *Core) noteLogged(entries []*pb.Entry) {
	if first := entries[0].GetIndex(); first <= c.latestIndex {
		c.latest, _ = parseMembership(c.store.Membership(first - 1)) // One that is unreadable stops the node when applied.
		c.latestIndex = first - 1
	}
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChange {
			c.latest, _ = parseMembership(e.GetData())
			c.latestIndex = e.GetIndex()
		}
	}
}

// adopt makes a committed membership Raft's own.
func (c *Core) adopt(m Membership) {
	c.loggedVersion = m.Version
	if m.Version <= c.members.Version {
		return
	}
	before, after := c.members.confState(c.addr), m.confState(c.addr)
	c.members, c.election.electedTick = m, c.ticks
	for _, id := range after.Voters {
		if !slices.Contains(before.Voters, id) {
			c.configure(pb.ConfChangeAddNode, id)
		}
	}
	for _, id := range after.Learners {
		if !slices.Contains(before.Learners, id) {
			c.configure(pb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range slices.Concat(before.Voters, before.Learners) {
		if !slices.Contains(after.Voters, id) && !slices.Contains(after.Learners, id) {
			c.configure(pb.ConfChangeRemoveNode, id)
		}
	}
	c.leaveSeat()
	c.learn(m)
}

func (c *Core) configure(kind pb.ConfChangeType, id uint64) {
	c.raft.ApplyConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(id)})
}

// learn notes a membership that some node has committed, ahead of this node's log.
func (c *Core) learn(m Membership) {
	if m.Version > c.known.Version {
		c.known = m
	}
	for _, addr := range slices.Concat(m.Voters, m.Workers) {
		if addr != c.addr {
			c.peer(addr)
		}
	}
}

// commitMembership lets a node without a leader learn that a change in its log
// has committed. Otherwise it could wait for ever for the vote of a former voter
// with a longer log, who no longer stands.
func (c *Core) commitMembership(h *Hello) {
	if c.leader != 0 || !c.rejoin.admitted || c.election.writing > 0 || h.Members.Version <= c.members.Version {
		return
	}
	if term, err := c.store.Term(h.Committed.Index); err == nil && term == h.Committed.Term && h.Committed.Index > c.state.Commit {
		_ = c.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(ghostID)), Term: new(c.state.Term), Commit: &h.Committed.Index})
		_ = c.raft.ForgetLeader()
	}
}

// ghostID is a voter that never answers. No address hashes to it.
const ghostID = 1 << 63

// forgetProgress makes the leader forget how much of the log a member has.
// Raft has no call for that, so the member leaves and returns. A ghost holds a
// voter's seat meanwhile, so that the quorum is never smaller.
func (c *Core) forgetProgress(p *peer) {
	switch c.members.RoleOf(p.addr) {
	case Voter:
		c.configure(pb.ConfChangeAddNode, ghostID)
		c.configure(pb.ConfChangeRemoveNode, p.id)
		c.configure(pb.ConfChangeAddNode, p.id)
		c.configure(pb.ConfChangeRemoveNode, ghostID)
	case Worker:
		c.configure(pb.ConfChangeRemoveNode, p.id)
		c.configure(pb.ConfChangeAddLearnerNode, p.id)
	}
}
