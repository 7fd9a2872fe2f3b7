package topo

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"hopscope/internal/base/flat"
	"hopscope/internal/base/parallel"
	"hopscope/internal/model/clock"
)

// State is all that a checkpoint must hold. Only this package writes to it.
type State struct {
	Sites  []Site
	Agents []Agent
	Dests  []Dest
	Addrs  []Addr
	Links  []Link
	Flows  []Flow
	Free   []FlowID
	// Former holds the names of a live flow that do not lead, oldest first. The lists are replaced, never changed.
	Former map[FlowID][]Name
	// Edits counts the changes to flows and paths, so readers can skip a rescan.
	Edits uint64
}

// Clone returns a copy that shares nothing.
func (s *State) Clone() State {
	return State{
		slices.Clone(s.Sites), slices.Clone(s.Agents), slices.Clone(s.Dests), slices.Clone(s.Addrs),
		slices.Clone(s.Links), slices.Clone(s.Flows), slices.Clone(s.Free), maps.Clone(s.Former), s.Edits,
	}
}

// Map is the state with its indexes. Every index is a function of the state
// alone, in id order, so a restored map behaves as the original does.
type Map struct {
	State
	// Space holds the large tables, and those that others keep beside them.
	Space *flat.Space
	// MostFlows bounds the map, and so does Ration unless it is 0. Refused is set when it turns a flow away, and is for the reader to clear.
	MostFlows, Ration int
	Refused           bool

	sites  map[string]SiteID
	agents map[string]AgentID
	dests  flat.Index[DestID]
	addrs  flat.Index[AddrID]
	links  flat.Index[LinkID]
	tuples flat.Index[FlowID]
	// owned finds a live flow by its agent and tuple.
	owned    flat.Index[FlowID]
	sessions map[sessionKey]*Refs
	recorded flat.Index[FlowID]
	// sources counts each agent's flows from an address.
	sources map[IP]map[AgentID]int

	agentFlows                                []*roaring.Bitmap
	linkFlows, endFlows, destFlows, siteLists flat.Lists[FlowID]

	in, out flat.Lists[LinkID]
	prev    flat.Lists[AddrID]
	// leastHidden is the fewest hidden hops of any link into each address. It has changed at those in reviewed.
	leastHidden []uint8
	reviewed    []AddrID
	// free lists the unused ids, in order. Those of flows are part of the state.
	free IDs
	// addrReuses counts the addresses that have lost their ids, or taken such an id.
	addrReuses uint64
	upset      []AddrID
	freezer    flat.Freezer[Flow]
	// These edits wait until the end of Retrace.
	linkEdits, siteEdits, destEdits, endEdits []listEdit
	retracing                                 bool
}

type addrKey struct {
	ip   IP
	site SiteID
}

// linkKey packs a link's ends and its hidden hops.
type linkKey uint64

func (l Link) key() linkKey { return linkKey(l.Near)<<36 | linkKey(l.Far)<<8 | linkKey(l.Hidden) }

type sessionKey struct {
	agent       AgentID
	incarnation uint64
}

// New returns an empty map.
func New() *Map {
	return Restore(State{
		Sites: make([]Site, 1), Agents: make([]Agent, 1), Dests: make([]Dest, 1),
		Addrs: make([]Addr, 1), Links: make([]Link, 1), Flows: make([]Flow, 1),
	})
}

// Restore takes over s and rebuilds the indexes.
func Restore(s State) *Map { return RestoreIn(new(flat.Space), s) }

// RestoreIn is Restore for tables that lie in the given space.
func RestoreIn(space *flat.Space, s State) *Map {
	m := &Map{
		State: s, Space: space, MostFlows: DefaultMostFlows, sites: map[string]SiteID{}, agents: map[string]AgentID{},
		sessions: map[sessionKey]*Refs{}, sources: map[IP]map[AgentID]int{},
	}
	m.dests.Reserve(len(s.Dests))
	for id := range s.Sites {
		m.indexSite(SiteID(id))
	}
	for id := range s.Agents {
		m.indexAgent(AgentID(id))
	}
	for id := range s.Dests {
		m.indexDest(DestID(id))
	}
	for id := range s.Addrs {
		m.indexAddr(AddrID(id))
	}
	// These fill different indexes.
	parallel.Beside(m.indexFlows, m.indexLinks, m.indexPaths)
	m.reviewed = nil
	return m
}

