package topo

// DefaultMostFlows takes about 1.3 GiB with all that a shard keeps beside it, and is nine times a shard's flows at 3,000 agents.
// Every copy of a shard must refuse the same flows, so it cannot follow a node's memory.
const DefaultMostFlows = 1 << 20

// admits reports whether there is room for one more flow. Files leave a quarter to the agents.
func (m *Map) admits(recorded bool) bool {
	room := m.MostFlows
	if recorded {
		room -= room / 4
	}
	if len(m.Flows)-1-len(m.Free) >= room {
		m.Refused = true
		return false
	}
	return true
}
