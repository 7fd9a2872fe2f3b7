package topo

// DefaultMostFlows takes about 1.3 GiB with all that a shard keeps beside it, and is nine times a shard's flows at 3,000 agents.
const DefaultMostFlows = 1 << 20

// admits reports whether there is room for one more flow. Files leave a quarter to the agents.
func (m *Map) admits(recorded bool) bool {
	room := m.MostFlows
	if recorded {
		room -= room / 4
	}
	if m.Ration > 0 {
		room = min(room, m.Ration)
	}
	if m.FlowCount() >= room {
		m.Refused = true
		return false
	}
	return true
}

// FlowCount is how many flows are on the map.
func (m *Map) FlowCount() int { return len(m.Flows) - 1 - len(m.Free) }
