package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/store"
)

// A node cannot tell that its disk is old. So after every start it takes no
// part in Raft until it is admitted, which gives it two things:
//
//   - a floor: a log position at least as late as every entry that may have been
//     committed with its help. It votes for no log, its own included, before the floor.
//   - a fence: no vote or acknowledgement that it has forgotten can still complete a quorum
//     behind its back.
//
// A leader admits it by committing a new entry without it. That entry is the
// floor, and those who hold it refuse any candidate that it once voted for.
//
// With no leader, it admits itself once a roll call is Whole, with every voter at a
// term two or more beyond the highest that they reported. The floor is the latest of their logs.
// Two, because a candidate can be one term ahead of a majority and (see
// mayAnswerVote) no more.
//
// Forming a cluster is the second way, with every log empty.
type rejoin struct {
	admitted bool
	floor    store.Position
	fence    uint64
	fenced   []string // the voters that the fence was set for
	fencedAt int      // the tick at which it was set
	onOrder  bool     // the fence and the admission rest on an accepted loss: see recovery.go
}

const (
	// listenTicks delays a roll call, so that members which this disk has never heard of can
	// speak up: they call every helloTicks. It only ever adds to a wait.
	listenTicks = helloTicks + 4
	// fenceSpread keeps two histories from sharing terms, by which they are told apart.
	fenceSpread = 256
	// lateTicks is how long an order waits for a voter that answers to save the fence. Its disk may be hung.
	lateTicks = 60
)

func (c *Core) stepRejoin(p *peer, h *Hello) {
	c.raiseTerm(h.Fence)
	if c.isLeader() && h.Rejoining && c.members.Has(p.addr) && p.barrier.Term != c.state.Term {
		if c.raft.Propose(nil) == nil {
			c.drain()
			p.barrier, p.announced = c.last, false
		}
	}
	if c.rejoin.admitted {
		return
	}
	if h.Had > c.last.Index && !c.state.Partial {
		c.state.Partial = true
		c.log.Warn("the data directory is older than this node's last run, and will be brought up to date", "has", c.last.Index, "had", h.Had)
	}
	if h.Admit.Index > 0 {
		c.rejoin.onOrder = false
		c.admit(h.Admit.Term, h.Admit, "the leader")
		c.election.wait = timeoutTicks
		c.sendHello(p, c.hello())
	}
	c.survey()
}

func (c *Core) announceAdmissions() {
	for _, p := range c.peers {
		if !p.announced && p.barrier.Term == c.state.Term && c.state.Commit >= p.barrier.Index {
			p.announced = true
			c.sendHello(p, c.hello())
		}
	}
}

func (c *Core) admit(term uint64, floor store.Position, by string) {
	c.rejoin = rejoin{admitted: true, floor: floor, onOrder: c.rejoin.onOrder}
	c.raiseTerm(term)
	c.campaignSoon()
	c.log.Info("joined the cluster", "confirmed_by", by, "term", term)
}

// raiseTerm uses the fact that Raft takes its term from any message.
func (c *Core) raiseTerm(term uint64) {
	if c.drain(); term > c.state.Term {
		_ = c.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &c.id, To: &c.id, Term: &term})
		c.drain()
		c.campaignSoon()
	}
}

// tally sums up the other nodes' recent hellos.
type tally struct {
	Roll
	leader         bool
	unforced       bool // some voter that answered has not agreed to a loss
	answered       int  // voters of the newest committed membership
	term, logged   uint64
	last, floor    store.Position
	missing, blank []string
}

