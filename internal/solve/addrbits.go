package solve

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/seam"
)

// addrBits is a Bloom filter: it has a bit for each of some addresses, and for a few others.
type addrBits [1 << 16 / 64]uint64

func shortHash(addr netip.Addr) uint16 {
	b := addr.As16()
	return uint16((binary.LittleEndian.Uint64(b[:8]) ^ binary.BigEndian.Uint64(b[8:])) * 0x9e3779b97f4a7c15 >> 48)
}

func nameHash(name string) uint16 { return uint16(xxhash.Sum64String(name)) }

func (b *addrBits) add(addr netip.Addr) { b.addHash(shortHash(addr)) }

func (b *addrBits) addHash(h uint16) { b[h/64] |= 1 << (h % 64) }

func (b *addrBits) has(addr netip.Addr) bool { return b.hasHash(shortHash(addr)) }

func (b *addrBits) hasHash(h uint16) bool { return b[h/64]>>(h%64)&1 != 0 }

// addFlow adds the addresses of a flow.
func (b *addrBits) addFlow(f *seam.Flow) {
	b.add(f.Tuple.Src)
	b.add(f.Tuple.Dst)
	for i := range f.Hops {
		b.add(f.Hops[i].Addr)
	}
}

// mayMeet is false if none of the flows that were added meets a selector.
func (b *addrBits) mayMeet(d *seam.Draw) bool {
	switch {
	case d.Dest.IsValid():
		return b.has(d.Dest)
	case len(d.Through) == 0:
		return true
	}
	m := &d.Through[0]
	return (len(m.Near) == 0 || slices.ContainsFunc(m.Near, b.has)) && (len(m.Far) == 0 || !m.Far[0].IsValid() || slices.ContainsFunc(m.Far, b.has))
}

// A digest holds the short hashes of a flow's site and addresses, the destination's first. Most look-ups need no more, and so read no hops.
type digest struct {
	// n is 0 until it is made, and more than len(keys) if the path is too long for it.
	n    uint8
	keys [31]uint16
}

// digested returns the member's digest, or nil if its path is too long.
func (m *member) digested() []uint16 {
	d := &m.digest
	if d.n == 0 {
		keys := append(d.keys[:0], shortHash(m.Flow.Tuple.Dst), shortHash(m.Flow.Tuple.Src), shortHash(netip.Addr{}), nameHash(m.Flow.Site))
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
	return keys == nil
}

// mayShow is false only if none of the member's addresses has the hash.
func (m *member) mayShow(hash uint16) bool {
	keys := m.digested()
	return keys == nil || slices.Contains(keys, hash)
}

// withWitnessesNoted has mayBeWatched spare do some work. Do must not change the witnesses.
func (s *Solver) withWitnessesNoted(do func()) {
	parallel.Each(parallel.Cores(), len(s.Problems), func(_, i int) { s.Problems[i].noteWitnesses() })
	defer func() {
		for _, p := range s.Problems {
			p.watched = nil
		}
	}()
	do()
}

func (p *problem) noteWitnesses() {
	p.watched = new(addrBits)
	p.life.Mostly(func(f *seam.Flow) bool {
		p.watched.addFlow(f)
		return false
	})
}

// mayBeWatched is false if none of the problem's suffering witnesses meets a selector.
func (p *problem) mayBeWatched(d *seam.Draw) bool { return p.watched == nil || p.watched.mayMeet(d) }
