// Package table has hash tables for the hottest look-ups. One waits for memory once, where a large Go map does so three times,
// and the collector need not read a table whose values hold no pointers. See journal/dense-lanes.md.
package table

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
)

// A Table maps numbers below 1<<64-1 to values. Its zero value is empty. Any number of goroutines may read it while none writes.
type Table[V any] struct {
	slots []slot[V]
	n     int
}

type slot[V any] struct {
	// key is 1 more than the caller's, and 0 in a free slot.
	key   uint64
	value V
}

// seed keeps senders from choosing keys that collide.
var seed = rand.Uint64()

// find returns the slot of a stored key, or the free one that it would take.
func (t *Table[V]) find(stored uint64) *slot[V] {
	high, low := bits.Mul64(stored^seed, 0x9e3779b97f4a7c15)
	mask := uint64(len(t.slots) - 1)
	for at := (high ^ low) * 0xd6e8feb86659fd93 >> 32; ; at++ {
		if s := &t.slots[at&mask]; s.key == stored || s.key == 0 {
			return s
		}
	}
}

// Get returns a key's value, or the zero value.
func (t *Table[V]) Get(key uint64) (value V) {
	if t.n == 0 {
		return value
	}
	return t.find(key + 1).value
}

// At returns where a key's value is, until the next key is added. It adds a key that is missing.
func (t *Table[V]) At(key uint64) *V {
	// Runs of taken slots grow steeply past three quarters.
	if 4*t.n >= 3*len(t.slots) {
		t.grow()
	}
	s := t.find(key + 1)
	if s.key == 0 {
		s.key = key + 1
		t.n++
	}
	return &s.value
}

// Len counts the keys.
func (t *Table[V]) Len() int { return t.n }

// Clear drops all keys, and keeps the memory.
func (t *Table[V]) Clear() {
	clear(t.slots)
	t.n = 0
}

// Keep drops the keys that are not wanted. It asks in no fixed order.
func (t *Table[V]) Keep(wanted func(V) bool) {
	// From a free slot on, each key can only move back, into slots that have been seen to.
	free := slices.IndexFunc(t.slots, func(s slot[V]) bool { return s.key == 0 })
	for i := range t.slots {
		at := &t.slots[(free+i)%len(t.slots)]
		if at.key == 0 {
			continue
		}
		s := *at
		*at = slot[V]{}
		if wanted(s.value) {
			*t.find(s.key) = s
		} else {
			t.n--
		}
	}
}

func (t *Table[V]) grow() {
	old := t.slots
	t.slots = make([]slot[V], max(16, 2*len(old)))
	for i := range old {
		if s := &old[i]; s.key != 0 {
			*t.find(s.key) = *s
		}
	}
}

// All yields the keys and values in no fixed order.
func (t *Table[V]) All(yield func(uint64, V) bool) {
	for i := range t.slots {
		if s := &t.slots[i]; s.key != 0 && !yield(s.key-1, s.value) {
			return
		}
	}
}

// ByAddr maps addresses to values, and is quickest for IPv4. Its zero value is empty.
type ByAddr[V any] struct {
	v4    Table[V]
	other map[netip.Addr]V
}

func number(addr netip.Addr) uint64 {
	b := addr.As4()
	return uint64(binary.BigEndian.Uint32(b[:]))
}

// Get returns an address's value, or the zero value.
func (t *ByAddr[V]) Get(addr netip.Addr) V {
	if addr.Is4() {
		return t.v4.Get(number(addr))
	}
	return t.other[addr]
}

// Set gives an address a value.
func (t *ByAddr[V]) Set(addr netip.Addr, value V) {
	if addr.Is4() {
		*t.v4.At(number(addr)) = value
		return
	}
	if t.other == nil {
		t.other = map[netip.Addr]V{}
	}
	t.other[addr] = value
}
