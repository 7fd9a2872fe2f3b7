package replica

import (
	"math"
	"slices"
	"time"
)

// Status is a node's view of the cluster.
type Status struct {
	Self     string `json:"self"`
	Role     Role   `json:"role"`
	Cluster  uint64 `json:"cluster,string"`
	Leader   string `json:"leader"` // empty if none is known
	IsLeader bool   `json:"is_leader"`
	Term     uint64 `json:"term"`
	Commit   uint64 `json:"commit"`
	// Joining is true until the cluster has confirmed this run of the node.
	Joining bool `json:"joining"`
	// Waiting tells an operator why the node cannot serve. It is empty if it can.
	Waiting string   `json:"waiting,omitempty"`
	Members []Member `json:"members"`
	// Covered is the newest checkpoint index that a majority of voters hold.
	Covered uint64 `json:"covered"`
	// Needed is the entry after which the log should stay, for nodes that are catching up.
	Needed uint64 `json:"-"`
	// WantCheckpoint means that a member is short of disk, and can trim once this node has a newer checkpoint.
	WantCheckpoint bool `json:"want_checkpoint"`
}

// Member is what a node knows about one member. A worker knows of another only what the voters say: whether it is up or joining.
type Member struct {
	Addr        string `json:"addr"`
	Voter       bool   `json:"voter"`
	Reachable   bool   `json:"reachable"`
	Joining     bool   `json:"joining"`
	Last        uint64 `json:"last_index"`
	Checkpoint  uint64 `json:"checkpoint_index"`
	ShortOfDisk bool   `json:"short_of_disk"`
	// Leaving is set from the start of a drain until the node restarts.
	Leaving bool `json:"-"`
	// ClockOffset is its wall clock minus this process's clock.Now, if ClockKnown.
	ClockOffset time.Duration `json:"clock_offset_ns"`
	ClockKnown  bool          `json:"clock_known"`
}

// Leader returns the leader's address, if one is known, and the term.
func (c *Core) Leader() (string, uint64) { return c.leaderAddr(), c.state.Term }

// Status describes the node.
func (c *Core) Status() Status {
	s := Status{
		Self: c.addr, Role: c.known.RoleOf(c.addr), Cluster: c.known.Cluster,
		Leader: c.leaderAddr(), IsLeader: c.isLeader(), Term: c.state.Term, Commit: c.state.Commit,
		Joining: !c.rejoin.admitted, Waiting: c.waiting(),
	}
	own, _ := c.store.Checkpoint()
	var checkpoints []uint64
	for _, addr := range slices.Concat(c.known.Voters, c.known.Workers) {
		m := c.member(addr)
		if m.Reachable && m.ShortOfDisk && (addr == c.addr || m.Checkpoint > own.Index) {
			s.WantCheckpoint = true
		}
		if s.Members = append(s.Members, m); m.Voter {
			checkpoints = append(checkpoints, m.Checkpoint)
		}
	}
	slices.Sort(checkpoints)
	s.Covered, s.Needed = checkpoints[len(checkpoints)-c.known.quorum()], c.needed()
	return s
}

// catchUpTicks is how long the log is kept for a node that was sent a checkpoint.
const catchUpTicks = int(15 * time.Minute / TickEvery)

// needed keeps a node on a slow link from being sent one checkpoint after another, each out of date when it arrives.
func (c *Core) needed() uint64 {
	needed := uint64(math.MaxUint64)
	for _, p := range c.peers {
		if p.sentIndex > 0 && c.ticks-p.sentTick < catchUpTicks && c.isLeader() && c.known.Has(p.addr) && !c.store.Disk().Short {
			needed = min(needed, max(p.sentIndex, c.match(p.id)))
		}
	}
	return needed
}

func (c *Core) member(addr string) Member {
	m := Member{Addr: addr, Voter: c.known.IsVoter(addr)}
	var h *Hello
	switch {
	case addr == c.addr:
		h = new(c.hello())
		m.Reachable, m.ClockOffset, m.ClockKnown = true, c.skew, true
	case !m.Voter && !c.known.IsVoter(c.addr) && !c.isLeader():
		for _, p := range c.otherVoters() {
			if c.recent(p) && !m.Reachable {
				m.Joining, m.Reachable = p.hello.Workers[addr]
			}
		}
	default:
		p := c.peer(addr)
		h = p.hello
		m.Reachable, m.ClockOffset, m.ClockKnown = c.recent(p), p.offset, p.hasOffset && c.recent(p)
	}
	if h != nil {
		// Until its disk has noted that it caught up, a restart would count the voter as blank again.
		m.Joining = h.Rejoining || m.Voter && h.Blank
		m.Last, m.Checkpoint, m.ShortOfDisk, m.Leaving = h.Last.Index, h.Checkpoint, h.Short, h.Leaving
	}
	return m
}

func (c *Core) workersHeard() map[string]bool {
	joining := map[string]bool{}
	for _, addr := range c.known.Workers {
		if p := c.peer(addr); c.recent(p) {
			joining[addr] = p.hello.Rejoining
		}
	}
	return joining
}

// RoleOf goes by the newest membership that the node has heard of.
func (c *Core) RoleOf(addr string) Role { return c.known.RoleOf(addr) }

// VotersBut lists the voters of that membership, other than addr.
func (c *Core) VotersBut(addr string) []string { return c.known.with(addr, Outside).Voters }
