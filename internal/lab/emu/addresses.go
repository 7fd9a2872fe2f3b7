package emu

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// addrMap finds the place of an exact address. IPv4 has a table of its own,
// where a lookup reads one slot: with a Go map, a round trip takes a sixth longer.
type addrMap struct {
	// slots is open-addressed and under half full. Key 0 marks a free one.
	slots []addrSlot
	used  int
	v6    map[[16]byte]place
}

type addrSlot struct {
	key   uint32
	place place
}

func newAddrMap(size int) addrMap {
	return addrMap{slots: make([]addrSlot, 2<<bits.Len(uint(size))), v6: map[[16]byte]place{}}
}

func key4(addr netip.Addr) uint32 {
	b := addr.As4()
	return binary.BigEndian.Uint32(b[:])
}

func (m *addrMap) home(key uint32) int {
	return int(below(uint64(key)*0x9e3779b97f4a7c15, uint64(len(m.slots))))
}

// slot returns the key's slot, or the free one where it belongs.
func (m *addrMap) slot(key uint32) *addrSlot {
	i := m.home(key)
	for m.slots[i].key != key && m.slots[i].key != 0 {
		i = (i + 1) & (len(m.slots) - 1)
	}
	return &m.slots[i]
}

// fetch starts to read where an address would lie. The result means nothing.
func (m *addrMap) fetch(addr netip.Addr) uint64 {
	if !addr.Is4() {
		return 0
	}
	return uint64(m.slots[m.home(key4(addr))].key)
}

func (m *addrMap) get(addr netip.Addr) (place, bool) {
	if addr.Is4() {
		s := m.slot(key4(addr))
		return s.place, s.key != 0
	}
	p, ok := m.v6[addr.As16()]
	return p, ok
}

func (m *addrMap) set(addr netip.Addr, p place) {
	if !addr.Is4() {
		m.v6[addr.As16()] = p
		return
	}
	s := m.slot(key4(addr))
	if s.key == 0 {
		m.used++
	}
	*s = addrSlot{key4(addr), p}
	if old := m.slots; 2*m.used > len(old) {
		m.slots = make([]addrSlot, 2*len(old))
		for _, s := range old {
			if s.key != 0 {
				*m.slot(s.key) = s
			}
		}
	}
}

// addrPair is an interface's address in each IP version. Either may be missing.
type addrPair struct{ v4, v6 netip.Addr }

func pairOf(addr, addr6 netip.Addr) addrPair {
	if addr.Is6() {
		return addrPair{v6: addr}
	}
	return addrPair{v4: addr, v6: addr6}
}

// like returns the address of the same version as other.
func (p *addrPair) like(other netip.Addr) netip.Addr {
	if other.Is4() {
		return p.v4
	}
	return p.v6
}
