package flat

import "math/bits"

// Index finds a table's entries by a hash of their keys. A look-up waits for
// memory once or twice, where one in a large Go map does so four times. The zero Index is empty, and no id is 0.
type Index[ID ~uint32 | ~int32] struct {
	slots []indexSlot[ID]
	n     int
}

type indexSlot[ID ~uint32 | ~int32] struct {
	hash uint32
	id   ID
}

// Find returns the id with this hash for which is holds, or 0.
func (x *Index[ID]) Find(hash uint32, is func(ID) bool) ID {
	if x.n == 0 {
		return 0
	}
	for at := x.home(hash); ; at = x.after(at) {
		if s := x.slots[at]; s.id == 0 || s.hash == hash && is(s.id) {
			return s.id
		}
	}
}

// Guess returns the id that Find most likely would, or another, or 0. It is for fetching ahead.
func (x *Index[ID]) Guess(hash uint32) ID {
	if x.n == 0 {
		return 0
	}
	return x.slots[x.home(hash)].id
}

func (x *Index[ID]) home(hash uint32) int { return int(hash) & (len(x.slots) - 1) }
func (x *Index[ID]) after(at int) int     { return (at + 1) & (len(x.slots) - 1) }

// Reserve makes room for n ids in all.
func (x *Index[ID]) Reserve(n int) {
	const leastSlots = 16
	if 2*n <= len(x.slots) {
		return
	}
	old := x.slots
	*x = Index[ID]{slots: make([]indexSlot[ID], max(1<<bits.Len(uint(2*n-1)), leastSlots))}
	for _, s := range old {
		if s.id != 0 {
			x.Add(s.hash, s.id)
		}
	}
}

// Add takes an id that is not there yet.
func (x *Index[ID]) Add(hash uint32, id ID) {
	x.Reserve(x.n + 1)
	at := x.home(hash)
	for x.slots[at].id != 0 {
		at = x.after(at)
	}
	x.slots[at] = indexSlot[ID]{hash, id}
	x.n++
}

func (x *Index[ID]) slotOf(hash uint32, id ID) int {
	at := x.home(hash)
	for x.slots[at].id != id {
		at = x.after(at)
	}
	return at
}

// Renumber gives an entry that is there another id.
func (x *Index[ID]) Renumber(hash uint32, old, id ID) { x.slots[x.slotOf(hash, old)].id = id }

// Remove takes an id that is there, and adds again those that may have had to pass it.
func (x *Index[ID]) Remove(hash uint32, id ID) {
	for at := x.slotOf(hash, id); x.slots[at].id != 0; at = x.after(at) {
		s := x.slots[at]
		x.slots[at] = indexSlot[ID]{}
		x.n--
		if s.id != id {
			x.Add(s.hash, s.id)
		}
	}
}

// Clear empties the index, and keeps its room.
func (x *Index[ID]) Clear() {
	clear(x.slots)
	x.n = 0
}