func (m *Map) indexFlows() {
	m.tuples.Reserve(len(m.Flows))
	m.Retrace(func() {
		for id := range FlowID(len(m.Flows)) {
			if m.Flows[id].Agent != 0 {
				m.indexFlow(id)
			}
		}
	})
}

func (m *Map) indexLinks() {
	m.links.Reserve(len(m.Links))
	for id := range LinkID(len(m.Links)) {
		m.indexLink(id)
	}
}

func (m *Map) indexPaths() {
	byLink := make([]uint32, len(m.Links))
	for id := range m.Flows {
		for _, l := range m.Flows[id].Path.Links() {
			byLink[l]++
		}
	}
	m.linkFlows.Reserve(byLink)
	for id := range FlowID(len(m.Flows)) {
		links := m.Flows[id].Path.Links()
		for _, l := range links {
			m.linkFlows.Add(uint32(l), id)
		}
		if end := m.end(links); end != 0 {
			m.endFlows.Add(uint32(end), id)
		}
	}
}

func (m *Map) indexSite(id SiteID) {
	m.siteLists.Grow(len(m.Sites))
	if name := m.Sites[id].Name; name != "" {
		m.sites[name] = id
	} else if id != 0 {
		m.free.Sites = append(m.free.Sites, id)
	}
}

func (m *Map) indexAgent(id AgentID) {
	m.agentFlows = Grown(m.agentFlows, len(m.Agents))
	m.agentFlows[id] = roaring.New()
	if a := &m.Agents[id]; a.Idle.Free() {
		m.free.Agents = append(m.free.Agents, id)
	} else if id != 0 {
		m.agents[a.Name] = id
	}
}

func (m *Map) indexDest(id DestID) {
	m.destFlows.Grow(len(m.Dests))
	if d := &m.Dests[id]; d.Idle.Free() {
		m.free.Dests = append(m.free.Dests, id)
	} else if id != 0 {
		m.dests.Add(addrKey{ip: d.IP}.hash(), id)
	}
}

func (m *Map) indexAddr(id AddrID) {
	n := len(m.Addrs)
	m.endFlows.Grow(n)
	m.prev.Grow(n)
	m.in.Grow(n)
	m.out.Grow(n)
	m.leastHidden = Grown(m.leastHidden, n)
	if a := &m.Addrs[id]; a.Idle.Free() {
		m.free.Addrs = append(m.free.Addrs, id)
	} else if id != 0 {
		m.addrs.Add(addrKey{a.IP, a.Site}.hash(), id)
	}
}

func (m *Map) indexLink(id LinkID) {
	l := m.Links[id]
	if l.Idle.Free() {
		m.free.Links = append(m.free.Links, id)
	}
	if l.Far == 0 {
		return
	}
	m.links.Add(l.key().hash(), id)
	m.in.Add(uint32(l.Far), id)
	if len(m.In(l.Far)) == 1 || l.Hidden < m.leastHidden[l.Far] {
		m.reviewHoles(l.Far)
	}
	if l.Near != 0 {
		m.out.Add(uint32(l.Near), id)
	}
	if l.Near != 0 && l.Hidden == 0 {
		m.prev.Add(uint32(l.Far), l.Near)
	}
}

// AddAgent returns the agent's id, adding the agent or moving it to site if need be.
// An empty site leaves a known agent where it is.
func (m *Map) AddAgent(name, site string) AgentID {
	id := m.agents[name]
	if id == 0 {
		id = claim(&m.Agents, &m.free.Agents, Agent{Name: name}, Grown)
		m.indexAgent(id)
	}
	m.Agents[id].Idle = 0
	if site != "" {
		m.Agents[id].Site = m.addSite(site)
	}
	return id
}