// rollVoters are those of the newest membership known, and of any later one in a log.
// That may have been committed, and be in force among nodes that are now silent.
func (c *Core) rollVoters() []string {
	voters := slices.Concat(c.known.Voters, c.newcomers())
	if own := c.newestLogged(); own.Version > c.known.Version {
		voters = append(voters, own.Voters...)
	}
	for _, p := range c.peers {
		if c.recent(p) && p.hello.Logged > c.known.Version {
			voters = append(voters, p.hello.Pending...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// count takes a voter for silent until it has reached minTerm.
func (c *Core) count(minTerm uint64) tally {
	t := tally{Roll: Roll{Voters: len(c.known.Voters), Founded: c.known.Version > 0 || c.owner.Cluster != 0}, term: c.state.Term}
	for _, addr := range c.rollVoters() {
		h := &Hello{Last: c.last, Blank: c.state.Partial, Forced: c.forced(), Logged: c.newestLogged().Version}
		if addr != c.addr {
			p := c.peer(addr)
			if c.recent(p) {
				t.leader = t.leader || p.hello.Leader != 0 && p.hello.Leader != c.id
			}
			if h = p.hello; !c.recent(p) || h.Term < minTerm {
				t.missing = append(t.missing, addr)
				continue
			}
		}
		if c.known.IsVoter(addr) {
			if t.answered++; h.Blank {
				t.blank = append(t.blank, addr)
			}
		}
		t.unforced = t.unforced || !h.Forced
		t.term, t.last, t.floor = max(t.term, h.Term), t.last.Later(h.Last), t.floor.Later(h.Floor)
		t.logged = max(t.logged, h.Logged)
	}
	t.Silent, t.Blank = len(t.missing), len(t.blank)
	t.Short = len(c.rivals()) > 0 || t.Silent == 0 && slices.ContainsFunc(c.peers, func(p *peer) bool { return c.ahead(p, t) })
	return t
}

// ahead reports that a node has committed what no voter's log has. An entry that an election left
// at the end of a voter's log can hide that from the positions, but not from the memberships.
func (c *Core) ahead(p *peer, t tally) bool {
	return c.recent(p) && (t.last.Before(p.hello.Committed) || t.logged < min(p.hello.Logged, p.hello.Members.Version))
}

func (c *Core) enough(t tally) bool {
	return t.Whole() || c.forced() && !t.unforced && t.answered >= c.known.quorum() && !c.givesUpEveryLog(t)
}

func (c *Core) wantedFence() uint64 {
	if c.rejoin.admitted || c.count(0).leader {
		return 0
	}
	return c.rejoin.fence
}

// survey admits this node if there is no leader to do it, and it is safe.
func (c *Core) survey() {
	r := &c.rejoin
	if r.admitted || c.ticks < listenTicks || c.outranked() {
		return
	}
	t, voters := c.count(0), c.rollVoters()
	if needed := slices.Contains(voters, c.addr) || c.members.IsVoter(c.addr); t.leader || !needed || !c.enough(t) {
		return
	}
	if !slices.Equal(r.fenced, voters) || !t.Whole() && !r.onOrder {
		r.fence, r.fenced, r.fencedAt, r.onOrder = c.fenceBeyond(t), voters, c.ticks, !t.Whole()
		c.askVoters()
	}
	// An order gives up voters that are silent or cannot write, and not one that is a moment late to the fence.
	silent := t.Silent
	if t = c.count(r.fence); !t.Whole() && (!r.onOrder || !c.enough(t) || t.Silent > silent && c.ticks-r.fencedAt < lateTicks) {
		return
	}
	floor := t.last
	if t.Silent > 0 {
		floor = floor.Later(t.floor) // A silent voter may hold what another vouches for.
	}
	c.admit(r.fence, floor, "the other voters")
}

// fenceBeyond starts a new era if the roll call accepts a loss.
func (c *Core) fenceBeyond(t tally) uint64 {
	if !t.Whole() && !c.recovery.alone {
		t.term = max(t.term, c.nextEra(t.last.Term)*eraTerms)
	}
	return t.term + 2 + c.rand.Uint64N(fenceSpread)
}

// tickRejoin goes back to the roll call if no log reaches the floor any more, as when
// an uncommitted entry set it, and its only holder has lost it.
func (c *Core) tickRejoin() {
	if r := &c.rejoin; r.admitted && c.leader == 0 && c.last.Before(r.floor) {
		if t := c.count(0); !t.leader && t.Silent == 0 && t.last.Before(r.floor) {
			*r = rejoin{}
		}
	}
}

// markCaughtUp records that a disk which began empty or damaged can vouch for the log again.
func (c *Core) markCaughtUp() {
	if _, durable := c.store.Durable(); c.state.Partial && c.rejoin.admitted && !c.rejoin.onOrder && !durable.Before(c.rejoin.floor) {
		c.state.Partial = false
		update := store.Update{State: c.state}
		if c.owner.Version == 0 && len(c.known.Former) > 0 {
			update.Version = c.known.Version // Those voters left before this start, so one that is listed later is coming back.
		}
		c.queueWrite(Write{Update: update})
	}
}

func (c *Core) mayCampaign() bool {
	return c.rejoin.admitted && !c.last.Before(c.rejoin.floor) && !c.outdated()
}

func candidatePosition(m *pb.Message) store.Position {
	return store.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

func (c *Core) mayAnswerVote(m *pb.Message) bool {
	if candidatePosition(m).Before(c.rejoin.floor) {
		return false
	}
	// A pre-vote is granted only from the term before, so that no candidate is
	// ever more than one term ahead of a majority.
	if m.GetType() == pb.MsgPreVote && m.GetTerm() > c.state.Term+1 {
		if c.leader != 0 {
			return false
		}
		c.raiseTerm(m.GetTerm() - 1)
	}
	return true
}
