package replica

import "hopscope/internal/model/clock"

// A node that is to be stopped first says so, and then asks who stays. Of two that
// do this at once, at least one therefore hears of the other.

// Census is a question to the other voters.
type Census struct {
	asked  clock.Time
	commit uint64
}

// Leave makes the other nodes stop counting on this one, until a matching Stay.
func (c *Core) Leave() { c.leaving++ }

// Stay takes back one Leave.
func (c *Core) Stay() { c.leaving-- }

// StartCensus begins a count of the voters that are alive from now on.
func (c *Core) StartCensus(now clock.Time) Census { return Census{now, c.applied} }

// Staying asks again, and counts the other voters that have answered the census, are current, and are not leaving.
func (c *Core) Staying(now clock.Time, census Census) (others, voters int) {
	c.now = now
	c.askVoters()
	for _, p := range c.otherVoters() {
		if h := p.hello; h != nil && p.echo >= census.asked && !h.Rejoining && !h.Leaving && h.Last.Index >= census.commit {
			others++
		}
	}
	return others, len(c.known.Voters)
}

func (c *Core) isLeaving(addr string) bool {
	if addr == c.addr {
		return c.leaving > 0
	}
	p := c.peer(addr)
	return p.hello != nil && p.hello.Leaving
}

// HoldsLastCopy reports that a running node has old entries which every other running voter has yet to fetch.
func (c *Core) HoldsLastCopy(addr string) bool {
	account := func(addr string) *Hello {
		if addr == c.addr {
			return new(c.hello())
		} else if p := c.peer(addr); c.recent(p) {
			return p.hello
		}
		return nil
	}
	holder, others := account(addr), 0
	for _, voter := range c.known.Voters {
		if h := account(voter); h != nil && holder != nil && voter != addr {
			// One that has yet to reach the holder's checkpoint may be sent it, and skip the entries before.
			if others++; h.Last.Index >= holder.Checkpoint && (!h.Filling || h.First <= holder.First) {
				return false
			}
		}
	}
	return others > 0
}