func (m *Map) addSite(name string) SiteID {
	if m.sites[name] == 0 {
		m.indexSite(claim(&m.Sites, &m.free.Sites, Site{Name: name}, Grown))
	}
	return m.sites[name]
}

func (m *Map) addDest(ip IP) DestID {
	id := m.findDest(ip)
	if id == 0 {
		id = claim(&m.Dests, &m.free.Dests, Dest{IP: ip}, inSpace[Dest](m))
		m.indexDest(id)
	}
	return id
}

func (m *Map) addAddr(key addrKey) AddrID {
	id := m.findAddr(key)
	if id == 0 {
		if len(m.free.Addrs) > 0 {
			m.addrReuses++
		}
		id = claim(&m.Addrs, &m.free.Addrs, Addr{IP: key.ip, Site: key.site}, Grown)
		m.Addrs[id].Home, m.Addrs[id].NextHome = id, id
		m.indexAddr(id)
	}
	return id
}

func (m *Map) addLink(l Link) LinkID {
	id := m.findLink(l.key())
	if id == 0 {
		id = claim(&m.Links, &m.free.Links, l, inSpace[Link](m))
		m.linkFlows.Grow(len(m.Links))
		m.indexLink(id)
	}
	return id
}

// Heard notes that the agent measured something at t.
func (m *Map) Heard(id AgentID, t clock.Time) {
	a := &m.Agents[id]
	a.Newest = max(a.Newest, t)
	m.Sites[a.Site].Newest = max(m.Sites[a.Site].Newest, t)
}

// Answered notes that the destination has replied.
func (m *Map) Answered(id DestID) { m.Dests[id].Answers = true }

// FindAgent returns the id of the named agent, or 0.
func (m *Map) FindAgent(name string) AgentID { return m.agents[name] }

// FindDest returns the id of a probed address, or 0.
func (m *Map) FindDest(a netip.Addr) DestID { return m.findDest(IPOf(a)) }

// FindAddr returns the id of a router address, or 0.
func (m *Map) FindAddr(a netip.Addr) AddrID {
	if id := m.findAddr(addrKey{ip: IPOf(a)}); id != 0 || !a.IsPrivate() {
		return id
	}
	for site := range m.Sites {
		if id := m.findAddr(addrKey{IPOf(a), SiteID(site)}); id != 0 {
			return id
		}
	}
	return 0
}

// AddrReuses changes whenever an id comes to stand for another address, or for none. A checkpoint does not hold it.
func (m *Map) AddrReuses() uint64 { return m.addrReuses }

// Addr returns the address with this id, or the zero Addr for 0.
func (m *Map) Addr(id AddrID) netip.Addr { return m.Addrs[id].IP.Addr() }

// In returns the links that end at the address. Like every index, it must not be changed, and holds until the map changes.
func (m *Map) In(id AddrID) []LinkID { return m.in.At(uint32(id)) }

// Out returns the links that start at the address.
func (m *Map) Out(id AddrID) []LinkID { return m.out.At(uint32(id)) }

// Prev returns the addresses that come right before this one, in id order.
func (m *Map) Prev(id AddrID) []AddrID { return m.prev.At(uint32(id)) }

// FindLink returns the id of a link, or 0.
func (m *Map) FindLink(near, far AddrID, hidden uint8) LinkID {
	return m.findLink(Link{Near: near, Far: far, Hidden: hidden}.key())
}

// FindSite returns the id of the named site, or 0.
func (m *Map) FindSite(name string) SiteID { return m.sites[name] }

// FindAddrs appends the ids of a router address. A private gateway has one for each site that uses it.
func (m *Map) FindAddrs(ids []AddrID, a netip.Addr) []AddrID {
	sites := 1
	if a.IsPrivate() {
		sites = len(m.Sites)
	}
	for site := range sites {
		if id := m.findAddr(addrKey{IPOf(a), SiteID(site)}); id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// NoteElsewhere notes that another shard has a recorded flow to an address, if this one has any.
func (m *Map) NoteElsewhere(dest netip.Addr, shard uint8) {
	if id := m.FindDest(dest); id != 0 {
		m.Dests[id].Elsewhere |= 1 << shard
	}
}
