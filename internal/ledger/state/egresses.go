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

// HasEgresses is cheap where EgressCount is large, which is where controllers ask it every second.
func (s *State) HasEgresses() bool {
	for name, a := range s.Agents {
		if evidence.IsEgress(name) && !a.Retired {
			return true
		}
	}
	return false
}
