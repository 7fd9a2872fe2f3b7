package topo

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// LinksThen returns the links of a trace that is older than its flow's last: the first of some known paths that it fits, or else its own.
// They are kept from Prune as if a flow had just left them.
func (m *Map) LinksThen(id FlowID, t *evidence.Trace, at clock.Time, known ...[]LinkID) []LinkID {
	then := m.readTrace(m.Flows[id].Site, t, at)
	for _, links := range known {
		if m.fits(&then, links) {
			return links
		}
	}
	path := m.pathOf(&then, new(Path))
	for _, l := range path.Links() {
		m.Links[l].Idle = 0
	}
	return slices.Clone(path.Links())
}

// fits reports whether a route contradicts none of a path's hops.
func (m *Map) fits(r *route, links []LinkID) bool {
	ttl := 0
	for _, l := range links {
		ttl += int(m.Links[l].Hidden) + 1
		if addr := r.stops[ttl-1].addr; addr != 0 && addr != m.Links[l].Far || r.reached && ttl > r.n {
			return false
		}
	}
	return true
}

// Shown returns a bit for each TTL at which a trace has an address. One that reached its destination also shows all beyond.
func Shown(t *evidence.Trace) (hops uint64) {
	for i, h := range t.Hops {
		switch {
		case h.TTL == 0:
		case t.Reached && i == len(t.Hops)-1:
			hops |= ^uint64(0) << (h.TTL - 1)
		case h.Addr.IsValid() && h.Flags&evidence.PerPacket == 0:
			hops |= 1 << (h.TTL - 1)
		}
	}
	return hops
}

// Apart returns a bit for each TTL that tells two paths apart: by their addresses, or else by their lengths.
func (m *Map) Apart(a, b []LinkID) uint64 {
	one, other := m.routeAlong(a), m.routeAlong(b)
	if differs, _ := one.compare(&other); differs != 0 {
		return differs
	}
	return (uint64(1)<<one.n - 1) ^ (uint64(1)<<other.n - 1)
}

func (m *Map) routeAlong(links []LinkID) (r route) {
	for _, l := range links {
		r.n += int(m.Links[l].Hidden) + 1
		r.stops[r.n-1].addr = m.Links[l].Far
	}
	return r
}
