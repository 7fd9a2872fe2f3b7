package shard

import (
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// A Part is the flows that cross just some of a segment's links, with their latest probes.
type Part struct{ Flows, Sent, Lost float64 }

// Plus returns the sum.
func (p Part) Plus(o Part) Part { return Part{p.Flows + o.Flows, p.Sent + o.Sent, p.Lost + o.Lost} }

// parts sums the flows across up to 64 links. Each key has a bit for each link that its flows cross.
func (s *Shard) parts(q *Question) map[uint64]Part {
	// No flow counts for more probes, since suspicion sends most down a few.
	const mostSent = 20
	crossed := map[topo.FlowID]uint64{}
	for i, link := range q.Links {
		for id := range flowsIn(s.across(s.indexFaults([]verdict.Place{{Links: []verdict.Link{link}}}).byLink)) {
			crossed[id] |= 1 << i
		}
	}
	parts, line := map[uint64]Part{}, s.tally.Timeline()
	for id, links := range crossed {
		var sent, lost float64
		for bin := line.Bin(max(line.Now-uplinkSeconds, tally.SecondOf(q.Since))); bin < line.Len(); bin++ {
			c := line.Cell(&s.tally.Flows[id], bin)
			sent, lost = sent+float64(c.Sent), lost+float64(c.Lost)
		}
		if sent > 0 && s.tally.Usable(id) {
			parts[links] = parts[links].Plus(Part{1, min(sent, mostSent), lost * min(1, mostSent/sent)})
		}
	}
	return parts
}
