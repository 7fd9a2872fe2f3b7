package topo

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// index finds a table's entries by a hash of their keys. A look-up waits for
// memory once or twice, where one in a large Go map does so four times.
type index[ID ~uint32] struct {
	slots []indexSlot[ID]
	n     int
}

type indexSlot[ID ~uint32] struct {
	hash uint32
	id   ID
}

// find returns the id with this hash for which is holds, or 0.
func (x *index[ID]) find(hash uint32, is func(ID) bool) ID {
	if x.n == 0 {
		return 0
	}
	for at := x.home(hash); ; at = x.after(at) {
		if s := x.slots[at]; s.id == 0 || s.hash == hash && is(s.id) {
			return s.id
		}
	}
}

func (x *index[ID]) home(hash uint32) int { return int(hash) & (len(x.slots) - 1) }
func (x *index[ID]) after(at int) int     { return (at + 1) & (len(x.slots) - 1) }

// add takes an id that is not there yet.
func (x *index[ID]) add(hash uint32, id ID) {
	if 2*x.n >= len(x.slots) {
		old := x.slots
		*x = index[ID]{slots: make([]indexSlot[ID], max(2*len(old), 16))}
		for _, s := range old {
			if s.id != 0 {
				x.add(s.hash, s.id)
			}
		}
	}
	at := x.home(hash)
	for x.slots[at].id != 0 {
		at = x.after(at)
	}
	x.slots[at] = indexSlot[ID]{hash, id}
	x.n++
}

// remove takes an id that is there, and adds again those that may have had to pass it.
func (x *index[ID]) remove(hash uint32, id ID) {
	at := x.home(hash)
	for x.slots[at].id != id {
		at = x.after(at)
	}
	for ; x.slots[at].id != 0; at = x.after(at) {
		s := x.slots[at]
		x.slots[at] = indexSlot[ID]{}
		if x.n--; s.id != id {
			x.add(s.hash, s.id)
		}
	}
}

// hashOf is keyed afresh in each process, so no input can be made to collide. No id depends on it.
func hashOf(a, b, c uint64) uint32 {
	high, low := bits.Mul64(a^hashKeys[0], b^hashKeys[1])
	high, low = bits.Mul64(high^low^hashKeys[2], c^hashKeys[3])
	return uint32(high ^ low)
}

var hashKeys = [4]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

func (k addrKey) hash() uint32 {
	return hashOf(binary.LittleEndian.Uint64(k.ip[:]), binary.LittleEndian.Uint64(k.ip[8:]), uint64(k.site))
}

func (t Tuple) hash() uint32 {
	rest := uint64(t.SrcPort)<<48 | uint64(t.DstPort)<<32 | uint64(t.Label)
	return hashOf(uint64(addrKey{ip: t.Src}.hash())<<32|uint64(addrKey{ip: t.Dst}.hash()), rest, uint64(t.Size)<<16|uint64(t.Proto)<<8|uint64(t.Class))
}

func (k linkKey) hash() uint32 { return hashOf(uint64(k), 0, 0) }

func (m *Map) findAddr(key addrKey) AddrID {
	return m.addrs.find(key.hash(), func(id AddrID) bool { return m.Addrs[id].IP == key.ip && m.Addrs[id].Site == key.site })
}

func (m *Map) findDest(ip IP) DestID {
	return m.dests.find(addrKey{ip: ip}.hash(), func(id DestID) bool { return m.Dests[id].IP == ip })
}

func (m *Map) findLink(key linkKey) LinkID {
	return m.links.find(key.hash(), func(id LinkID) bool { return m.Links[id].key() == key })
}
