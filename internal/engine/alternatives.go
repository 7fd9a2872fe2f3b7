package engine

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Alternatives gives each row its site's other ways out, as they are now. One is clear of the fault only if enough of its flows to the
// prefix's last router are traced round it, and the map has no way across it that a hash could pick instead.
func (l Lookup) Alternatives(v *verdict.Verdict, rows []affected.Row) []affected.Advice {
	sites, prefixes := map[string]bool{}, map[netip.Prefix]bool{}
	for _, r := range rows {
		if r.Prefix.IsValid() {
			sites[r.Site], prefixes[r.Prefix] = true, true
		}
	}
	advice := affected.Unadvised(rows)
	if len(prefixes) == 0 {
		return advice
	}
	hosts, homes := l.hosts(prefixes)
	known := l.detours(v, slices.Collect(maps.Keys(sites)), homes)
	for i := range advice {
		r := &advice[i]
		for _, way := range known.ways[r.Site] {
			if way.Egress != r.Egress && r.Prefix.IsValid() {
				r.Alternatives = append(r.Alternatives, known.judge(way, hosts[r.Prefix]))
			}
		}
		// A row that no trace led across the fault may be hurt on its way back, and so never have taken the egress that crosses it.
		if r.Measured || !affected.Untraceable(v) {
			r.InferEgress()
		}
		r.Weigh(v.Loss)
	}
	return advice
}

// hosts finds where each prefix is probed, by any site.
func (l Lookup) hosts(prefixes map[netip.Prefix]bool) (map[netip.Prefix][]topo.IP, homes) {
	q := &shard.Question{Prefixes: slices.Collect(maps.Keys(prefixes))}
	for i := range l.Atlas.lists.Targets {
		if t := &l.Atlas.lists.Targets[i]; t.Addr.IsValid() && !t.Prefix.Contains(t.Addr) && prefixes[t.Prefix.Masked()] {
			q.Dests = append(q.Dests, topo.IPOf(t.Addr))
		}
	}
	hosts, known := map[netip.Prefix][]topo.IP{}, homes{}
	known.add(l.goals(q))
	for dest := range known {
		for _, prefix := range l.Atlas.lists.Watched(dest.Addr()) {
			hosts[prefix] = append(hosts[prefix], dest)
		}
	}
	return hosts, known
}

// detours is what the shards know of the ways round one fault.
type detours struct {
	// placed is set if the fault lies in links or routers, so that a trace can go round it.
	placed bool
	// mapped is set if the map has all its links. One that ends at a host is on no path, so no trace is seen to miss it.
	mapped bool
	// intoSilence is as in the verdict's evidence.
	intoSilence bool

	ways   map[string][]shard.WayOut
	homes  homes
	toHost map[detourKey[topo.IP]][]*shard.Detour
	toHome map[detourKey[shard.Node]][]*shard.Detour
	around *shard.Vicinity
}

type detourKey[T comparable] struct {
	site, egress string
	to           T
}

func (l Lookup) detours(v *verdict.Verdict, sites []string, known homes) *detours {
	places := affected.Places(v)
	d := &detours{
		ways: map[string][]shard.WayOut{}, homes: known, around: shard.NewVicinity(),
		toHost: map[detourKey[topo.IP]][]*shard.Detour{}, toHome: map[detourKey[shard.Node]][]*shard.Detour{},
	}
	d.placed, d.intoSilence = canSteerRound(v), v.Evidence != nil && v.Evidence.IntoSilence
	q := &shard.Question{Topic: shard.AboutDetours, Places: places, IntoSilence: d.intoSilence, Sites: sites, Since: v.Began()}
	for dest, goals := range known {
		q.Dests = append(q.Dests, dest)
		for _, g := range goals {
			q.Lasts = append(q.Lasts, g.Last)
		}
	}
	var flows []*shard.Detour
	var goals []shard.Goal
	var mapped []netip.Addr
	for _, f := range l.Ask(q) {
		for _, way := range f.WaysOut {
			d.ways[way.Site] = append(d.ways[way.Site], way)
		}
		for i := range f.Detours {
			if flows = append(flows, &f.Detours[i]); !f.Detours[i].Ended {
				goals = append(goals, f.Detours[i].Goal)
			}
		}
		d.around.Add(f.Vicinity)
		mapped = append(mapped, f.Mapped...)
	}
	d.mapped = !slices.ContainsFunc(places, func(p verdict.Place) bool {
		return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return !slices.Contains(mapped, l.Far) })
	})
	known.learn(l, goals)
	for _, f := range flows {
		host := detourKey[topo.IP]{f.Site, f.Egress, f.Dest}
		if d.toHost[host] = append(d.toHost[host], f); f.Unbound || f.Ended {
			continue
		}
		for _, home := range homesOf(known[f.Dest]) {
			key := detourKey[shard.Node]{f.Site, f.Egress, home}
			d.toHome[key] = append(d.toHome[key], f)
		}
	}
	return d
}

