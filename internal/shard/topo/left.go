package topo

// leaves reports whether a path shows that a flow no longer takes link i of its old one: another router
// answers at either end, or the destination comes sooner. A hop that merely did not answer shows nothing.
func (m *Map) leaves(old *Path, i int, next *Path) bool {
	if next.Reached && next.Hops() < int(old.TTL[i]) {
		return true
	}
	for end := max(i-1, 0); end <= i; end++ {
		if at := next.IndexOfTTL(old.TTL[end]); at >= 0 && m.Links[next.Link[at]].Far != m.Links[old.Link[end]].Far {
			return true
		}
	}
	return false
}
