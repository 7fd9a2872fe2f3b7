package state

// HasFleet reports whether any site has agents. Imports then make nothing fresh.
func (s *State) HasFleet() bool {
	for _, site := range s.Sites {
		if site.Live {
			return true
		}
	}
	return false
}
