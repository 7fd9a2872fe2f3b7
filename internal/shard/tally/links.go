package tally

import (
	"math"

	"hopscope/internal/shard/topo"
)

// RecentSeconds is about how far back a link's recent rates reach.
const RecentSeconds = 30

// Link counts probes of working flows. In State, it has only what flows have paid in on leaving
// the link: results come far more often than questions, so the rest is added up when it is asked for.
type Link struct{ Sent, Lost uint64 }

// LinkCounts is all that is known of a link's probes.
type LinkCounts struct {
	// Link counts them since the link was first seen.
	Link
	// SentPerS and LostPerS are the recent rates of the flows that cross it now.
	SentPerS, LostPerS float32
}

// mostOwed keeps what a flow owes from overflowing.
const mostOwed = math.MaxInt32

// pay adds all that the flow owes to the links of a path.
func (t *Tally) pay(id topo.FlowID, path *topo.Path) {
	f := &t.Flows[id]
	t.credit(id, path.Links(), f.Sent, f.Lost)
	f.Sent, f.Lost = 0, 0
	t.closeJournal(id)
}

// credit counts a flow's probes on a path. With no links they are unplaced.
func (t *Tally) credit(id topo.FlowID, links []topo.LinkID, sent, lost uint32) {
	if len(links) == 0 {
		t.Unplaced += t.own(id, sent)
	}
	for _, l := range links {
		t.Links[l].Sent += uint64(sent)
		t.Links[l].Lost += uint64(lost)
	}
}

// debit takes back a credit.
func (t *Tally) debit(id topo.FlowID, links []topo.LinkID, sent, lost uint32) {
	if len(links) == 0 {
		t.Unplaced = less(t.Unplaced, t.own(id, sent))
	}
	for _, l := range links {
		t.Links[l] = Link{less(t.Links[l].Sent, uint64(sent)), less(t.Links[l].Lost, uint64(lost))}
	}
}

// own leaves out the probes of a reverse path, which are another flow's replies.
func (t *Tally) own(id topo.FlowID, sent uint32) uint64 {
	if t.Flows[id].Echo {
		return 0
	}
	return uint64(sent)
}

// Unplace counts end-to-end probes that can be put down to no flow, or to no time.
func (t *Tally) Unplace(sent uint32) {
	t.Probes, t.Unplaced = t.Probes+uint64(sent), t.Unplaced+uint64(sent)
}

// lostOut leaves out what a mirror flow answers for.
func (t *Tally) lostOut(id topo.FlowID, c Cell) uint16 {
	if c.Back != 0 && t.m.Flows[id].Mirror != 0 {
		return c.Lost - c.Back
	}
	return c.Lost
}

// CountLinks returns the counts of every link, in one pass over the flows.
func (t *Tally) CountLinks() []LinkCounts {
	counts, line := make([]LinkCounts, len(t.Links)), t.Timeline()
	for l := range counts {
		counts[l].Link = t.Links[l]
	}
	first := line.Bin(line.Now - RecentSeconds - Stretch/2)
	seconds := float32(t.Now.Sub(line.Start(first).Time()).Seconds())
	for id := range topo.FlowID(len(t.Flows)) {
		f := &t.Flows[id]
		var sent, lost float32
		for bin := first; bin < line.Len() && t.Usable(id); bin++ {
			c := line.Cell(f, bin)
			sent, lost = sent+float32(c.Sent), lost+float32(t.lostOut(id, c))
		}
		sent, lost = sent/seconds, lost/seconds
		for _, l := range t.m.Flows[id].Path.Links() {
			c := &counts[l]
			c.Sent, c.Lost, c.SentPerS, c.LostPerS = c.Sent+uint64(f.Sent), c.Lost+uint64(f.Lost), c.SentPerS+sent, c.LostPerS+lost
		}
	}
	return counts
}
