package chart

import (
	"math"
	"math/bits"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/shard/topo"
)

// approach is the flows that enter a router some hops after they met an anchor.
// Least-cost routes between the two do not depend on where the flows go next.
type approach struct {
	// Anchor is an address, or a site if Hops has fromSite. With no Hops, the approach is the link from it to Next.
	Anchor uint32
	Router topo.AddrID
	// Next narrows it to the flows that go on to one address, if it is not 0.
	Next topo.AddrID
	Hops uint8
	// Ahead is how far on Next is, if holes come between. Router is then not known.
	Ahead uint8
	// Egress tells a site's ways out apart where policy, and not cost, may still choose the route. It is 0 for the usual one.
	Egress uint16
}

func (a approach) key() uint64 {
	x := (uint64(a.Anchor)<<32 | uint64(a.Router)) * 0x9e3779b97f4a7c15
	return (x ^ x>>29) + (uint64(a.Egress)<<48|uint64(a.Next)<<16|uint64(a.Hops)<<8|uint64(a.Ahead))*0xd6e8feb86659fd93
}

// fromSite is added to the Hops of an approach that starts at a site.
const fromSite = 128

// precedent is the address by which measured flows of an approach have entered.
type precedent struct {
	// Witnesses has one bit for each pair of agent and destination, by hash. So a
	// flow may be shown again and again, and a per-destination balancer is met both ways.
	Witnesses uint64
	// Addr is 0 once two have been seen.
	Addr topo.AddrID
}

func (p precedent) contested() bool { return p.Witnesses != 0 && p.Addr == 0 }

func (p precedent) count() int { return bits.OnesCount64(p.Witnesses) }

func (p precedent) join(q precedent) precedent {
	switch {
	case p.Witnesses == 0:
		return q
	case q.Witnesses != 0 && p.Addr != q.Addr:
		p.Addr = 0
	}
	p.Witnesses |= q.Witnesses
	return p
}

// Slot is one entry of the table of precedents.
type Slot struct {
	Key, Witnesses uint64
	Addr           topo.AddrID
	// Born is the generation of its first witness.
	Born uint32
}

// Precedents is a hash table that forgets: an entry lasts for two generations, or
// until a full neighbourhood needs its place. That only delays a fill, which needs all its witnesses anew.
type Precedents struct {
	Slots      []Slot
	Generation uint32
	Since      clock.Time
}

// ways is how many slots in a row may hold a key.
const ways = 4

// fit starts a new generation if one is due, and grows the table to suit a number of flows.
func (ps *Precedents) fit(now clock.Time, generation time.Duration, flows int) {
	const leastSlots, slotsPerFlow = 1 << 12, 2
	if now.Sub(ps.Since) >= generation {
		ps.Generation, ps.Since = ps.Generation+1, now
	}
	if size := max(leastSlots, 1<<bits.Len(uint(slotsPerFlow*flows))); len(ps.Slots) < size {
		old := ps.Slots
		ps.Slots = make([]Slot, size)
		for _, s := range old {
			if ps.holds(&s) {
				*ps.place(s.Key) = s
			}
		}
	}
}

func (ps *Precedents) holds(s *Slot) bool { return s.Witnesses != 0 && ps.Generation-s.Born < 2 }

func (ps *Precedents) around(key uint64) []Slot {
	first, _ := bits.Mul64(key, uint64(len(ps.Slots)/ways))
	return ps.Slots[first*ways:][:ways]
}

// place returns the slot that holds key, or else the one with the least to lose.
func (ps *Precedents) place(key uint64) (best *Slot) {
	slots, least := ps.around(key), math.MaxInt
	for i := range slots {
		s, worth := &slots[i], 0
		if ps.holds(s) {
			if worth = bits.OnesCount64(s.Witnesses); s.Key == key {
				return s
			}
		}
		if worth < least {
			best, least = s, worth
		}
	}
	return best
}

func (ps *Precedents) get(a approach) precedent {
	key := a.key()
	if s := ps.place(key); s.Key == key && ps.holds(s) {
		return precedent{s.Witnesses, s.Addr}
	}
	return precedent{}
}

// lesson is a precedent that waits to be added.
type lesson struct {
	key uint64
	precedent
}

// add takes many lessons at once, so that their waits for memory overlap. It returns a sum that the caller must store.
func (ps *Precedents) add(lessons []lesson) (warmth uint32) {
	for _, l := range lessons {
		slots := ps.around(l.key)
		warmth += slots[0].Born + slots[ways-1].Born
	}
	for _, l := range lessons {
		s := ps.place(l.key)
		if s.Key != l.key || !ps.holds(s) {
			*s = Slot{Key: l.key, Born: ps.Generation}
		}
		p := precedent{s.Witnesses, s.Addr}.join(l.precedent)
		s.Witnesses, s.Addr = p.Witnesses, p.Addr
	}
	return warmth
}

func witness(f *topo.Flow) uint64 {
	return 1 << ((uint64(f.Agent)*0x9e3779b97f4a7c15 + uint64(f.Dest)) * 0xd6e8feb86659fd93 >> 58)
}
