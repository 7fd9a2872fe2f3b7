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

// weighMemory needs mu.
func (h *Host) weighMemory() {
	if h.Memory == nil {
		return
	}
	was := h.strain.short
	h.strain.noteMemory(h.Memory())
	if h.strain.short && !was {
		h.Log.Warn("this node is near its --memory-limit, so its shards watch few new flows; add nodes or memory")
	} else if was && !h.strain.short {
		h.Log.Info("this node has memory for new flows again")
	}
}

// Short reports whether this node is too near its memory limit for its shards' maps to grow.
func (h *Host) Short() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.strain.short
}
