package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/store"
	"hopscope/internal/model/clock"
)

// Envelope is a message between nodes: a Hello or one of Raft's.
type Envelope struct {
	From, To string
	Cluster  uint64 // 0 until the sender knows it
	// FromBoot and ToBoot name one run of each node. A message addressed to this
	// run was sent after it began, and assumes nothing about an earlier disk.
	FromBoot, ToBoot uint64
	Hello            *Hello
	Raft             *pb.Message
}

// Hello is a node's account of itself. Nodes ask each voter for one twice a second.
type Hello struct {
	Sent clock.Time `json:"sent"` // on the sender's monotonic clock
	Wall clock.Time `json:"wall"`
	Ask  bool       `json:"ask,omitempty"`
	Echo clock.Time `json:"echo,omitempty"` // Sent of the hello that asked

	Members    Membership     `json:"members"`
	Leader     uint64         `json:"leader,omitempty"`
	Term       uint64         `json:"term"` // durable
	Last       store.Position `json:"last"` // durable
	Committed  store.Position `json:"committed"`
	Opening    store.Opening  `json:"opening,omitzero"` // of Last's term
	Checkpoint uint64         `json:"checkpoint,omitempty"`
	Short      bool           `json:"short,omitempty"`    // of disk space
	Unfit      bool           `json:"unfit,omitempty"`    // should not be handed leadership
	Shaky      bool           `json:"shaky,omitempty"`    // has sound links to no majority
	Leaving    bool           `json:"leaving,omitempty"`  // is drained, or being so
	Peerless   bool           `json:"peerless,omitempty"` // was started without --peers
	First      uint64         `json:"first,omitempty"`    // as in store.Disk
	Filling    bool           `json:"filling,omitempty"`
	Cramped    bool           `json:"cramped,omitempty"`
	Salvaging  bool           `json:"salvaging,omitempty"`  // has a log that it set aside still to hand over
	Unsalvaged string         `json:"unsalvaged,omitempty"` // why it cannot
	Refusing   Refusal        `json:"refusing,omitempty"`

	// Workers do not greet each other, so a voter names those that it hears, each with whether it is joining.
	Workers map[string]bool `json:"workers,omitempty"`

	// See rejoin.go for these.
	Rejoining bool           `json:"rejoining,omitempty"`
	Blank     bool           `json:"blank,omitempty"`
	Floor     store.Position `json:"floor,omitzero"`
	Fence     uint64         `json:"fence,omitempty"`
	Had       uint64         `json:"had,omitempty"` // the most that the receiver has ever said it had committed
	Admit     store.Position `json:"admit,omitzero"`
	// Logged is the version of the last membership in the sender's log, and Pending its voters if it is later than Members.
	Logged  uint64   `json:"logged,omitempty"`
	Pending []string `json:"pending,omitempty"`
	Forked  bool     `json:"forked,omitempty"` // the receiver holds another history
	Backed  bool     `json:"backed,omitempty"` // and a majority holds the sender's
	Eras    []uint64 `json:"eras,omitempty"`   // that the sender's has been through

	// See recovery.go for these. Forced says that the sender agrees to some order.
	Order  *Order `json:"order,omitempty"`
	Forced bool   `json:"forced,omitempty"`

	Change *Change `json:"change,omitempty"`
}

// recentTicks is how long a hello counts as describing the present.
const recentTicks = 30

type peer struct {
	addr string
	id   uint64
	boot uint64

	hello     *Hello // the newest that this run of it sent to this run of ours
	helloTick int
	echo      clock.Time // when we asked the newest question that it has answered
	raftTick  int        // when it last sent one of Raft's messages
	had       uint64     // the highest Committed index of any run of it
	foreign   bool       // it belongs to another cluster, or was given other --peers
	forked    bool       // it holds another history: see fork.go
	rival     *Hello     // its last hello, if that history outranks ours
	rivalOf   uint64     // the era that ours was in then
	order     heldOrder
	offset    time.Duration
	hasOffset bool
	link

	secededUntil int // the tick until which it counts as serving another cluster

	// At a leader: the entry whose commit admits the peer.
	barrier   store.Position
	announced bool
	// And the checkpoint that it was last sent, and when.
	sentIndex uint64
	sentTick  int
}

