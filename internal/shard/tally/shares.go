package tally

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// A trace may come after results that were measured later, and must then take those from the old path.
// A flow's rings tell their times well enough for the seconds that a trace takes. While a trace may be further behind,
// as in a backlog or an import, the flow keeps a journal of them. No count is ever divided by estimate.

const (
	// mostShares bounds a list of shares.
	mostShares = 40
	// A backlog that comes in order is kept in shares of up to backlogSpan. Only a trace that trails its results can fall inside one.
	backlogSpan = 8 * time.Second
)

// Order says what traces a result may have overtaken.
type Order uint8

// The orders.
const (
	// Overtaking results may have passed any.
	Overtaking Order = iota
	// InOrder ones have passed none, but for those that were still being measured.
	InOrder
	// The batch of an Ahead result is the newest, and well past any that are missing.
	Ahead
	// That of a Backlog result is not the newest, and directly follows the last such.
	Backlog
	// A Presumed one may have passed any, and its age is not proved.
	Presumed
)

// A Share is some of a flow's results, all measured from From to To.
type Share struct {
	From, To   clock.Time
	Sent, Lost uint32
}

func (s Share) join(more Share) Share {
	return Share{min(s.From, more.From), max(s.To, more.To), s.Sent + more.Sent, s.Lost + more.Lost}
}

func byFrom(a, b Share) int { return cmp.Compare(a.From, b.From) }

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

// joinCost ranks the joining of two neighbours in time. A missing trace most likely lies where other evidence is missing too,
// so the narrowest gaps are closed first, and among like ones those that make nothing long.
func joinCost(gap, length clock.Time) clock.Time {
	const gapWeight = 64
	return gap + length/gapWeight
}

// condense joins neighbours in place until n are left.
func (s Shares) condense(n int) Shares {
	if len(s) <= n {
		return s
	}
	slices.SortStableFunc(s, byFrom)
	cost := func(i int) clock.Time { return joinCost(s[i].From-s[i-1].To, s[i].To-s[i-1].From) }
	for len(s) > n {
		best := 1
		for i := 2; i < len(s); i++ {
			if cost(i) < cost(best) {
				best = i
			}
		}
		s[best-1] = s[best-1].join(s[best])
		s = slices.Delete(s, best, best+1)
	}
	return s
}

// less subtracts, but not below zero.
func less[T uint32 | uint64](a, b T) T { return a - min(a, b) }

// A Journal has the times of the results that a flow owed as of Through. Sent and Lost are their sum, with any that are older than all of Shares.
// What the flow owes beyond that was measured later, and is left to its rings.
type Journal struct {
	Shares Shares
	// Latest is the one that a backlog is adding to, if it has any probes.
	Latest     Share
	Through    clock.Time
	Sent, Lost uint32
}

// owedShares tells when the results were measured that a flow has yet to pay for. Any that it leaves out are older.
func (t *Tally) owedShares(id topo.FlowID) Shares {
	var j Journal
	if t.Flows[id].Journaled {
		j = t.Journals[id]
	}
	shares := slices.Concat(j.Shares, t.sharesAfter(id, &j))
	if j.Latest.Sent > 0 {
		shares = append(shares, j.Latest)
	}
	return shares
}

// sharesAfter returns, in order of time, those that a flow owes beyond its journal. They hold until the next call.
func (t *Tally) sharesAfter(id topo.FlowID, j *Journal) Shares {
	f := &t.Flows[id]
	if f.Sent == j.Sent {
		return nil
	}
	from := j.Through + 1
	if SecondOf(from) <= Second(f.PastUntil) {
		from = max(from, t.Pasts[id].Until)
	}
	shares := t.ringShares(id, from)
	// The rings also hold what was paid, or never owed. That is the oldest.
	lost := f.Lost - j.Lost
	replies := f.Sent - j.Sent - lost
	for i := range slices.Backward(shares) {
		s := &shares[i]
		r, l := min(s.Sent-s.Lost, replies), min(s.Lost, lost)
		s.Sent, s.Lost, replies, lost = r+l, l, replies-r, lost-l
	}
	shares = slices.DeleteFunc(shares, func(s Share) bool { return s.Sent == 0 })
	if replies+lost == 0 {
		return shares
	}
	if !f.Journaled {
		// These are too old for the rings, or from the second in which they were restarted.
		p := t.past(id)
		from, held := max(p.Known, p.Until), max((f.Newest/Stretch-Slices+1)*Stretch, f.From)
		return slices.Insert(shares, 0, Share{from, max(held.Time()-1, from), replies + lost, lost})
	}
	rest := Share{j.Through, max(f.newest(), f.From.Time()-1, j.Through), replies + lost, lost}
	if len(shares) > 0 {
		rest.To = shares[0].From - 1
	}
	return slices.Insert(shares, 0, rest)
}

