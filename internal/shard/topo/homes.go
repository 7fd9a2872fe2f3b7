package topo

import "slices"

// joinHome records that last is an address of the router that serves dest.
func (m *Map) joinHome(dest DestID, last AddrID) {
	d := &m.Dests[dest]
	if d.Last == 0 {
		d.Last = last
	}
	keep, join := &m.Addrs[d.Last], &m.Addrs[last]
	if keep.Home == join.Home {
		return
	}
	// No router has so many addresses. Something else answers in the destinations' place.
	const mostHousemates = 256
	joining := m.Housemates(last)
	if len(joining)+len(m.Housemates(d.Last)) > mostHousemates {
		return
	}
	for _, a := range joining {
		m.Addrs[a].Home = keep.Home
	}
	keep.NextHome, join.NextHome = join.NextHome, keep.NextHome
}

// Housemates returns the address and all others that share its Home.
func (m *Map) Housemates(id AddrID) []AddrID {
	ring := []AddrID{id}
	for a := m.Addrs[id].NextHome; a != id; a = m.Addrs[a].NextHome {
		ring = append(ring, a)
	}
	return ring
}

// hasLeft reports whether the destination's flows now reach it only by other addresses than its Last. It may have moved.
func (m *Map) hasLeft(dest DestID) bool {
	last := m.Dests[dest].Last
	return !slices.ContainsFunc(m.DestFlows(dest), func(id FlowID) bool { return m.LastRouter(&m.Flows[id].Path) == last }) && m.lastBefore(dest) != 0
}

// reviewHomes breaks up the homes that a destination has left, and joins again what today's paths join.
func (m *Map) reviewHomes() {
	doubted := map[AddrID]bool{}
	for id := DestID(1); int(id) < len(m.Dests); id++ {
		if last := m.Dests[id].Last; last != 0 && !doubted[last] && m.hasLeft(id) {
			for _, a := range m.Housemates(last) {
				doubted[a], m.Addrs[a].Home, m.Addrs[a].NextHome = true, a, a
			}
		}
	}
	for id := DestID(1); len(doubted) > 0 && int(id) < len(m.Dests); id++ {
		if !doubted[m.Dests[id].Last] {
			continue
		}
		if m.hasLeft(id) {
			m.Dests[id].Last = 0
		}
		for _, flow := range m.DestFlows(id) {
			if last := m.LastRouter(&m.Flows[flow].Path); last != 0 {
				m.joinHome(id, last)
			}
		}
	}
}
