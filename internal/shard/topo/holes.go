package topo

// A router that limits its replies leaves holes in traces, which can take minutes to fill.

// Skips reports whether a link hides a router that other traces show: one of those comes to its far end across fewer hidden hops.
func (m *Map) Skips(id LinkID) bool {
	l := &m.Links[id]
	return l.Hidden > 0 && l.Hidden > m.leastHidden[l.Far]
}

// reviewHoles follows a change to the links that end at an address.
func (m *Map) reviewHoles(far AddrID) {
	least := uint8(maxTTL)
	for _, id := range m.In(far) {
		least = min(least, m.Links[id].Hidden)
		if least == 0 {
			break
		}
	}
	if least != m.leastHidden[far] && len(m.In(far)) > 0 {
		m.reviewed = append(m.reviewed, far)
	}
	m.leastHidden[far] = least
}

// Reskipped yields the flows with a link whose Skips may have changed since the last call. It has one reader.
func (m *Map) Reskipped(yield func(FlowID) bool) {
	reviewed := m.reviewed
	m.reviewed = nil
	for _, far := range reviewed {
		for _, link := range m.In(far) {
			if m.Links[link].Hidden == 0 {
				continue
			}
			for _, id := range m.LinkFlows(link) {
				if !yield(id) {
					return
				}
			}
		}
	}
}