func (d *detours) judge(way shard.WayOut, hosts []topo.IP) affected.Alternative {
	a := affected.Alternative{Egress: way.Egress, Basis: affected.Unknown}
	if way.Astray {
		a.Basis = affected.Astray
		return a
	}
	var own, near []*shard.Detour
	var homes []shard.Node
	var failed, reached bool
	for _, host := range hosts {
		homes = append(homes, homesOf(d.homes[host])...)
		for _, f := range d.toHost[detourKey[topo.IP]{way.Site, way.Egress, host}] {
			failed, reached = failed || f.Unanswered, reached || f.Sent > 0 || f.Through
			// Prefixes are steered one by one, so a neighbour's way says nothing of what is in use.
			if a.InUse = a.InUse || f.Unbound; !f.Unbound && !f.Ended {
				own = append(own, f)
			}
		}
	}
	// That may be a filter or a black hole. Either way, no neighbour speaks for the prefix.
	if failed && !reached {
		homes = nil
	}
	slices.Sort(homes)
	for _, home := range slices.Compact(homes) {
		near = append(near, d.toHome[detourKey[shard.Node]{way.Site, way.Egress, home}]...)
	}
	// A host that rations its answers may have yet to be timed.
	if a.Loss, a.RTTMs = measure(own); a.Loss != nil && (a.RTTMs != nil || *a.Loss > 0 || near == nil) {
		a.Basis = affected.Probed
	} else if a.Loss, a.RTTMs = measure(near); a.Loss != nil {
		a.Basis = affected.Nearby
	}
	// Two silent last routers may pass for one, so a neighbour proves nothing there.
	silent := slices.ContainsFunc(hosts, func(host topo.IP) bool { return d.homes[host] != nil && d.homes[host][0].Gap > 0 })
	if d.placed && (a.Basis == affected.Probed || a.Basis == affected.Nearby && !silent) {
		a.CrossesFault = d.crosses(way, append(near, own...))
	}
	return a
}

// fewestFlows all miss one of two equal branches once in 256 times. The map must miss that branch too.
const fewestFlows = 8

// crosses judges an egress by its flows to one last router. It returns nil if they prove nothing.
func (d *detours) crosses(way shard.WayOut, flows []*shard.Detour) *bool {
	if slices.ContainsFunc(flows, func(f *shard.Detour) bool { return f.Crosses }) {
		return new(true)
	}
	hashes := map[topo.Tuple]bool{}
	for _, f := range flows {
		if f.Through && !d.around.Hides(f.Course, f.Gap) {
			hashes[f.Hashed] = true
		}
	}
	// One that goes round the fault to all the routers behind it does not come near it, and so needs few flows to each.
	elsewhere := way.Round >= shard.ManyFlows && d.around.Before[shard.OriginNode(way.Site, way.Egress)] == 0 && len(hashes) > 0
	if !d.mapped || slices.ContainsFunc(flows, d.mayCross) || !elsewhere && (len(hashes) < d.flowsNeeded(way, flows) || d.fansOut(flows)) {
		return nil
	}
	return new(false)
}

// mayCross reports whether other flows by the same way may meet the fault.
func (d *detours) mayCross(f *shard.Detour) bool {
	if d.intoSilence && (f.Gap > 0 || d.around.Surfaces(f.Course)) {
		return true // It may pass the same silent router, by another address of the one before.
	}
	return f.Arrives || d.around.Fork(f.Course) >= 0 || slices.ContainsFunc(d.courses(f), d.around.Ties)
}

// courses returns a flow's course, and that with each other end which traces to its host show.
func (d *detours) courses(f *shard.Detour) []shard.Course {
	courses, last := []shard.Course{f.Course}, f.Course[len(f.Course)-1]
	for _, g := range d.homes[f.Dest] {
		if f.Through && g.Last != last.Node {
			courses = append(courses, append(slices.Clip(f.Course), shard.Hop{Node: g.Last, TTL: last.TTL + f.Gap - g.Gap}))
		}
	}
	return courses
}

