package state

import "hopscope/internal/model/evidence"

// EgressCount counts the agents' egresses that are listed.
func (s *State) EgressCount() (n int) {
	for name, a := range s.Agents {
		if evidence.IsEgress(name) && !a.Retired {
			n++
		}
	}
	return n
}
