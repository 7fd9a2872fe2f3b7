package topo

// A router that limits its replies leaves holes in traces, which can take minutes to fill.

// Skips reports whether a link hides a router that other traces show: one of those comes to its far end across fewer hidden hops.
func (m *Map) Skips(id LinkID) bool {
	l := &m.Links[id]
	return l.Hidden > 0 && l.Hidden > m.leastHidden(l.Far)
}

func (m *Map) leastHidden(far AddrID) uint8 {
	least := uint8(maxTTL)
	for _, id := range m.in[far] {
		if least = min(least, m.Links[id].Hidden); least == 0 {
			break
		}
	}
	return least
}

// SkippingFlows yields, once each, the flows with a link that Skips.
func (m *Map) SkippingFlows(yield func(FlowID) bool) {
	var lists [][]FlowID
	for far, in := range m.in {
		if len(in) < 2 {
			continue
		}
		least := m.leastHidden(AddrID(far))
		for _, id := range in {
			if m.Links[id].Hidden > least {
				lists = append(lists, m.linkFlows[id])
			}
		}
	}
	if lists != nil {
		m.Union(lists...).Iterate(func(id uint32) bool { return yield(FlowID(id)) })
	}
}
