package flat

// Notes is scratch space with a value for a few of many ids. It is much quicker than a map, and is cleared in no time. The zero Notes is empty.
type Notes[ID ~uint32 | ~int32, V any] struct {
	// places has one more than each id's place in entries. An old place may be another's by now.
	places  []int32
	entries []note[ID, V]
}

type note[ID, V any] struct {
	id    ID
	value V
}

// Get returns an id's value, if it has one.
func (n *Notes[ID, V]) Get(id ID) (value V, found bool) {
	if int(id) >= len(n.places) {
		return value, false
	}
	at := int(n.places[id])
	if at == 0 || at > len(n.entries) || n.entries[at-1].id != id {
		return value, false
	}
	return n.entries[at-1].value, true
}

// Set gives a value to an id, which must not be negative.
func (n *Notes[ID, V]) Set(id ID, value V) {
	if short := int(id) + 1 - len(n.places); short > 0 {
		n.places = append(n.places, make([]int32, short)...)
	}
	n.entries = append(n.entries, note[ID, V]{id, value})
	n.places[id] = int32(len(n.entries))
}

// Delete takes an id's value away.
func (n *Notes[ID, V]) Delete(id ID) {
	if int(id) < len(n.places) {
		n.places[id] = 0
	}
}

// Clear takes all values away, and keeps the room.
func (n *Notes[ID, V]) Clear() {
	clear(n.entries)
	n.entries = n.entries[:0]
}