// ringShares lays out a flow's counts in order of time, as finely as its rings hold them. It leaves out those that may be from before a time.
func (t *Tally) ringShares(id topo.FlowID, from clock.Time) Shares {
	f, shares := &t.Flows[id], t.ring[:0]
	share := func(from, until Second, slot uint) Share {
		c := f.cell(slot, t.Spills)
		last := min(until.Time()-1, f.newest())
		return Share{max(from, f.From).Time(), last, uint32(c.Sent), uint32(t.lostOut(id, c))}
	}
	fine := f.Newest - Slices + 1
	for start := max(f.Newest/Stretch-Slices+1, SecondOf(from)/Stretch, 0) * Stretch; start <= f.Newest; start += Stretch {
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
	return slices.DeleteFunc(shares, func(s Share) bool { return s.From < from })
}

// openJournal returns a flow's journal, which is empty if it had none.
func (t *Tally) openJournal(id topo.FlowID) *Journal {
	if f := &t.Flows[id]; !f.Journaled {
		f.Journaled, t.Journaled, t.Journals = true, t.Journaled+1, topo.Grown(t.Journals, len(t.Flows))
	}
	return &t.Journals[id]
}

// setJournal is given the times of all that the flow owes, as far as they are known. Its later results are from through on.
func (t *Tally) setJournal(id topo.FlowID, owed Shares, through clock.Time) {
	f, j := &t.Flows[id], t.openJournal(id)
	*j = Journal{Shares: owed, Through: max(through, f.newest(), j.Through), Sent: f.Sent, Lost: f.Lost}
	t.trimJournal(j)
}

// trimJournal lets go of what a journal took while there was more room. It may overrun its room by as much again.
func (t *Tally) trimJournal(j *Journal) {
	room := t.journalRoom()
	if len(j.Shares) > 2*room {
		j.Shares = j.Shares.condense(room)
	}
	// Copies of a shard may differ in this, so it must change no share.
	if cap(j.Shares) > 2*room {
		j.Shares = slices.Clip(slices.Clone(j.Shares))
	}
}

// journal adds a result to what the flow owes, and notes its time.
func (t *Tally) journal(id topo.FlowID, s Share, order Order) {
	f := &t.Flows[id]
	if !f.Journaled {
		t.setJournal(id, t.sharesAfter(id, new(Journal)).appendCoarse(nil), s.To)
	}
	j := &t.Journals[id]
	added := t.added[:0]
	if s.To > j.Through {
		added = t.sharesAfter(id, j).appendCoarse(added)
		j.Through, j.Sent, j.Lost = max(s.To, f.newest()), f.Sent, f.Lost
	}
	f.Sent, f.Lost, j.Sent, j.Lost = f.Sent+s.Sent, f.Lost+s.Lost, j.Sent+s.Sent, j.Lost+s.Lost
	switch {
	case order != Backlog:
	case j.Latest.Sent > 0 && j.Latest.To <= s.From && s.To.Sub(j.Latest.From) <= backlogSpan:
		j.Latest, s = j.Latest.join(s), Share{}
	default:
		j.Latest, s = s, j.Latest
	}
	if s.Sent > 0 {
		added = append(added, s)
	}
	t.extendJournal(j, added)
}

// extendJournal joins shares once the journal's room is used up.
func (t *Tally) extendJournal(j *Journal, added Shares) {
	room := t.journalRoom()
	if len(j.Shares)+len(added) > room {
		all := append(Shares(append(t.ring[:0], j.Shares...)), added...)
		j.Shares, added = j.Shares[:0], all.condense(room*3/4)
	}
	if need := len(j.Shares) + len(added); need > cap(j.Shares) {
		j.Shares = append(make(Shares, 0, min(4*need, room)), j.Shares...)
	}
	j.Shares = append(j.Shares, added...)
}

// appendCoarse joins shares that are in order of time into runs that grow longer from the newest back.
// After an outage every flow of the fleet starts a journal at once, and few of them have moved.
func (s Shares) appendCoarse(joined Shares) Shares {
	first := len(joined)
	for runs := 0; len(s) > 0; runs++ {
		run := s[max(len(s)-max(runs*runs, 1), 0):]
		sum := run[0]
		for _, more := range run[1:] {
			sum = sum.join(more)
		}
		s, joined = s[:len(s)-len(run)], append(joined, sum)
	}
	slices.Reverse(joined[first:])
	return joined
}

func (t *Tally) closeJournal(id topo.FlowID) {
	if f := &t.Flows[id]; f.Journaled {
		f.Journaled, t.Journaled, t.Journals[id] = false, t.Journaled-1, Journal{}
		if t.Journaled == 0 {
			t.Journals = nil
		}
	}
}
