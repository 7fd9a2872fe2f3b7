package server

import "runtime"

// hashes maps one hash to another. At Kestrel size it has millions, and a look-up in Go's map waited for memory two or three times.
// Here it waits once, and warm lets a batch's look-ups wait together. The zero value is empty.
type hashes struct {
	// Parts grow one at a time, so that none takes long.
	parts [256]hashPart
}

type hashPart struct {
	slots []hashPair
	used  int
}

// hashPair is an empty slot if its key is 0.
type hashPair struct{ key, value uint64 }

// place returns a key as it is stored, its part, and where in that the search for it starts.
func (h *hashes) place(key uint64) (stored uint64, part *hashPart, at int) {
	part = &h.parts[key>>56]
	return key | 1, part, int(key>>1) & (len(part.slots) - 1)
}

// slot returns the slot that holds a key, or else the empty one that would. It is nil in a part that has none yet.
func (h *hashes) slot(key uint64) *hashPair {
	stored, part, at := h.place(key)
	if part.slots == nil {
		return nil
	}
	for part.slots[at].key != stored && part.slots[at].key != 0 {
		at = (at + 1) & (len(part.slots) - 1)
	}
	return &part.slots[at]
}

// warm brings the keys' slots into the cache. No branch waits for what it reads, so the processor fetches many at once.
func (h *hashes) warm(pairs []hashPair) {
	var sum uint64
	for _, p := range pairs {
		if _, part, at := h.place(p.key); part.slots != nil {
			sum += part.slots[at].key
		}
	}
	runtime.KeepAlive(sum)
}

func (h *hashes) get(key uint64) (value uint64, known bool) {
	if slot := h.slot(key); slot != nil && slot.key != 0 {
		return slot.value, true
	}
	return 0, false
}

func (h *hashes) set(p hashPair) {
	stored, part, _ := h.place(p.key)
	if 4*part.used >= 3*len(part.slots) {
		h.grow(part)
	}
	slot := h.slot(p.key)
	if slot.key == 0 {
		part.used++
	}
	*slot = hashPair{stored, p.value}
}

func (h *hashes) grow(part *hashPart) {
	const fewest = 8
	old := part.slots
	part.slots = make([]hashPair, max(fewest, 2*len(old)))
	for _, p := range old {
		if p.key != 0 {
			*h.slot(p.key) = p
		}
	}
}
