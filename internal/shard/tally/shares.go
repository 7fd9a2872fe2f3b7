package tally

import (
	"cmp"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// A trace may come after results that were measured later, and must then take those from the old path.
// A flow's rings tell their times well enough for the seconds that a trace takes. While a trace may be further behind,
// as in a backlog or an import, the flow keeps a journal of them. No count is ever divided by estimate.

// mostShares bounds a list of shares.
const mostShares = 40

// A Share is some of a flow's results, all measured from From to To.
type Share struct {
	From, To   clock.Time
	Sent, Lost uint32
}

// Shares are in no order.
type Shares []Share

func (s Shares) sum() (sent, lost uint32) {
	for _, share := range s {
		sent, lost = sent+share.Sent, lost+share.Lost
	}
	return sent, lost
}

// split returns new lists of the shares that are before a time, those that may lie on both sides of it, and the rest.
func (s Shares) split(at clock.Time) (before, across, after Shares) {
	for _, share := range s {
		switch {
		case share.To < at:
			before = append(before, share)
		case share.From < at:
			across = append(across, share)
		default:
			after = append(after, share)
		}
	}
	return before, across, after
}

// condense joins neighbours in place until n are left. A missing trace most likely lies where results are missing too,
// so it closes the narrowest gaps first, and among like ones the oldest that makes no long share.
func (s Shares) condense(n int) Shares {
	const gapWeight = 64
	if len(s) <= n {
		return s
	}
	slices.SortStableFunc(s, func(a, b Share) int { return cmp.Compare(a.From, b.From) })
	cost := func(i int) clock.Time { return s[i].From - s[i-1].To + (s[i].To-s[i-1].From)/gapWeight }
	for len(s) > n {
		best := 1
		for i := 2; i < len(s); i++ {
			if cost(i) < cost(best) {
				best = i
			}
		}
		a, b := s[best-1], s[best]
		s[best-1] = Share{a.From, max(a.To, b.To), a.Sent + b.Sent, a.Lost + b.Lost}
		s = slices.Delete(s, best, best+1)
	}
	return s
}

// less subtracts, but not below zero.
func less[T uint32 | uint64](a, b T) T { return a - min(a, b) }

// owedShares tells when the results were measured that a flow has yet to pay for. Any that it leaves out are older.
func (t *Tally) owedShares(id topo.FlowID) Shares {
	f := &t.Flows[id]
	if f.Journaled {
		return t.Journals[id]
	}
	_, _, shares := t.ringShares(id).split(t.Pasts[id].Until)
	// The rings also hold what was paid, or never owed. That is the oldest.
	replies, lost := less(f.Sent, f.Lost), f.Lost
	for i := range slices.Backward(shares) {
		s := &shares[i]
		r, l := min(s.Sent-s.Lost, replies), min(s.Lost, lost)
		s.Sent, s.Lost, replies, lost = r+l, l, replies-r, lost-l
	}
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Sent == 0 })
}

// ringShares lays out a flow's counts in order of time, as finely as its rings hold them.
func (t *Tally) ringShares(id topo.FlowID) (shares Shares) {
	f := &t.Flows[id]
	share := func(from, until Second, slot uint) Share {
		c := f.cell(slot, t.Spills)
		last := min(until.Time()-1, f.Newest.Time()+clock.Time(f.NewestNanos))
		return Share{max(from, f.From).Time(), last, uint32(c.Sent), uint32(t.lostOut(id, c))}
	}
	fine := f.Newest - Slices + 1
	for start := max(f.Newest/Stretch-Slices+1, 0) * Stretch; start <= f.Newest; start += Stretch {
		rest, first := share(start, min(start+Stretch, fine), coarseSlot(start)), len(shares)
		for at := max(start, fine); at < start+Stretch && at <= f.Newest; at++ {
			if s := share(at, at+1, fineSlot(at)); s.Sent > 0 {
				shares, rest.Sent, rest.Lost = append(shares, s), less(rest.Sent, s.Sent), less(rest.Lost, s.Lost)
			}
		}
		if rest.Lost = min(rest.Lost, rest.Sent); rest.Sent > 0 && rest.From <= rest.To {
			shares = slices.Insert(shares, first, rest)
		}
	}
	return shares
}

// setJournal has the flow keep the times of its results from now on. It must have been given all that is known of those that it owes.
func (t *Tally) setJournal(id topo.FlowID, owed Shares) {
	if t.Journals == nil {
		t.Journals = map[topo.FlowID]Shares{}
	}
	t.Journals[id], t.Flows[id].Journaled = owed, true
}

// journal notes a result that is about to be added to what the flow owes.
func (t *Tally) journal(id topo.FlowID, s Share) {
	owed := t.owedShares(id)
	if len(owed) >= mostShares {
		owed = owed.condense(mostShares * 3 / 4)
	}
	t.setJournal(id, append(owed, s))
}

func (t *Tally) closeJournal(id topo.FlowID) {
	if f := &t.Flows[id]; f.Journaled {
		f.Journaled = false
		delete(t.Journals, id)
	}
}
