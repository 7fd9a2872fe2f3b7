// Package replica is one node of the replicated log, without goroutines,
// sockets or clocks. Ticks, messages and finished writes go in; an Output of
// messages and writes comes out. The same inputs give the same outputs.
//
// It wraps etcd's RawNode and adds what that lacks: a safe return for a node
// whose disk may have forgotten things (see rejoin.go).
package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/store"
	"hopscope/internal/model/clock"
)

// TickEvery is how often Tick must be called. Timeouts count ticks, so that a
// process that was stalled does not blame its peers.
const TickEvery = 50 * time.Millisecond

const (
	heartbeatTicks = 2
	leaseTicks     = 16
	helloTicks     = 10
	maxMessage     = 1 << 20
	maxInflight    = 32 << 20
	maxUncommitted = 128 << 20
)

// Config describes a node at start-up.
type Config struct {
	Addr string
	// Peers are the voters, sorted. They matter only until the log says otherwise.
	Peers []string
	// Worker makes the node ask to join as a worker if it is no member.
	Worker bool
	// ForceAlone makes the node a new cluster of one with whatever its disk holds.
	ForceAlone bool
	// Reopened means that the process has run the node before, so that ForceAlone is spent.
	Reopened bool
	Store    *store.Store
	Rand     *rand.Rand
	Logger   *slog.Logger
}

// Write is an update for the store. Pass it to Written once it is durable.
type Write struct {
	store.Update
	local  []*pb.Message
	remote []Envelope
}

// Updates returns what the store must do for writes.
func Updates(writes []Write) []store.Update {
	updates := make([]store.Update, len(writes))
	for i, w := range writes {
		updates[i] = w.Update
	}
	return updates
}

// Output is what the driver must do next.
type Output struct {
	// Send may lose, delay and reorder messages. One of type MsgSnap needs its
	// checkpoint stored on the other node first, and a call of CheckpointSent after.
	Send []Envelope
	// Writes go to the store in order.
	Writes []Write
	Reads  []Read
}

// Core is one node. It is not safe for concurrent use.
type Core struct {
	addr   string
	id     uint64
	boot   uint64 // random for each start
	worker bool
	owner  store.Owner
	store  *store.Store
	raft   *raft.RawNode
	rand   *rand.Rand
	log    *slog.Logger
	out    Output

	now   clock.Time
	skew  time.Duration // this machine's wall clock minus now
	ticks int
	peers []*peer

	members       Membership // as of this node's applied log
	known         Membership // the newest that any node has reported
	loggedVersion uint64
	latest        Membership // the last in this node's log, committed or not
	latestIndex   uint64     // its index is no higher than this

	// A mirror of Raft's state, as of the last drain.
	state        store.State
	role         raft.StateType
	leader       uint64
	last         store.Position
	applied      uint64
	recentCommit uint64 // the commit index at most a second ago

	leaving    int
	salvaging  bool
	unsalvaged string

	rejoin    rejoin
	recovery  recovery
	election  election
	rollCall  rollCall
	proposals proposals
	reads     reads
}

// New starts the store and returns a node that has yet to rejoin its cluster.
func New(now clock.Time, cfg Config) (*Core, error) {
	state, last := cfg.Store.Durable()
	logged, err := parseMembership(cfg.Store.Membership(state.Commit))
	if err != nil {
		return nil, err
	}
	latest, err := parseMembership(cfg.Store.Membership(last.Index))
	if err != nil {
		return nil, err
	}
	members, err := startingMembership(cfg, logged, latest)
	if err != nil {
		return nil, err
	}
	owner := nextOwner(cfg, members, latest)
	if err := cfg.Store.Start(now, owner); err != nil {
		return nil, err
	}
	c := &Core{
		addr: cfg.Addr, id: nodeID(cfg.Addr), boot: cfg.Rand.Uint64() | 1, worker: cfg.Worker, owner: owner,
		store: cfg.Store, rand: cfg.Rand, log: cfg.Logger, now: now,
		members: members, known: members, loggedVersion: logged.Version, latest: latest, latestIndex: last.Index,
		state: state, last: last, applied: state.Commit,
	}
	c.recovery.alone = cfg.ForceAlone && members.Version > 0 && members.Cluster != latest.Cluster
	c.learn(Membership{Voters: cfg.Peers})
	c.learn(members)
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID: c.id, Storage: raftStorage{cfg.Store, c}, Applied: state.Commit, AsyncStorageWrites: true,
		ElectionTick: leaseTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessage, MaxInflightMsgs: 1024, MaxInflightBytes: maxInflight,
		MaxCommittedSizePerReady: maxInflight, MaxUncommittedEntriesSize: maxUncommitted,
		Logger: quietRaft,
	})
	if err != nil {
		return nil, fmt.Errorf("starting raft: %w", err)
	}
	return c, nil
}

