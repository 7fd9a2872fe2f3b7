package topo

import (
	"slices"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/evidence"
)

// A live flow is its agent and its tuple. Each start of the agent that defines it gives it another name.
//
//   - Every name resolves to the flow, so a backlog counts on it whichever start sent it.
//   - The leading name is the one in Flow. Orders use it, and only its retirement retires the flow.
//   - The other names are in State.Former.

// mostNames bounds the former names of one flow.
const mostNames = 64

// A Name is what one start of an agent calls a flow.
type Name struct {
	Incarnation uint64
	Ref         evidence.Ref
	Retired     bool
}

func (f *Flow) name() Name { return Name{f.Incarnation, f.Ref, f.Retired} }

func (f *Flow) setName(n Name) { f.Incarnation, f.Ref, f.Retired = n.Incarnation, n.Ref, n.Retired }

// Names returns all of a live flow's names, the leading one last.
func (m *Map) Names(id FlowID) []Name {
	names := slices.Clip(m.Former[id])
	if f := &m.Flows[id]; f.Ref != noRef {
		names = append(names, f.name())
	}
	return names
}

func ownedHash(agent AgentID, t Tuple) uint32 { return flat.Hash(uint64(t.Hash()), uint64(agent), 0) }

// Find returns the agent's flow with this tuple, or 0. A live one goes before one from a file.
func (m *Map) Find(agent AgentID, t Tuple) FlowID {
	if id := m.findLive(agent, t); id != 0 {
		return id
	}
	return m.findRecorded(agent, t, false)
}

// findLive picks by state alone among the twins that a stored map from before adoption may hold.
func (m *Map) findLive(agent AgentID, t Tuple) (best FlowID) {
	m.owned.Find(ownedHash(agent, t), func(id FlowID) bool {
		f, b := &m.Flows[id], &m.Flows[best]
		if f.Agent == agent && f.Tuple == t && (best == 0 || b.Shadowed && !f.Shadowed || b.Shadowed == f.Shadowed && id > best) {
			best = id
		}
		return false
	})
	return best
}

// adopt gives a flow one more name, which leads unless the same start has given it a later one.
func (m *Map) adopt(id FlowID, name Name, leads bool) {
	f := m.edit(id)
	m.bind(f.Agent, name, id)
	if leads && (name.Incarnation != f.Incarnation || name.Ref > f.Ref) || f.Ref == noRef {
		name = m.lead(id, name)
	}
	former := slices.Clip(m.Former[id])
	if name.Ref != noRef {
		former = append(former, name)
	}
	if len(former) > mostNames {
		m.unbind(f.Agent, former[0])
		former = former[1:]
	}
	m.setFormer(id, former)
}

// lead makes a name the leading one, and returns the one that it replaces.
func (m *Map) lead(id FlowID, name Name) Name {
	f := m.edit(id)
	was := f.name()
	f.setName(name)
	m.pairMirror(id)
	m.Edits++
	return was
}

// Lead has the names that one start of an agent has given go before those of its other starts.
func (m *Map) Lead(agent AgentID, incarnation uint64) {
	if len(m.Former) == 0 {
		return
	}
	m.agentFlows[agent].Iterate(func(id uint32) bool {
		m.LeadFlow(FlowID(id), incarnation)
		return true
	})
}

// LeadFlow is Lead for one flow.
func (m *Map) LeadFlow(id FlowID, incarnation uint64) {
	former, latest := m.Former[id], -1
	for at, name := range former {
		if name.Incarnation == incarnation && (latest < 0 || name.Ref > former[latest].Ref) {
			latest = at
		}
	}
	if f := &m.Flows[id]; latest < 0 || f.Incarnation == incarnation && f.Ref != noRef && f.Ref > former[latest].Ref {
		return
	}
	was := m.lead(id, former[latest])
	if former = slices.Delete(slices.Clone(former), latest, latest+1); was.Ref != noRef {
		former = append(former, was)
	}
	m.setFormer(id, former)
}

// RetireName takes an agent's word that it will not use a ref again, and reports whether that retires the flow.
func (m *Map) RetireName(id FlowID, incarnation uint64, ref evidence.Ref) bool {
	if m.Flows[id].Leads(incarnation, ref) {
		m.Retire(id)
		return true
	}
	former := slices.Clone(m.Former[id])
	for i := range former {
		former[i].Retired = former[i].Retired || former[i].Incarnation == incarnation && former[i].Ref == ref
	}
	m.setFormer(id, former)
	return false
}

// Leads reports whether this is the flow's leading name.
func (f *Flow) Leads(incarnation uint64, ref evidence.Ref) bool {
	return f.Incarnation == incarnation && f.Ref == ref
}

// ForgetNames drops the former names of the starts that are over.
func (m *Map) ForgetNames(over func(agent AgentID, incarnation uint64) bool) {
	for id := range m.Former {
		agent := m.Flows[id].Agent
		m.dropFormer(id, func(name Name) bool { return over(agent, name.Incarnation) })
	}
}

// disown takes a ref from its flow, since another has been defined under it.
func (m *Map) disown(id FlowID, incarnation uint64, ref evidence.Ref) {
	if m.RetireName(id, incarnation, ref) {
		f := m.edit(id)
		m.unbind(f.Agent, f.name())
		f.Ref = noRef
		return
	}
	m.dropFormer(id, func(name Name) bool { return name.Incarnation == incarnation && name.Ref == ref })
}

func (m *Map) dropFormer(id FlowID, drops func(Name) bool) {
	var kept []Name
	for _, name := range m.Former[id] {
		if drops(name) {
			m.unbind(m.Flows[id].Agent, name)
		} else {
			kept = append(kept, name)
		}
	}
	m.setFormer(id, kept)
}

func (m *Map) setFormer(id FlowID, names []Name) {
	switch {
	case len(names) == 0:
		delete(m.Former, id)
	case m.Former == nil:
		m.Former = map[FlowID][]Name{id: names}
	default:
		m.Former[id] = names
	}
}

func (m *Map) bind(agent AgentID, name Name, id FlowID) {
	key := sessionKey{agent, name.Incarnation}
	if m.sessions[key] == nil {
		m.sessions[key] = new(Refs)
	}
	m.sessions[key].Set(name.Ref, id)
}

func (m *Map) unbind(agent AgentID, name Name) {
	key := sessionKey{agent, name.Incarnation}
	if m.sessions[key].delete(name.Ref); m.sessions[key].n == 0 {
		delete(m.sessions, key)
	}
}
