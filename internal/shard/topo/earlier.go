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
		if amends(t) || m.fits(&then, links) {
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
