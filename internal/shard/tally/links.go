package tally

import (
	"math"
	"slices"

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

// A Way is the links that some probes surely crossed. It is Partial if they crossed others too.
type Way struct {
	Links   []topo.LinkID
	Partial bool
}

func wayOf(path *topo.Path) Way { return Way{path.Links(), path.Restless} }

// whole reports whether a way has all the links that its probes crossed, as far as traces can show them.
// A debit goes by the way alone, since its hole's router may not have been known at the credit.
func (t *Tally) whole(w Way, sent int64) bool {
	return !w.Partial && len(w.Links) > 0 && (sent < 0 || !slices.ContainsFunc(w.Links, t.m.Skips))
}

// or returns what is sure of probes that took either way.
func (w Way) or(other Way) Way {
	if slices.Equal(w.Links, other.Links) {
		return Way{w.Links, w.Partial || other.Partial}
	}
	apart := func(l topo.LinkID) bool { return !slices.Contains(other.Links, l) }
	if slices.ContainsFunc(w.Links, apart) {
		w.Links = slices.DeleteFunc(slices.Clone(w.Links), apart)
	}
	return Way{w.Links, true}
}

// pay adds all that the flow owes to the links of a path.
func (t *Tally) pay(id topo.FlowID, path *topo.Path) {
	f := &t.Flows[id]
	t.credit(id, wayOf(path), f.Sent, f.Lost)
	f.owes(0, 0)
	t.closeJournal(id)
}

// credit counts a flow's probes on a way, and as unplaced unless that is their whole path.
func (t *Tally) credit(id topo.FlowID, way Way, sent, lost uint32) {
	t.book(id, way, int64(sent), int64(lost))
}

// debit takes back a credit.
func (t *Tally) debit(id topo.FlowID, way Way, sent, lost uint32) {
	t.book(id, way, -int64(sent), -int64(lost))
}

func (t *Tally) book(id topo.FlowID, way Way, sent, lost int64) {
	switch f := &t.Flows[id]; {
	case sent == 0:
	case !f.Answered:
		t.withhold(id, way, sent, lost)
	default:
		// The probes of a reverse path are another flow's replies.
		if !t.whole(way, sent) && !f.Echo {
			t.Unplaced = plus(t.Unplaced, sent)
		}
		for _, l := range way.Links {
			t.Links[l].add(sent, lost)
		}
	}
}

func (l *Link) add(sent, lost int64) { l.Sent, l.Lost = plus(l.Sent, sent), plus(l.Lost, lost) }

// plus adds, but does not go below zero.
func plus(total uint64, n int64) uint64 { return uint64(max(int64(total)+n, 0)) }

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
	counts, recent := make([]LinkCounts, len(t.Links)), t.recent()
	for l := range counts {
		counts[l].Link = t.Links[l]
	}
	for id := range topo.FlowID(len(t.Flows)) {
		part := recent.partOf(id)
		for _, l := range t.m.Flows[id].Path.Links() {
			counts[l].join(part)
		}
	}
	return counts
}

// CountLink returns those of one link, and reads only its flows.
func (t *Tally) CountLink(link topo.LinkID) LinkCounts {
	counts, recent := LinkCounts{Link: t.Links[link]}, t.recent()
	for _, id := range t.m.LinkFlows(link) {
		counts.join(recent.partOf(id))
	}
	return counts
}

func (c *LinkCounts) join(part LinkCounts) {
	c.Sent, c.Lost = c.Sent+part.Sent, c.Lost+part.Lost
	c.SentPerS, c.LostPerS = c.SentPerS+part.SentPerS, c.LostPerS+part.LostPerS
}

// recent is the end of the timeline that links' rates are taken from.
type recent struct {
	Timeline
	first   int
	seconds float32
}

func (t *Tally) recent() recent {
	line := t.Timeline()
	first := line.Bin(line.Now - RecentSeconds - Stretch/2)
	return recent{line, first, float32(t.Now.Sub(line.Start(first).Time()).Seconds())}
}

// partOf is what a flow adds to the counts of each of its links.
func (r *recent) partOf(id topo.FlowID) (part LinkCounts) {
	f := &r.t.Flows[id]
	if f.Answered {
		part.Link = Link{uint64(f.Sent), uint64(f.Lost)}
	}
	var sent, lost float32
	if r.t.Usable(id) {
		for bin := r.first; bin < r.Len(); bin++ {
			c := r.Cell(f, bin)
			sent, lost = sent+float32(c.Sent), lost+float32(r.t.lostOut(id, c))
		}
	}
	part.SentPerS, part.LostPerS = sent/r.seconds, lost/r.seconds
	return part
}
