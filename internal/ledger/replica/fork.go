package replica

import (
	"slices"

	"hopscope/internal/ledger/store"
)

// A majority of some past membership can be rolled back to it, and start while
// all who know better are silent. The likeliest is the first node of a cluster
// that grew from one. No rule can tell that from an ordinary start, so two
// histories result. When they meet, they exchange no entries. The one that the
// other outranks stops serving, and its nodes start again empty (see Stray).

// An accepted loss forks the history too, from that of any voter that was away. It moves the
// terms on to a new era, so that it outranks the old history however far that went.
const eraTerms = 1_000_000

func era(term uint64) uint64 { return term / eraTerms }

// History changes with each accepted loss, whether that begins an era or a cluster.
func (s *Status) History() uint64 { return s.Cluster + era(s.Term) }

// nextEra also counts the seconds since 2026, so that it differs from the era of a recovery that these voters never heard of.
func (c *Core) nextEra(term uint64) uint64 {
	const start = 1_767_225_600
	return max(era(term)+1, uint64(max(c.now.Add(c.skew).Seconds()-start, 0)))
}

// eras lists those of this node's log. The first is before any accepted loss.
func (c *Core) eras() []uint64 {
	eras := []uint64{0}
	for _, start := range c.store.Terms() {
		eras = append(eras, era(start.Term))
	}
	return slices.Compact(eras)
}

// recoveredApart reports that each history has accepted a loss which the other never heard of.
func (c *Core) recoveredApart(h *Hello) bool {
	own := era(c.last.Term)
	return own != 0 && !slices.Contains(h.Eras, own) && !slices.Contains(c.eras(), era(h.Committed.Term))
}

// recoveredLater ranks two histories of different eras. Only the clocks ordered those that recovered apart, and one may have
// been wrong. But a recovery takes a majority of the disks, so the side that has them now is the later.
func (c *Core) recoveredLater(h *Hello) bool {
	theirs := era(h.Committed.Term)
	if !c.recoveredApart(h) {
		return theirs > era(c.committed().Term) && theirs >= era(c.last.Term)
	}
	if h.Backed != c.backed() {
		return h.Backed
	}
	return (h.Backed || c.forced()) && theirs > era(c.last.Term)
}

// refoundedBy reports that the other voters, all empty, accepted the loss of this node's whole cluster.
// They know of no workers, so a worker goes by whether they have taken its cluster's quorum.
func (c *Core) refoundedBy(p *peer, h *Hello) bool {
	if !h.Members.Refounded || c.members.Version == 0 || h.Members.Cluster == c.members.Cluster || !c.members.IsVoter(p.addr) {
		return false
	}
	taken := slices.DeleteFunc(slices.Clone(c.known.Voters), func(addr string) bool { return !h.Members.IsVoter(addr) })
	return (h.Members.Has(c.addr) || c.worker && len(taken) >= c.known.quorum()) && c.recoveredLater(h)
}

// noteFork judges a hello from another node, whatever its cluster.
func (c *Core) noteFork(p *peer, env Envelope) {
	h := env.Hello
	sameCluster := env.Cluster == c.known.Cluster
	claimed := c.ranAlone() && h.Members.IsVoter(c.addr) && c.supersededBy(h.Members) || c.refoundedBy(p, h)
	if !p.forked && (claimed || h.Forked && env.ToBoot == c.boot || sameCluster && c.differsFrom(p, h)) {
		p.forked = true
		c.log.Error("this node and another hold different histories of the cluster", "peer", p.addr)
	}
	if p.forked && (claimed || sameCluster && c.outrankedBy(p, h)) {
		p.rival, p.rivalOf = h, era(c.committed().Term)
	}
}

