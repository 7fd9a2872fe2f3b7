package topo

import (
	"maps"
	"math"
	"slices"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/evidence"
)

// FreezeFlows returns the table of flows as it is now, to be written while the map goes on.
func (m *Map) FreezeFlows() *flat.Frozen[Flow] { return m.freezer.Freeze(m.Space, m.Flows) }

// edit returns a flow that is about to be changed. Every change must follow it.
func (m *Map) edit(id FlowID) *Flow {
	m.freezer.Edit(int(id))
	return &m.Flows[id]
}

// Refs returns the flows that one incarnation of an agent has defined.
func (m *Map) Refs(agent AgentID, incarnation uint64) *Refs {
	return m.sessions[sessionKey{agent, incarnation}]
}

// Define returns the flow that a live agent's definition names, adding it if its tuple is new for the agent.
// It returns 0 if the agent or the map has too many.
//
// A clone numbers its own flows under the same incarnation, until one of the two meets a conflict. So a ref follows its last
// definition. Traces that were put down to a flow with another destination would join unrelated routers for good.
func (m *Map) Define(agent AgentID, incarnation uint64, def *evidence.FlowDef) FlowID {
	switch id := m.Refs(agent, incarnation).Get(def.Ref); {
	case def.Ref == noRef:
		return 0
	case id != 0 && m.Flows[id].Tuple == TupleOf(def.Flow):
		return id
	case id != 0:
		m.disown(id, incarnation, def.Ref)
	}
	if m.full(agent, incarnation) {
		return 0
	}
	if id := m.findLive(agent, TupleOf(def.Flow)); id != 0 && !def.Loose && m.Flows[id].Site == m.Agents[agent].Site {
		m.adopt(id, Name{Incarnation: incarnation, Ref: def.Ref}, true)
		return id
	}
	return m.addFlow(Flow{
		Agent: agent, Incarnation: incarnation, Ref: def.Ref, Loose: def.Loose, Tuple: TupleOf(def.Flow),
	})
}

func (m *Map) full(agent AgentID, incarnation uint64) bool {
	// An agent that keeps restarting leaves flows behind for a while.
	const starts = 8
	refs := m.Refs(agent, incarnation)
	return refs != nil && refs.n >= evidence.MaxAgentFlows || m.agentFlows[agent].GetCardinality() >= starts*evidence.MaxAgentFlows
}

// Recall binds a name from before to the agent's flow with that tuple, unless its ref is in use.
// If there is no such flow, it adds and returns one.
func (m *Map) Recall(agent AgentID, name Name, tuple Tuple) FlowID {
	if m.Refs(agent, name.Incarnation).Get(name.Ref) != 0 || m.full(agent, name.Incarnation) {
		return 0
	}
	if id := m.findLive(agent, tuple); id != 0 {
		m.adopt(id, name, false)
		return 0
	}
	return m.addFlow(Flow{Agent: agent, Incarnation: name.Incarnation, Ref: name.Ref, Tuple: tuple, Retired: name.Retired, Shadowed: m.FindTuple(tuple) != 0})
}

// DefineRecorded is Define for a flow from a file, which is known by its fields.
func (m *Map) DefineRecorded(def *evidence.FlowDef) FlowID {
	agent, tuple := m.AddAgent(def.Agent, def.Site), TupleOf(def.Flow)
	if id := m.findRecorded(agent, tuple, def.Loose); id != 0 {
		return id
	}
	return m.addFlow(Flow{Agent: agent, Recorded: true, Loose: def.Loose, Tuple: tuple})
}

func (m *Map) findRecorded(agent AgentID, t Tuple, loose bool) FlowID {
	return m.recorded.Find(ownedHash(agent, t), func(id FlowID) bool {
		f := &m.Flows[id]
		return f.Agent == agent && f.Tuple == t && f.Loose == loose
	})
}

func (m *Map) addFlow(f Flow) FlowID {
	if !m.admits(f.Recorded) {
		return 0
	}
	f.Site, f.Dest = m.Agents[f.Agent].Site, m.addDest(f.Tuple.Dst)
	if n := len(m.Free); n > 0 {
		m.edit(m.Free[n-1])
	}
	id := claim(&m.Flows, &m.Free, f, inSpace[Flow](m))
	m.pairMirror(id)
	m.indexFlow(id)
	m.Edits++
	return id
}

