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

// LacksSite reports that agents have reported, and that none has done so from a site or is enrolled there.
func (s *State) LacksSite(name string) bool {
	for _, agent := range s.Agents {
		if agent.Site == name {
			return false
		}
	}
	for _, holder := range s.Holders {
		if holder.Site == name {
			return false
		}
	}
	return len(s.Agents) > 0
}
