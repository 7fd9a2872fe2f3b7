package topo

import (
	"cmp"
	"slices"

	"hopscope/internal/base/flat"
)

// An edit may shift so many entries of its list. Past that, the list's edits are merged in together,
// or a flood of flows down one path would take the square of its size.
const mostShifted = 2048

// listEdit is a flow that joins or leaves one list of an index.
type listEdit struct {
	list  uint32
	flow  FlowID
	joins bool
}

// Retrace runs do, which may add, trace and remove many flows, and then
// brings the lists of flows up to date. Do must not read those.
func (m *Map) Retrace(do func()) {
	m.retracing = true
	do()
	m.retracing = false
	m.applyEdits()
}

// relist puts a flow on the lists of its site and its destination, or takes it off.
func (m *Map) relist(id FlowID, joins bool) {
	f := &m.Flows[id]
	m.siteEdits = append(m.siteEdits, listEdit{uint32(f.Site), id, joins})
	m.destEdits = append(m.destEdits, listEdit{uint32(f.Dest), id, joins})
	if !m.retracing {
		m.applyEdits()
	}
}

// reindex moves a flow from the lists of one path to those of another.
func (m *Map) reindex(id FlowID, from, to []LinkID) {
	for _, l := range from {
		if !slices.Contains(to, l) {
			m.linkEdits = append(m.linkEdits, listEdit{uint32(l), id, false})
		}
	}
	for _, l := range to {
		if !slices.Contains(from, l) {
			m.linkEdits = append(m.linkEdits, listEdit{uint32(l), id, true})
		}
	}
	if was, is := m.end(from), m.end(to); was != is {
		m.endEdits = append(m.endEdits, listEdit{uint32(was), id, false}, listEdit{uint32(is), id, is != 0})
	}
	if !m.retracing {
		m.applyEdits()
	}
}

func (m *Map) end(links []LinkID) AddrID {
	if len(links) == 0 {
		return 0
	}
	return m.Links[links[len(links)-1]].Far
}

func (m *Map) applyEdits() {
	m.siteEdits, m.destEdits = applyAll(&m.siteLists, m.siteEdits), applyAll(&m.destFlows, m.destEdits)
	m.endEdits, m.linkEdits = applyAll(&m.endFlows, m.endEdits), applyAll(&m.linkFlows, m.linkEdits)
}

// applyAll returns the edits, emptied.
func applyAll(lists *flat.Lists[FlowID], edits []listEdit) []listEdit {
	e := editor{lists: lists}
	for _, edit := range edits {
		e.apply(edit)
	}
	e.finish()
	return edits[:0]
}

// editor changes sorted lists.
type editor struct {
	lists *flat.Lists[FlowID]
	// held has, for each list with an edit that would shift too much, that one and all that came after.
	held map[uint32][]listEdit
}

func (e *editor) apply(edit listEdit) {
	list := e.lists.At(edit.list)
	switch n := len(list); {
	case n > mostShifted && (e.held[edit.list] != nil || edit.flow < list[n-mostShifted]):
		if e.held == nil {
			e.held = map[uint32][]listEdit{}
		}
		e.held[edit.list] = append(e.held[edit.list], edit)
	case edit.joins:
		e.lists.Add(edit.list, edit.flow)
	default:
		e.lists.Remove(edit.list, edit.flow)
	}
}

func (e *editor) finish() {
	for id, edits := range e.held {
		slices.SortStableFunc(edits, func(a, b listEdit) int { return cmp.Compare(a.flow, b.flow) })
		old := e.lists.At(id)
		list := make([]FlowID, 0, len(old)+len(edits))
		for i, edit := range edits {
			if i+1 < len(edits) && edits[i+1].flow == edit.flow {
				continue // The last word counts.
			}
			at, found := slices.BinarySearch(old, edit.flow)
			if list = append(list, old[:at]...); edit.joins {
				list = append(list, edit.flow)
			}
			if old = old[at:]; found {
				old = old[1:]
			}
		}
		e.lists.Set(id, append(list, old...))
	}
}