func (c *Core) peer(addr string) *peer {
	p := c.peerByID(nodeID(addr))
	if p == nil {
		p = &peer{addr: addr, id: nodeID(addr)}
		c.peers = append(c.peers, p)
	}
	return p
}

func (c *Core) peerByID(id uint64) *peer {
	for _, p := range c.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// noteClock takes a reading that was made at some point of a round trip. A pause can put that anywhere,
// so the offset starts at the least that it can be, and moves only as far as a reading proves.
func (p *peer) noteClock(least, trip time.Duration) {
	if !p.hasOffset {
		p.offset, p.hasOffset = least, true
	}
	p.offset = min(max(p.offset, least), least+trip)
}

func (c *Core) recent(p *peer) bool { return p.hello != nil && c.ticks-p.helloTick <= recentTicks }

// otherVoters goes by the newest membership known.
func (c *Core) otherVoters() []*peer {
	var voters []*peer
	for _, addr := range c.known.Voters {
		if addr != c.addr {
			voters = append(voters, c.peer(addr))
		}
	}
	return voters
}

// meet returns the sender, or nil if it must be ignored.
func (c *Core) meet(env Envelope) *peer {
	if env.From == c.addr || env.To != c.addr {
		return nil
	}
	p := c.peer(env.From)
	if p.boot != env.FromBoot {
		*p = peer{addr: p.addr, id: p.id, boot: env.FromBoot, had: p.had, foreign: p.foreign}
		if c.isLeader() {
			c.forgetProgress(p)
			c.drain()
		}
	}
	c.reconsiderCluster(p, env.Hello)
	foreign := env.Cluster != 0 && c.known.Cluster != 0 && env.Cluster != c.known.Cluster
	if h := env.Hello; h != nil {
		if c.noteFork(p, env); h.Members.Version == 0 && c.known.Version == 0 && !c.rejoin.admitted {
			foreign = !slices.Equal(h.Members.Voters, c.known.Voters)
		}
	}
	if foreign && !p.foreign && !p.forked {
		c.log.Warn("ignoring a node that belongs to another cluster, or was given other --peers", "peer", p.addr)
	}
	if p.foreign = foreign; foreign || p.forked {
		if env.Hello != nil {
			c.noteSecession(p, env.Hello)
		}
		if p.hello = nil; env.Hello != nil && env.Hello.Ask {
			c.sendHello(p, c.hello()) // so that it can tell its operator too
		}
		return nil
	}
	return p
}

// reconsiderCluster lets an empty node take a voter's word for its cluster over any other node's.
// The workers of a cluster that is gone for good go on greeting its voters' addresses. So may a minority
// of its voters, and they give way to a leader that has added this node. A node whose damaged
// log ends in such a cluster goes back in the same way to the one that its directory records.
func (c *Core) reconsiderCluster(p *peer, h *Hello) {
	if h == nil || h.Members.Cluster == c.known.Cluster || c.known.Version == 0 || c.members.Version > 0 || c.rejoin.admitted {
		return
	}
	if c.last.Index > 0 && h.Members.Cluster != c.owner.Cluster {
		return
	}
	t, added := c.count(0), h.Leader == p.id && h.Members.Has(c.addr)
	if h.Members.Version > 0 && !h.Blank && h.Members.IsVoter(p.addr) && c.members.IsVoter(p.addr) && (t.answered == t.Blank || added) && !t.leader {
		c.known, c.rejoin = h.Members, rejoin{}
		for _, other := range c.peers {
			other.hello, other.had = nil, 0
		}
	}
}

func (c *Core) envelope(p *peer) Envelope {
	return Envelope{From: c.addr, To: p.addr, Cluster: c.known.Cluster, FromBoot: c.boot, ToBoot: p.boot}
}

func (c *Core) appendEnvelope(list []Envelope, m *pb.Message) []Envelope {
	p := c.peerByID(m.GetTo())
	if p == nil {
		return list
	}
	if m.GetType() == pb.MsgSnap {
		p.sentIndex, p.sentTick = m.GetSnapshot().GetMetadata().GetIndex(), c.ticks
	}
	env := c.envelope(p)
	env.Raft = m
	return append(list, env)
}

// committed has term 0 for the moment that a checkpoint replaces the log.
func (c *Core) committed() store.Position {
	term, _ := c.store.Term(c.applied)
	return store.Position{Term: term, Index: c.applied}
}

func (c *Core) hello() Hello {
	state, last := c.store.Durable()
	checkpoint, _ := c.store.Checkpoint()
	logged := c.newestLogged()
	h := Hello{
		Sent: c.now, Wall: c.now.Add(c.skew), Committed: c.committed(),
		Members: c.known, Leader: c.leader, Term: state.Term, Last: last, Checkpoint: checkpoint.Index,
		Short: c.store.Disk().Short, Unfit: c.unfit(), Shaky: !c.steadyWith(anyPeer), Refusing: c.ownRefusal(),
		Rejoining: !c.rejoin.admitted, Blank: c.state.Partial || state.Partial, Floor: c.rejoin.floor, Logged: logged.Version,
		First: c.store.Disk().First, Filling: c.store.Disk().Filling, Cramped: c.store.Disk().Cramped, Salvaging: c.salvaging, Unsalvaged: c.unsalvaged,
		Forced: c.forced(), Order: c.ownOrder(), Leaving: c.leaving > 0, Peerless: slices.Equal(c.owner.Peers, []string{c.addr}),
	}
	h.Opening = c.store.OpeningOf(last.Term)
	if logged.Version > c.known.Version {
		h.Pending = logged.Voters
	}
	return h
}

func (c *Core) sendHello(p *peer, h Hello) {
	if c.isLeader() && p.barrier.Term == c.state.Term && c.state.Commit >= p.barrier.Index {
		h.Admit = p.barrier
	}
	if h.Had, h.Forked = p.had, p.forked; c.known.IsVoter(c.addr) && !c.known.IsVoter(p.addr) {
		h.Workers = c.workersHeard()
	}
	if p.forked || p.foreign {
		h.Backed, h.Eras = c.backed(), c.eras()
	}
	env := c.envelope(p)
	env.Hello = &h
	c.out.Send = append(c.out.Send, env)
}

// askVoters also asks the voters on the command line while this node is
// rejoining, in case all that its disk remembers have since been replaced.
func (c *Core) askVoters() {
	h := c.hello()
	h.Ask, h.Fence = true, c.wantedFence()
	if c.worker && !c.rejoin.admitted && !c.known.Has(c.addr) {
		h.Change = &Change{Base: c.known.Version, Addr: c.addr, Role: Worker}
	}
	for _, p := range c.peers {
		if c.known.IsVoter(p.addr) || p.id == c.leader || !c.rejoin.admitted || c.isLeader() && c.known.Has(p.addr) || c.recent(p) && p.hello.Order != nil {
			c.sendHello(p, h)
		}
	}
}

func (c *Core) stepHello(p *peer, env Envelope) {
	h := env.Hello
	c.learn(h.Members)
	if env.ToBoot == c.boot && (p.hello == nil || h.Sent >= p.hello.Sent) {
		p.hello, p.helloTick, p.had = h, c.ticks, max(p.had, h.Committed.Index)
		if trip := c.now.Sub(h.Echo); h.Echo != 0 {
			p.echo = max(p.echo, h.Echo)
			if c.noteTrip(p, trip); trip < time.Second {
				p.noteClock(h.Wall.Sub(c.now), trip)
			}
		}
		if p.id == c.leader && h.Leader != p.id && (h.Rejoining || h.Term >= c.state.Term) {
			c.leaderGone()
		}
		c.hearOrder(p, h)
		c.stepRejoin(p, h)
		c.commitMembership(h)
		if h.Change != nil && c.isLeader() {
			c.considerChange(*h.Change)
		}
		c.drain()
	}
	if h.Ask {
		reply := c.hello()
		reply.Echo = h.Sent
		// Asking back shows the other node, at once, which run it is talking to.
		reply.Ask = p.hello == nil && h.Echo == 0
		c.sendHello(p, reply)
	}
}