// outrankedBy ranks two histories of one cluster: by era, by membership, and by who can serve.
func (c *Core) outrankedBy(p *peer, h *Hello) bool {
	if era(h.Committed.Term) != era(c.committed().Term) {
		return c.recoveredLater(h)
	}
	if own := c.newestLogged().Version; h.Logged != own || !h.Members.Has(c.addr) {
		return h.Logged > own && h.Members.Has(c.addr)
	}
	return h.Leader == p.id && !c.isLeader() || h.Backed && c.leader == 0 && !c.backed()
}

// backed reports that a majority of the voters have disks of this node's history.
func (c *Core) backed() bool {
	t := c.count(0)
	return t.answered-t.Blank >= c.known.quorum()
}

// leftBehind reports that a returning node's log ends with entries that an accepted loss dropped. It
// does not know them to be committed, but they may have been acknowledged, and Raft would overwrite them.
func (c *Core) leftBehind(p *peer, h *Hello) bool {
	if !h.Rejoining || h.Forced || p.hello != nil && h.Sent < p.hello.Sent {
		return false
	}
	term := c.store.TermOf(min(h.Last.Index, c.applied))
	// A fast clock may have put the entries that were dropped in the higher era.
	return era(term) > era(h.Last.Term) || era(term) != 0 && era(term) < era(h.Last.Term) && era(h.Committed.Term) < era(term)
}

// ranAlone reports that this node is, or its disk was, the only voter. Such a
// disk has the whole history, so any later membership shows that it was swapped.
func (c *Core) ranAlone() bool {
	alone := []string{c.addr}
	return (c.rejoin.admitted || !c.state.Partial) && slices.Equal(c.known.Voters, alone) && slices.Equal(c.newestLogged().Voters, alone)
}

// supersededBy lets another cluster claim only a node that founded its own from nothing.
// One that an operator forced to stand alone is past version 1.
func (c *Core) supersededBy(m Membership) bool {
	own := c.newestLogged()
	if m.Cluster == own.Cluster {
		return m.Version > own.Version
	}
	return m.Version > 0 && own.Version <= 1
}

// differsFrom reports that a node of this cluster holds another history of it.
func (c *Core) differsFrom(p *peer, h *Hello) bool {
	return c.store.OpeningOf(h.Opening.Term).Contradicts(h.Opening) || c.contradicts(h.Committed) || c.leftBehind(p, h)
}

// contradicts reports that an entry which another node has committed cannot be in one log with this node's.
func (c *Core) contradicts(theirs store.Position) bool {
	own := c.committed()
	switch {
	case theirs.Term == 0 || own.Term == 0:
		return false
	case theirs.Index > own.Index:
		return theirs.Term < own.Term
	}
	term := c.store.TermOf(theirs.Index)
	return theirs.Term > own.Term || term != 0 && term != theirs.Term
}

// rivals are the nodes whose history outranks this one's. A new era overrules them.
func (c *Core) rivals() (rivals []*peer) {
	for _, p := range c.peers {
		if p.rival != nil && p.rivalOf == era(c.committed().Term) {
			rivals = append(rivals, p)
		}
	}
	return rivals
}

// outdated reports that this node's log is known not to be the cluster's latest, so that it must not lead.
func (c *Core) outdated() bool {
	own := c.newestLogged()
	return c.known.Version > own.Version && (!c.forced() || !slices.Equal(c.known.Voters, own.Voters)) || c.outranked()
}

// outranked reports a rival that this history must give way to. An operator may overrule workers: no voter is left to go back to.
func (c *Core) outranked() bool {
	return slices.ContainsFunc(c.rivals(), func(p *peer) bool { return p.rival.Members.IsVoter(p.addr) || !c.forced() })
}

// Stray reports that the directory should be set aside, for the node to start again empty.
// That takes the word of the other history's leader, of half its voters, or of an operator.
func (c *Core) Stray() bool {
	voting := 0
	for _, p := range c.rivals() {
		m := p.rival.Members
		if !m.IsVoter(p.addr) {
			continue
		}
		if voting++; 2*voting >= len(m.Voters) || p.rival.Leader == p.id || c.forced() {
			return true
		}
	}
	return false
}
