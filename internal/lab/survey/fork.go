package survey

// Fork returns the same map for another goroutine to use.
func (m *Map) Fork() *Map { return &Map{Graph: m.Graph, net: m.net} }
