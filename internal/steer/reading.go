package steer

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
)

// way is what is known of one way out to one prefix.
type way struct {
	// own has the probes to the prefix. Few are sent to each, so pooled adds those to its neighbours that fare alike.
	own, pooled history
	// rttMs is 0 if unknown.
	rttMs float64
	// crosses has the faults on the way to it, or to a neighbour.
	crosses []string
	noRoute bool
}

// paused reports whether a way that had answers has lately been sent no probes.
func (w *way) paused() bool { return w.pooled.recent().sent == 0 && w.own.whole().answered() }

// destination is one prefix in a reading.
type destination struct {
	*api.PrefixWays
	traffic way
	by      map[string]*way
	// inside has the other rows that lie within it.
	inside []*destination
}

// way returns one with no probes for an egress that has none.
func (d *destination) way(egress string) *way {
	if w := d.by[egress]; w != nil {
		return w
	}
	return new(way)
}

// reading is one answer of the cluster's, with its probes pooled.
type reading struct {
	*api.SiteWays
	// all is heaviest first.
	all      []*destination
	byPrefix map[netip.Prefix]*destination
	faults   map[string]api.Fault
}

// neighbours are the prefixes that one way reaches through one last router. Routes lead to routers, so those share most of their path.
type neighbours struct {
	lastRouter netip.Addr
	// alone is set instead if that router is silent.
	alone   netip.Prefix
	egress  string
	traffic bool
}

// neighbours leaves the way for the caller to set.
func (d *destination) neighbours() neighbours {
	if !d.LastRouter.IsValid() {
		return neighbours{alone: d.Prefix}
	}
	return neighbours{lastRouter: d.LastRouter}
}

func read(ways *api.SiteWays) *reading {
	r := &reading{SiteWays: ways, byPrefix: map[netip.Prefix]*destination{}, faults: map[string]api.Fault{}}
	for _, f := range ways.Faults {
		r.faults[f.ID] = f
	}
	groups := map[neighbours][]*way{}
	for i := range ways.Prefixes {
		row := &ways.Prefixes[i]
		d := &destination{PrefixWays: row, traffic: wayOf(row.Traffic), by: map[string]*way{}}
		r.all = append(r.all, d)
		r.byPrefix[row.Prefix] = d
		key := d.neighbours()
		key.egress, key.traffic = row.InUse, true
		groups[key] = append(groups[key], &d.traffic)
		key.traffic = false
		for egress, measured := range row.By {
			key.egress = egress
			d.by[egress] = new(wayOf(measured))
			groups[key] = append(groups[key], d.by[egress])
		}
	}
	for _, group := range groups {
		pool(group)
	}
	r.nest()
	return r
}

// nest gives each prefix those inside it, which follow it in the order of addresses.
func (r *reading) nest() {
	ordered := slices.SortedFunc(slices.Values(r.all), func(a, b *destination) int { return a.Prefix.Compare(b.Prefix) })
	for i, outer := range ordered {
		end := i + 1
		for end < len(ordered) && within(ordered[end].Prefix, outer.Prefix) {
			end++
		}
		outer.inside = ordered[i+1 : end]
	}
}

func within(inner, outer netip.Prefix) bool {
	return inner.Bits() > outer.Bits() && outer.Contains(inner.Addr())
}

func wayOf(w api.Way) way {
	return way{own: historyOf(w), rttMs: float64(w.RTTMs), crosses: w.Crosses, noRoute: w.NoRoute}
}

// pool lets neighbours share their probes. One that surely differs keeps to its own, so that a dead host moves no other prefix.
func pool(group []*way) {
	var all history
	for _, w := range group {
		all = all.plus(w.own)
	}
	var alike []*way
	var shared history
	var crosses []string
	for _, w := range group {
		w.pooled = w.own
		if !w.own.surelyAbove(all.minus(w.own)) {
			alike = append(alike, w)
			shared = shared.plus(w.own)
		}
		crosses = append(crosses, w.crosses...)
	}
	for _, w := range alike {
		if !shared.minus(w.own).surelyAbove(w.own) {
			w.pooled = shared
		}
	}
	slices.Sort(crosses)
	crosses = slices.Compact(crosses)
	for _, w := range group {
		w.crosses = crosses
	}
}

// worstNamed returns the named fault on any of the ways that loses most.
func (r *reading) worstNamed(ways ...*way) (worst api.Fault, found bool) {
	for _, w := range ways {
		for _, id := range w.crosses {
			if f := r.faults[id]; f.Named && (!found || f.Loss > worst.Loss) {
				worst, found = f, true
			}
		}
	}
	return worst, found
}

// unprobedHarm returns a fault on a way by which some kind of packet loses more than so much. The way's own probes may not show it.
func (r *reading) unprobedHarm(w *way, than count) (api.Fault, bool) {
	for _, id := range w.crosses {
		if f := r.faults[id]; f.Only != 0 && f.Loss > than.rate() {
			return f, true
		}
	}
	return api.Fault{}, false
}

// answers reports whether an egress has lately reached any prefix.
func (r *reading) answers(egress string) bool {
	return slices.ContainsFunc(r.all, func(d *destination) bool { return d.way(egress).own.recent().answered() })
}
