package rollup

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/series"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// Traces take up to trailing, and one flow finds a change up to lagging after another.
const trailing, lagging = 5 * time.Second, time.Minute

// An asPath is the networks that a trace shows, in order. A 0 stands for one hop that may be in a further network.
type asPath []uint32

func (r *Rollup) asPath(flow *topo.Flow, path *topo.Path) asPath {
	return r.asPathAlong(flow, path.Links(), tally.Ending{Tail: path.Tail, Short: !path.Reached})
}

// asPathAlong ends with the destination's network. A trace that stopped short may hide any number before that.
func (r *Rollup) asPathAlong(flow *topo.Flow, links []topo.LinkID, ending tally.Ending) (p asPath) {
	const stoppedShort, usualNetworks = 8, 16
	unseen, last := 0, r.destNetwork(flow.Dest)
	p = slices.Grow(p, usualNetworks)
	var previous uint32
	add := func(asn uint32) {
		switch {
		case asn == 0:
			unseen++
			return
		case asn != previous:
			p = append(append(p, make(asPath, unseen)...), asn)
		case asn == last && unseen > 0:
			// Between two sites of one network, silence may hide a whole transit and the way back in.
			p = append(p, make(asPath, unseen+1)...)
		}
		previous, unseen = asn, 0
	}
	if own := r.sourceNetwork(flow.Tuple.Src); own != 0 {
		add(own)
	}
	for _, l := range links {
		unseen += int(r.m.Links[l].Hidden)
		if asn := r.networkOf(r.m.Links[l].Far); asn != 0 || len(p) > 0 {
			add(asn)
		}
	}
	if unseen += int(ending.Tail); ending.Short {
		unseen += stoppedShort
	}
	if last != 0 {
		add(last)
	}
	return append(p, make(asPath, unseen)...)
}

// mayBe reports whether the two could be one path, given what their unseen hops may hide.
func (p asPath) mayBe(q asPath) bool {
	if slices.Equal(p, q) {
		return true
	}
	// A network that both start or end with can only stand for itself.
	for len(p) > 0 && len(q) > 0 && p[0] == q[0] && p[0] != 0 {
		p, q = p[1:], q[1:]
	}
	for len(p) > 0 && len(q) > 0 && p[len(p)-1] == q[len(q)-1] && p[len(p)-1] != 0 {
		p, q = p[:len(p)-1], q[:len(q)-1]
	}
	// fits[j] says whether the part of p so far can be the first j of q.
	fits, next := make([]bool, len(q)+1), make([]bool, len(q)+1)
	for i := 0; i <= len(p); i++ {
		for j := range next {
			pUnseen, qUnseen := i > 0 && p[i-1] == 0, j > 0 && q[j-1] == 0
			paired := i > 0 && j > 0 && fits[j-1] && (pUnseen || qUnseen || p[i-1] == q[j-1])
			next[j] = i+j == 0 || paired || pUnseen && fits[j] || qUnseen && next[j-1]
		}
		fits, next = next, fits
	}
	return fits[len(q)]
}

func (p asPath) countSeen() (n int) {
	for _, asn := range p {
		if asn != 0 {
			n++
		}
	}
	return n
}

func (p asPath) seen() []uint32 {
	return slices.DeleteFunc(slices.Clone(p), func(asn uint32) bool { return asn == 0 })
}

// A move is from an AS path that a flow had had since some time, and which may have been its first.
type move struct {
	before, after asPath
	since, at     clock.Time
	first         bool
}

func (m *move) ledTo(p asPath) bool { return p.mayBe(m.after) && !p.mayBe(m.before) }

// Moved notes a route change, if that is why a flow has left the path that it had had since some time.
func (r *Rollup) Moved(id topo.FlowID, old *topo.Path, since, at clock.Time) {
	flow := &r.m.Flows[id]
	r.note(id, &move{r.asPath(flow, old), r.asPath(flow, &flow.Path), since, at, len(r.t.Pasts[id].Stints) == 0})
}

// MovedThen is Moved for a path that the flow has left since.
func (r *Rollup) MovedThen(id topo.FlowID, stints []tally.Stint, onto int) {
	if flow, a, b := &r.m.Flows[id], &stints[onto-1], &stints[onto]; !a.Partial && !b.Partial {
		r.note(id, &move{r.asPathAlong(flow, a.Links, a.Ending), r.asPathAlong(flow, b.Links, b.Ending), a.From, b.From, onto == 1})
	}
}

// knows reports whether another flow has told of the change already, or shows that both paths were in use at once.
func (r *Rollup) knows(id topo.FlowID, m *move) bool {
	other := &r.m.Flows[id]
	if other.LastStated().Sub(m.at) <= trailing {
		return other.LastStated() >= m.since.Add(-topo.StirLasts) && m.ledTo(r.asPath(other, &other.Path))
	}
	stints := r.t.Stints(id)
	for i := range stints {
		s := &stints[i]
		if s.From.Sub(m.at) > lagging || i+1 < len(stints) && stints[i+1].From <= m.at {
			continue
		}
		shown := s.From > m.since && !s.Untold && i > 0 ||
			s.From <= m.at && (m.first && s.From >= m.since.Add(-topo.StirLasts) || r.t.SightedBetween(id, max(m.since, s.From), m.at))
		if shown && !s.Partial && m.ledTo(r.asPathAlong(other, s.Links, s.Ending)) {
			return true
		}
	}
	return false
}

func (r *Rollup) note(id topo.FlowID, m *move) {
	flow := &r.m.Flows[id]
	if flow.Guest || m.before.mayBe(m.after) {
		return
	}
	egress := r.egress(flow)
	for _, otherID := range r.m.DestFlows(flow.Dest) {
		if other := &r.m.Flows[otherID]; otherID != id && other.Site == flow.Site && r.egress(other) == egress && r.knows(otherID, m) {
			return
		}
	}
	change := series.RouteChange{Site: r.m.Sites[flow.Site].Name, Egress: egress, Prefix: r.prefix(flow.Dest)}
	r.list(id, change, r.lastWhole(id, m), m.after, m.at)
}

// lastWhole returns the path before a move. A trace that was made as routes changed often shows only a part of it.
func (r *Rollup) lastWhole(id topo.FlowID, m *move) asPath {
	before, from := r.fullest(id, m.before), m.since
	for _, s := range slices.Backward(r.t.Pasts[id].Stints) {
		if s.From >= from {
			continue
		}
		earlier := r.asPathAlong(&r.m.Flows[id], s.Links, s.Ending)
		if m.at.Sub(from) > lagging || s.Partial || !earlier.mayBe(before) {
			break
		}
		if from = s.From; earlier.countSeen() > before.countSeen() {
			before = earlier
		}
	}
	return before
}

func (r *Rollup) egress(flow *topo.Flow) string {
	_, egress := evidence.SplitVantage(r.m.Agents[flow.Agent].Name)
	return egress
}