// FindTuple returns the newest flow with this tuple that is not loose, or 0.
func (m *Map) FindTuple(t Tuple) FlowID {
	return m.tuples.Find(t.Hash(), func(id FlowID) bool { return m.Flows[id].Tuple == t })
}

// pairMirror finds the flow that runs the other way between two agents.
func (m *Map) pairMirror(id FlowID) {
	f := &m.Flows[id]
	if other := m.FindTuple(TupleOf(f.Tuple.Flow().Mirror())); other != 0 && !f.Loose && !f.Shadowed && !m.Flows[other].Retired {
		m.unpair(other)
		m.unpair(id)
		f.Mirror, m.Flows[other].Mirror = other, id
	}
}

// Reflect marks a flow as a way back, and as another shard's if guest is set.
func (m *Map) Reflect(id FlowID, guest bool) {
	if f := &m.Flows[id]; f.Guest != guest || f.Reflects == guest {
		f = m.edit(id)
		f.Reflects, f.Guest = !guest, guest
	}
}

func (m *Map) unpair(id FlowID) {
	f := m.edit(id)
	m.edit(f.Mirror).Mirror, f.Mirror = 0, 0
}

func (m *Map) indexFlow(id FlowID) {
	f := &m.Flows[id]
	if !f.Loose && !f.Shadowed {
		if older := m.FindTuple(f.Tuple); older != 0 {
			m.edit(older).Shadowed = true
			m.tuples.Remove(f.Tuple.Hash(), older)
		}
		m.tuples.Add(f.Tuple.Hash(), id)
	}
	if f.Recorded {
		m.recorded.Add(ownedHash(f.Agent, f.Tuple), id)
	} else {
		for _, name := range m.Names(id) {
			m.bind(f.Agent, name, id)
		}
	}
	if !f.Recorded && !f.Loose {
		m.owned.Add(ownedHash(f.Agent, f.Tuple), id)
	}
	m.agentFlows[f.Agent].Add(uint32(id))
	from := m.sources[f.Tuple.Src]
	if from == nil {
		from = map[AgentID]int{}
		m.sources[f.Tuple.Src] = from
	}
	from[f.Agent]++
	m.relist(id, true)
}

// Retire notes that the flow will not be probed again. Its evidence stays until Remove.
func (m *Map) Retire(id FlowID) {
	m.edit(id).Retired = true
	m.Edits++
}

// noRef is the ref of a flow whose own has been given to another.
const noRef evidence.Ref = math.MaxUint32

// Remove forgets the flow and frees its id.
func (m *Map) Remove(id FlowID) {
	f := m.edit(id)
	m.reindex(id, f.Path.Links(), nil)
	m.unpair(id)
	if !f.Loose && !f.Shadowed {
		m.tuples.Remove(f.Tuple.Hash(), id)
	}
	if f.Recorded {
		m.recorded.Remove(ownedHash(f.Agent, f.Tuple), id)
	} else {
		for _, name := range m.Names(id) {
			m.unbind(f.Agent, name)
		}
		delete(m.Former, id)
	}
	if !f.Recorded && !f.Loose {
		m.owned.Remove(ownedHash(f.Agent, f.Tuple), id)
	}
	m.agentFlows[f.Agent].Remove(uint32(id))
	from := m.sources[f.Tuple.Src]
	if from[f.Agent]--; from[f.Agent] == 0 {
		if delete(from, f.Agent); len(from) == 0 {
			delete(m.sources, f.Tuple.Src)
		}
	}
	m.relist(id, false)
	*f = Flow{}
	m.Free = append(m.Free, id)
	m.Edits++
}

// AgentsAt returns the agents that have flows from the address, in id order.
func (m *Map) AgentsAt(src IP) []AgentID { return slices.Sorted(maps.Keys(m.sources[src])) }

// IsSource reports whether there are any.
func (m *Map) IsSource(src IP) bool { return len(m.sources[src]) > 0 }
