package host

import "hopscope/internal/tier"

// FullMaps counts this node's copies that are refusing new flows.
func (h *Host) FullMaps() (count int) {
	for _, id := range tier.Askable() {
		if r := h.runner(id); r != nil && r.full.Load() {
			count++
		}
	}
	return count
}