// Output returns what has to be done, and forgets it.
func (c *Core) Output() Output {
	out := c.out
	c.out = Output{}
	return out
}

// Committed returns the index up to which the store holds committed entries.
func (c *Core) Committed() uint64 { return c.applied }

// Tick advances the timers. wall is the machine's clock, which may step.
func (c *Core) Tick(now, wall clock.Time) {
	c.now, c.skew = now, wall.Sub(now)
	if c.ticks%helloTicks == 0 {
		c.recentCommit = c.applied
	}
	c.tickRecovery()
	c.tickRejoin()
	c.survey()
	c.markCaughtUp()
	if c.ticks%helloTicks == 0 || (!c.rejoin.admitted || c.known.Version == 0 || c.stalled()) && c.ticks%2 == 0 {
		c.askVoters()
	}
	c.ticks++
	if c.rejoin.admitted {
		c.tickElection()
		c.tickReads()
	}
	if c.isLeader() {
		c.recordMembership()
	}
	c.drain()
}

// Step takes a message from another node.
func (c *Core) Step(now clock.Time, env Envelope) {
	c.now = now
	p := c.meet(env)
	switch {
	case p == nil:
	case env.Hello != nil:
		c.stepHello(p, env)
	case env.ToBoot == c.boot && c.rejoin.admitted:
		p.raftTick = c.ticks
		c.stepRaft(env.Raft)
	}
	if c.isLeader() && c.outdated() {
		c.raiseTerm(c.state.Term + 1)
	}
	c.drain()
}

// accepts holds Raft's messages to the rules that this package adds.
func (c *Core) accepts(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return c.mayAnswerVote(m)
	case pb.MsgPreVoteResp:
		return m.GetReject() || !c.election.withdrawn
	case pb.MsgTimeoutNow:
		return c.mayCampaign()
	case pb.MsgApp:
		return !c.store.Disk().Exhausted || entryBytes(m.GetEntries()) == 0
	case pb.MsgReadIndex:
		return c.leadsCommitted()
	}
	return true
}

func (c *Core) stepRaft(m *pb.Message) {
	switch c.followDeserter(m); {
	case c.ignores(m) || !c.accepts(m):
		return
	case m.GetType() == pb.MsgProp:
		c.enqueue(m.GetEntries())
		return
	case m.GetType() == pb.MsgSnap:
		m.Snapshot.Metadata.ConfState = c.membersIn(m.GetSnapshot()).confState(c.addr)
	}
	commit, sent := c.state.Commit, len(c.out.Send)
	// Raft's only complaint is about a stray reply, which is harmless.
	_ = c.raft.Step(m)
	c.drain()
	// News of a commit needs no reply. If the leader lacks one, it asks again.
	if m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 && c.state.Commit > commit {
		c.out.Send = c.out.Send[:sent]
	}
	c.heard(m)
}

// Written reports that writes, oldest first, are durable.
func (c *Core) Written(now clock.Time, writes []Write) {
	c.now = now
	for _, w := range writes {
		c.respond(w)
		c.proposals.unwritten -= entryBytes(w.Entries)
		c.applied = max(c.applied, w.Install.Index)
	}
	c.election.writing -= len(writes)
	c.election.diskTicks = 0
	c.markCaughtUp()
	c.drain()
}