// fansOut reports whether the flows pass one of the fault's routers, and spread so widely that they cannot have shown every branch.
func (d *detours) fansOut(flows []*shard.Detour) bool {
	// A router that only one flow has met hints at more.
	const hints = 3
	takers, near := map[shard.Node]*shard.Detour{}, false
	for _, f := range flows {
		for _, c := range d.courses(f) {
			near = near || f.Nears || d.around.Touches(c)
		}
		for _, h := range f.Course {
			if first, met := takers[h.Node]; !met {
				takers[h.Node] = f
			} else if first != f {
				takers[h.Node] = nil
			}
		}
	}
	maps.DeleteFunc(takers, func(_ shard.Node, only *shard.Detour) bool { return only == nil })
	return near && len(takers) >= hints
}

// flowsNeeded is how many must be traced round the fault. None is needed if that is another egress's uplink, which policy picks and no hash.
// No number will do if it is an uplink that no egress is seen to take, and this one's is not seen either.
func (d *detours) flowsNeeded(way shard.WayOut, flows []*shard.Detour) int {
	startsAt := func(w shard.WayOut) bool { return d.around.Before[shard.OriginNode(w.Site, w.Egress)] == 1 }
	showsUplink := func(f *shard.Detour) bool { return len(f.Course) > 1 && f.Course[1].TTL == f.Course[0].TTL+1 }
	leadsThere := func(f *shard.Detour) bool {
		return slices.ContainsFunc(f.Course, func(h shard.Hop) bool { return d.around.Before[h.Node] > 0 })
	}
	switch owned := slices.ContainsFunc(d.ways[way.Site], startsAt); {
	case owned && !slices.ContainsFunc(flows, leadsThere):
		return 0
	case !owned && startsAt(shard.WayOut{Site: way.Site}) && !slices.ContainsFunc(flows, showsUplink):
		return math.MaxInt
	}
	return fewestFlows
}

// measure counts each flow alike, since suspicion sends more probes down the worst.
func measure(flows []*shard.Detour) (loss, rttMs *float64) {
	var probed, lost, timed, ms float64
	for _, f := range flows {
		if f.Sent > 0 {
			probed, lost = probed+1, lost+float64(f.Lost)/float64(f.Sent)
		}
		if f.RTTMs > 0 {
			timed, ms = timed+1, ms+f.RTTMs
		}
	}
	if probed > 0 {
		loss = new(lost / probed)
	}
	if timed > 0 {
		rttMs = new(ms / timed)
	}
	return loss, rttMs
}

// Heaviest returns about so many of a table's rows, those of the listed prefixes with the most traffic first.
func (a *Atlas) Heaviest(t *affected.Table, limit int) []affected.Row {
	weights := make([]float64, t.Prefixes())
	for i := range a.lists.Targets {
		if at, found := t.Find(a.lists.Targets[i].Prefix); found {
			weights[at] = a.lists.Targets[i].Weight
		}
	}
	return t.Heaviest(weights, limit)
}

// StrayEgresses lists the egresses that are not believed, by site.
func (l Lookup) StrayEgresses() (all []api.StrayEgress) {
	for _, f := range l.Ask(&shard.Question{Topic: shard.AboutEgresses}) {
		all = append(all, f.Astray...)
	}
	slices.SortStableFunc(all, func(a, b api.StrayEgress) int { return cmp.Compare(a.Site, b.Site) })
	return all
}

// canSteerRound reports whether a verdict's fault lies in links or routers, so that a trace can be shown to avoid it.
func canSteerRound(v *verdict.Verdict) bool {
	places := affected.Places(v)
	return (v.State == verdict.Named || v.KeepsPlace()) && len(places) > 0 &&
		!slices.ContainsFunc(places, func(p verdict.Place) bool { return len(p.Links)+len(p.Routers) == 0 })
}

// faults returns the places, named or suspected, round which the shards are to map their egresses' ways.
func (h *Hub) faults() (places []verdict.Place) {
	for i := range h.Listed {
		if v := &h.Listed[i]; v.Open() {
			places = append(places, slices.DeleteFunc(affected.Places(v), func(p verdict.Place) bool { return len(p.Links)+len(p.Routers) == 0 })...)
		}
	}
	if places == nil || !h.centre.HasEgresses() {
		return nil
	}
	return places
}
