package solve

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// addrBits is a Bloom filter: it has a bit for each of some addresses, and for a few others.
type addrBits [1 << 16 / 64]uint64

func shortHash(addr netip.Addr) uint16 {
	b := addr.As16()
	return uint16((binary.LittleEndian.Uint64(b[:8]) ^ binary.BigEndian.Uint64(b[8:])) * 0x9e3779b97f4a7c15 >> 48)
}

func (b *addrBits) add(addr netip.Addr) {
	h := shortHash(addr)
	b[h/64] |= 1 << (h % 64)
}

func (b *addrBits) has(addr netip.Addr) bool { return b.hasHash(shortHash(addr)) }

func (b *addrBits) hasHash(h uint16) bool { return b[h/64]>>(h%64)&1 != 0 }

// A digest holds the short hashes of a flow's addresses, the destination's first. Most look-ups need no more, and so read no hops.
type digest struct {
	// n is 0 until it is made, and more than len(keys) if the path is too long for it.
	n    uint8
	keys [31]uint16
}

// digested returns the member's digest, or nil if its path is too long.
func (m *member) digested() []uint16 {
	d := &m.digest
	if d.n == 0 {
		keys := append(d.keys[:0], shortHash(m.Flow.Tuple.Dst), shortHash(m.Flow.Tuple.Src), shortHash(netip.Addr{}))
		for i := range m.Flow.Hops {
			keys = append(keys, shortHash(m.Flow.Hops[i].Addr))
		}
		d.n = uint8(min(len(keys), len(d.keys)+1))
	}
	if int(d.n) > len(d.keys) {
		return nil
	}
	return d.keys[:d.n]
}

// mayMeet is false only if the member meets none of the selectors.
func (x *index[T]) mayMeet(m *member) bool {
	keys := m.digested()
	for _, h := range keys {
		if x.keys.hasHash(h) {
			return true
		}
	}
	return keys == nil || len(x.bySite) > 0
}

// noteWitnesses readies mayBeWatched for the looks.
func (p *problem) noteWitnesses() {
	p.watched = new(addrBits)
	p.life.Mostly(func(f *seam.Flow) bool {
		p.watched.add(f.Tuple.Src)
		p.watched.add(f.Tuple.Dst)
		for i := range f.Hops {
			p.watched.add(f.Hops[i].Addr)
		}
		return false
	})
}

// mayBeWatched is false if none of the problem's suffering witnesses meets a selector.
func (p *problem) mayBeWatched(d *seam.Draw) bool {
	switch {
	case p.watched == nil:
		return true
	case d.Dest.IsValid():
		return p.watched.has(d.Dest)
	case len(d.Through) == 0:
		return true
	}
	m := &d.Through[0]
	return (len(m.Near) == 0 || slices.ContainsFunc(m.Near, p.watched.has)) && (len(m.Far) == 0 || !m.Far[0].IsValid() || slices.ContainsFunc(m.Far, p.watched.has))
}
