package topo

import "hopscope/internal/model/evidence"

// ByEgress reports whether a flow was sent by an egress, or carries the replies of one that was. It then stands for no traffic.
func (m *Map) ByEgress(f *Flow) bool {
	if evidence.IsEgress(m.Agents[f.Agent].Name) {
		return true
	}
	return (f.Guest || f.Reflects) && evidence.IsEgress(m.Agents[m.Flows[f.Mirror].Agent].Name)
}