// CheckpointSent reports how the transfer for a MsgSnap ended.
func (c *Core) CheckpointSent(addr string, ok bool) {
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	c.raft.ReportSnapshot(nodeID(addr), status)
	c.drain()
}

// drain moves Raft's pending work to the output.
func (c *Core) drain() {
	for c.raft.HasReady() {
		rd := c.raft.Ready()
		if !raft.IsEmptyHardState(rd.HardState) {
			c.state.Term, c.state.Vote, c.state.Commit = rd.GetTerm(), rd.GetVote(), rd.GetCommit()
		}
		if rd.SoftState != nil {
			c.changeRole(rd.RaftState, rd.Lead)
		}
		for _, m := range rd.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				c.write(m)
			case raft.LocalApplyThread:
				c.apply(m)
			default:
				c.out.Send = c.appendEnvelope(c.out.Send, m)
			}
		}
		c.finishReads(rd.ReadStates)
	}
	if c.isLeader() {
		c.announceAdmissions()
	}
}

func (c *Core) write(m *pb.Message) {
	w := Write{Update: store.Update{State: c.state, Entries: m.GetEntries()}}
	if snap := m.GetSnapshot(); !raft.IsEmptySnap(snap) {
		w.Install = store.Position{Term: snap.GetMetadata().GetTerm(), Index: snap.GetMetadata().GetIndex()}
		c.last, c.election.keptUp = w.Install, false
		c.members = c.membersIn(snap)
		c.loggedVersion, c.latest = c.members.Version, c.members
		c.learn(c.members)
		c.log.Info("catching up from the leader's checkpoint", "index", w.Install.Index)
	}
	if n := len(w.Entries); n > 0 {
		c.last = store.PositionOf(w.Entries[n-1])
		c.noteLogged(w.Entries)
	}
	for _, response := range m.GetResponses() {
		if response.GetTo() == c.id {
			w.local = append(w.local, response)
		} else {
			w.remote = c.appendEnvelope(w.remote, response)
		}
	}
	durable, _ := c.store.Durable()
	if c.election.writing == 0 && len(w.Entries) == 0 && w.Install.Index == 0 && durable.Term == c.state.Term && durable.Vote == c.state.Vote {
		c.respond(w) // Nothing in it has to be durable.
	} else {
		c.queueWrite(w)
	}
}

func (c *Core) queueWrite(w Write) {
	c.proposals.unwritten += entryBytes(w.Entries)
	c.election.writing++
	c.out.Writes = append(c.out.Writes, w)
}

func (c *Core) respond(w Write) {
	c.out.Send = append(c.out.Send, w.remote...)
	for _, m := range w.local {
		_ = c.raft.Step(m)
	}
}

// apply handles only membership. The state machine reads the store at its own
// pace, so that it can never hold up an election or a heartbeat.
func (c *Core) apply(m *pb.Message) {
	for _, e := range m.GetEntries() {
		if e.GetType() == pb.EntryConfChange {
			members, err := parseMembership(e.GetData())
			if err != nil {
				panic(err) // A committed entry, which passed its checksum.
			}
			c.adopt(members)
			c.queueWrite(Write{Update: store.Update{State: c.state}})
		}
		c.applied = e.GetIndex()
	}
	for _, response := range m.GetResponses() {
		_ = c.raft.Step(response)
	}
}

// membersIn falls back on the founders for a checkpoint from before the first membership entry.
func (c *Core) membersIn(snap *pb.Snapshot) Membership {
	if m, err := parseMembership(snap.GetData()); err == nil && m.Version > 0 {
		return m
	}
	return c.members
}

func (c *Core) isLeader() bool { return c.role == raft.StateLeader }

// leadsCommitted reports whether this node leads and has applied an entry of its own term.
func (c *Core) leadsCommitted() bool {
	term, err := c.store.Term(c.applied)
	return c.isLeader() && err == nil && term == c.state.Term
}
