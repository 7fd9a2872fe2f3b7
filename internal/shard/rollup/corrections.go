package rollup

import (
	"maps"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// Only a flow's latest mostListed route changes can be corrected.
const mostListed = 32

// Routes is what later traces need to set a route change right. Its slices are replaced, and never written to.
type Routes struct {
	// Listed holds the changes that each flow has told of, while the tally keeps its past.
	Listed map[topo.FlowID][]listed
	// Fuller holds the AS paths of flows whose agents have lately withdrawn hops, as they do when routes start to change.
	Fuller map[topo.FlowID]fuller
}

type listed struct {
	Key           series.Key
	Before, After asPath
	At            clock.Time
}

type fuller struct {
	Path  asPath
	Until clock.Time
}

// Clone returns a copy that later changes do not touch.
func (s Routes) Clone() Routes { return Routes{maps.Clone(s.Listed), maps.Clone(s.Fuller)} }

func (s Routes) forget(flows []topo.FlowID) {
	for _, id := range flows {
		delete(s.Listed, id)
		delete(s.Fuller, id)
	}
}

func (r *Rollup) tidyRoutes() {
	maps.DeleteFunc(r.Routes.Listed, func(id topo.FlowID, _ []listed) bool { return len(r.t.Pasts[id].Stints) == 0 })
	maps.DeleteFunc(r.Routes.Fuller, func(_ topo.FlowID, f fuller) bool { return f.Until < r.t.Now })
}

// completes reports whether p may be q, and shows more networks.
func (p asPath) completes(q asPath) bool { return p.countSeen() > q.countSeen() && p.mayBe(q) }

// fullest returns a flow's path with any networks that were lately withdrawn from it.
func (r *Rollup) fullest(id topo.FlowID, p asPath) asPath {
	if f := r.Routes.Fuller[id]; f.Until >= r.t.Now && f.Path.completes(p) {
		return f.Path
	}
	return p
}

// Retraced keeps the networks that a flow's path has lost from sight, and gives its last change those that have come into sight.
func (r *Rollup) Retraced(id topo.FlowID, old *topo.Path, at clock.Time) {
	flow := &r.m.Flows[id]
	if flow.Guest {
		return
	}
	was, is := r.asPath(flow, old), r.asPath(flow, &flow.Path)
	switch all := r.Routes.Listed[id]; {
	case was.completes(is):
		if r.Routes.Fuller == nil {
			r.Routes.Fuller = map[topo.FlowID]fuller{}
		}
		r.Routes.Fuller[id] = fuller{r.fullest(id, was), r.t.Now.Add(lagging)}
	case !was.mayBe(is):
		delete(r.Routes.Fuller, id)
	case len(all) > 0:
		if last := all[len(all)-1]; at.Sub(last.At) <= lagging && is.completes(last.After) {
			r.withdraw(id, last)
			r.list(id, last.Key.RouteChange(), last.Before, is, last.At)
		}
	}
}

// Revised corrects the flow's changes that late traces show to have come sooner, or from another path.
func (r *Rollup) Revised(id topo.FlowID, stints []tally.Stint) {
	flow := &r.m.Flows[id]
	path := func(i int) asPath { return r.asPathAlong(flow, stints[i].Links, stints[i].Ending) }
	for _, l := range r.Routes.Listed[id] {
		last := len(stints) - 1
		for last > 0 && stints[last].From > l.At {
			last--
		}
		from, m := last, move{before: l.Before, after: l.After}
		for from >= 0 && !stints[from].Partial && m.ledTo(path(from)) {
			from--
		}
		if from < 0 || from == last || stints[from].Partial {
			continue
		}
		before, at := path(from), stints[from+1].From
		if before.mayBe(l.After) || at == l.At && before.mayBe(l.Before) {
			continue
		}
		r.withdraw(id, l)
		r.list(id, l.Key.RouteChange(), before, l.After, at)
	}
}

// list gives out a change of the site, egress and prefix in c, unless the flow has told of it.
func (r *Rollup) list(id topo.FlowID, c series.RouteChange, before, after asPath, at clock.Time) {
	all := r.Routes.Listed[id]
	if slices.ContainsFunc(all, func(l listed) bool { return l.At == at && l.Before.mayBe(before) && l.After.mayBe(after) }) {
		return
	}
	if r.Routes.Listed == nil {
		r.Routes.Listed = map[topo.FlowID][]listed{}
	}
	c.Time, c.Before, c.After = at, before.seen(), after.seen()
	r.Routes.Listed[id] = append(slices.Clip(all[max(0, len(all)+1-mostListed):]), listed{c.Key(), before, after, at})
	r.block.Add(series.SlotOf(at, false), c.Key(), series.Listing())
}

func (r *Rollup) withdraw(id topo.FlowID, wrong listed) {
	r.Routes.Listed[id] = slices.DeleteFunc(slices.Clone(r.Routes.Listed[id]), func(l listed) bool { return l.Key == wrong.Key })
	r.block.Add(series.SlotOf(wrong.At, false), wrong.Key, series.Withdrawal())
}
