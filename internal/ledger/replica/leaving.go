package replica

import (
	"cmp"
	"slices"

	"hopscope/internal/model/clock"
)

// A node that is to be stopped first says so, and then asks who stays. Of two that
// do this at once, at least one therefore hears of the other.

// Census is a question to the other voters.
type Census struct {
	asked  clock.Time
	commit uint64
}

// Leave makes the other nodes stop counting on this one, until a matching Stay.
func (c *Core) Leave() { c.leaving++ }

// Stay takes back one Leave, and reports whether that was the last. The node may then lead again.
func (c *Core) Stay() bool {
	c.leaving--
	c.election.draining = c.election.draining && c.leaving > 0
	return c.leaving == 0
}

// StartCensus begins a count of the voters that are alive from now on.
func (c *Core) StartCensus(now clock.Time) Census { return Census{now, c.applied} }

// Staying asks again, and counts the other voters that have answered the census, are current, and will last.
func (c *Core) Staying(now clock.Time, census Census) (others, voters int) {
	c.now = now
	c.askVoters()
	for _, p := range c.otherVoters() {
		if h := p.hello; h != nil && p.echo >= census.asked && !h.Rejoining && h.lasts() && h.Last.Index >= census.commit {
			others++
		}
	}
	return others, len(c.known.Voters)
}

// lasts reports that a voter may be counted on once another has gone. One whose disk is full is about to take no more entries.
func (h *Hello) lasts() bool { return !h.Leaving && h.Refusing != NoSpace }

// standsIn reports whether a voter counts once another has gone. A full one may take a full one's place, or they could not all be replaced.
func (c *Core) standsIn(addr, goes string) bool {
	h := c.helloOf(addr)
	return h.lasts() || !h.Leaving && c.helloOf(goes).Refusing == NoSpace
}

func (c *Core) helloOf(addr string) *Hello {
	if addr == c.addr {
		return new(c.hello())
	}
	return cmp.Or(c.peer(addr).hello, &Hello{})
}

// SetSalvaging says whether the node has a log that it set aside still to hand over, and why it cannot, if that has failed.
func (c *Core) SetSalvaging(salvaging bool, failure string) {
	c.salvaging, c.unsalvaged = salvaging, failure
}

// Unsalvaged says why a running node cannot hand over a log that it set aside, or returns "".
func (c *Core) Unsalvaged(addr string) string {
	if h := c.account(addr); h != nil {
		return h.Unsalvaged
	}
	return ""
}

// account is what a node says of itself, or nil if it is silent.
func (c *Core) account(addr string) *Hello {
	if addr == c.addr {
		return new(c.hello())
	} else if p := c.peer(addr); c.recent(p) {
		return p.hello
	}
	return nil
}

// HoldsLastCopy reports that a running node has entries to hand over, or old ones that no other voter has and some voter is fetching.
func (c *Core) HoldsLastCopy(addr string) bool {
	holder, fetching := c.account(addr), false
	if holder == nil || holder.Salvaging {
		return holder != nil
	} else if c.cutOff(holder) {
		return false
	}
	for _, voter := range c.known.Voters {
		switch h := c.account(voter); {
		case h == nil || voter == addr || h.Leaving: // A drained voter's disk may be about to go too.
		case h.Last.Index < holder.Checkpoint: // It may be sent that checkpoint, and skip the entries before.
			fetching = fetching || h.Refusing != NoSpace
		case h.First <= holder.First || !h.Filling && !h.Cramped:
			return false
		case h.Filling:
			fetching = true
		}
	}
	return fetching
}

// cutOff reports that a node's entries end, for lack of room, before those of every voter that has room begin.
// Old entries are fetched newest first, so no fetch will get to them.
func (c *Core) cutOff(holder *Hello) bool {
	return holder.Refusing == NoSpace && !slices.ContainsFunc(c.known.Voters, func(voter string) bool {
		h := c.account(voter)
		return h != nil && h.Refusing != NoSpace && h.First <= holder.Committed.Index+1
	})
}
