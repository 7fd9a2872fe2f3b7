package topo

import (
	"math"
	"slices"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/clock"
)

// Idle counts the calls of Prune in a row that found an entry without flows.
type Idle uint8

// KeepIdle is how many such calls an entry outlasts.
const KeepIdle = 60

// freed marks an entry whose id may be used again.
const freed Idle = math.MaxUint8

// Free reports whether the entry stands for nothing.
func (i Idle) Free() bool { return i == freed }

// age notes one more call of Prune, and reports whether the entry is due to go.
func (i *Idle) age(used bool) bool {
	switch {
	case i.Free():
		return false
	case used:
		*i = 0
	default:
		*i = min(*i, KeepIdle) + 1
	}
	return *i > KeepIdle
}

// IDs names some entries of each table.
type IDs struct {
	Links  []LinkID
	Addrs  []AddrID
	Dests  []DestID
	Agents []AgentID
	Sites  []SiteID
}

// Prune frees the links, addresses, destinations and agents that have long had
// no flow, and returns them in id order.
// Whoever keeps tables by these ids must clear those entries before the map grows again.
func (m *Map) Prune() (gone IDs) {
	m.reviewHomes()
	gone.Links = m.spentLinks()
	m.removeLinks(gone.Links)
	for id := AddrID(1); int(id) < len(m.Addrs); id++ {
		if m.Addrs[id].Idle.age(m.CountFlows(id) > 0) && len(m.In(id)) == 0 {
			m.removeAddr(id)
			gone.Addrs = append(gone.Addrs, id)
		}
	}
	for id := DestID(1); int(id) < len(m.Dests); id++ {
		if d := &m.Dests[id]; d.Idle.age(len(m.DestFlows(id)) > 0) {
			m.dests.Remove(addrKey{ip: d.IP}.hash(), id)
			*d, gone.Dests = Dest{Idle: freed}, append(gone.Dests, id)
		} else if len(gone.Addrs) > 0 && m.Addrs[d.Last].Idle.Free() {
			d.Last = m.lastBefore(id)
		}
	}
	for id := AgentID(1); int(id) < len(m.Agents); id++ {
		if a := &m.Agents[id]; a.Idle.age(!m.agentFlows[id].IsEmpty()) {
			delete(m.agents, a.Name)
			*a, gone.Agents = Agent{Idle: freed}, append(gone.Agents, id)
		}
	}
	m.free.Links, m.free.Addrs = merged(m.free.Links, gone.Links), merged(m.free.Addrs, gone.Addrs)
	m.free.Dests, m.free.Agents = merged(m.free.Dests, gone.Dests), merged(m.free.Agents, gone.Agents)
	return gone
}

// PruneSites frees the sites that nothing on the map belongs to, and that have measured nothing since a time.
func (m *Map) PruneSites(since clock.Time) {
	used := make([]bool, len(m.Sites))
	for i := range m.Agents {
		used[m.Agents[i].Site] = true
	}
	for i := range m.Addrs {
		used[m.Addrs[i].Site] = true
	}
	var gone []SiteID
	for id := SiteID(1); int(id) < len(m.Sites); id++ {
		if site := &m.Sites[id]; site.Name != "" && !used[id] && len(m.SiteList(id)) == 0 && site.Newest < since {
			delete(m.sites, site.Name)
			*site, gone = Site{}, append(gone, id)
		}
	}
	m.free.Sites = merged(m.free.Sites, gone)
}

// spentLinks leaves a way into every address that a link starts at.
func (m *Map) spentLinks() []LinkID {
	spent, found := make([]bool, len(m.Links)), false
	for id := 1; id < len(m.Links); id++ {
		spent[id] = m.Links[id].Idle.age(len(m.LinkFlows(LinkID(id))) > 0)
		found = found || spent[id]
	}
	if !found {
		return nil
	}
	seen := make([]bool, len(m.Addrs))
	keepWayInto := func(addr AddrID) {
		for !seen[addr] {
			if seen[addr] = true; len(m.In(addr)) > 0 && !slices.ContainsFunc(m.In(addr), func(l LinkID) bool { return !spent[l] }) {
				spent[m.In(addr)[0]], addr = false, m.Links[m.In(addr)[0]].Near
			}
		}
	}
	for id := range m.Links {
		if !spent[id] {
			keepWayInto(m.Links[id].Near)
		}
	}
	var ids []LinkID
	for id := range spent {
		if spent[id] {
			ids = append(ids, LinkID(id))
		}
	}
	return ids
}

// removeLinks goes through each address's lists once, however many of its links go.
func (m *Map) removeLinks(ids []LinkID) {
	ends := map[AddrID]bool{}
	for _, id := range ids {
		l := m.Links[id]
		m.links.Remove(l.key().hash(), id)
		m.Links[id], ends[l.Near], ends[l.Far] = Link{Idle: freed}, true, true
	}
	free := func(l LinkID) bool { return m.Links[l].Idle.Free() }
	for addr := range ends {
		m.in.Set(uint32(addr), slices.DeleteFunc(slices.Clone(m.In(addr)), free))
		m.out.Set(uint32(addr), slices.DeleteFunc(slices.Clone(m.Out(addr)), free))
		var prev []AddrID
		for _, l := range m.In(addr) {
			if m.Links[l].Near != 0 && m.Links[l].Hidden == 0 {
				prev = append(prev, m.Links[l].Near)
			}
		}
		slices.Sort(prev)
		m.prev.Set(uint32(addr), prev)
		m.reviewHoles(addr)
	}
}

func (m *Map) removeAddr(id AddrID) {
	a := m.Addrs[id]
	if rest := m.Housemates(id)[1:]; len(rest) > 0 {
		m.Addrs[rest[len(rest)-1]].NextHome = a.NextHome
		if a.Home == id {
			for _, other := range rest {
				m.Addrs[other].Home = rest[0]
			}
		}
	}
	m.addrs.Remove(addrKey{a.IP, a.Site}.hash(), id)
	m.Addrs[id] = Addr{Home: id, NextHome: id, Idle: freed}
	m.addrReuses++
}

// lastBefore returns the last router of some flow to the destination, or 0.
func (m *Map) lastBefore(dest DestID) AddrID {
	for _, id := range m.DestFlows(dest) {
		if last := m.LastRouter(&m.Flows[id].Path); last != 0 {
			return last
		}
	}
	return 0
}

func merged[ID ~uint32](free, more []ID) []ID {
	if len(more) > 0 {
		free = append(free, more...)
		slices.Sort(free)
	}
	return free
}

// claim puts an entry in a table, under the highest free id or else a new one.
func claim[T any, ID ~uint32](table *[]T, free *[]ID, entry T, grow func([]T, int) []T) ID {
	id := ID(len(*table))
	if n := len(*free); n > 0 {
		id, *free = (*free)[n-1], (*free)[:n-1]
	} else {
		*table = grow(*table, len(*table)+1)
	}
	(*table)[id] = entry
	return id
}

// inSpace grows a large table of the map.
func inSpace[T any](m *Map) func([]T, int) []T {
	return func(table []T, n int) []T { return flat.Grow(m.Space, table, n) }
}

// Clear zeroes the given entries of a table, which need not have grown to hold them all.
func Clear[T any, ID ~uint32](table []T, ids []ID) {
	for _, id := range ids {
		if int(id) < len(table) {
			clear(table[id : id+1])
		}
	}
}
