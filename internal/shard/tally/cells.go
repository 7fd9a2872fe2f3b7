package tally

import (
	"math"

	"hopscope/internal/base/flat"
)

// A flow's counts lie in two rings: single seconds, and then stretches.
const slots = 2 * Slices

func fineSlot(s Second) uint   { return uint(s) % Slices }
func coarseSlot(s Second) uint { return Slices + uint(s)/Stretch%Slices }

// smallCell is enough for nearly every flow of a large fleet, whose rings then fit one line of the cache.
type smallCell struct{ sent, lost uint8 }

func (s *smallCell) add(c Cell) bool {
	fits := int(s.sent)+int(c.Sent) <= math.MaxUint8 && c.Back|c.Slow == 0
	if fits {
		s.sent, s.lost = s.sent+uint8(c.Sent), s.lost+uint8(c.Lost)
	}
	return fits
}

// Spill is the part of a flow's counts that its small cells could not take.
type Spill [slots]Cell

// add drops what would overflow, whole, so that rates stay true.
func (c *Cell) add(d Cell) {
	if int(c.Sent)+int(d.Sent) <= math.MaxUint16-math.MaxUint8 {
		c.Sent, c.Lost, c.Back, c.Slow = c.Sent+d.Sent, c.Lost+d.Lost, c.Back+d.Back, c.Slow+d.Slow
	}
}

// holds reports whether a second's slot has not been taken over by a later one.
func (f *Flow) holds(slot uint, at Second) bool {
	if slot < Slices {
		return f.Newest-at < Slices
	}
	return f.Newest/Stretch-at/Stretch < Slices
}

func (t *Tally) count(f *Flow, at Second, c Cell) {
	if at > f.Newest {
		t.advance(f, at)
	}
	for _, slot := range [...]uint{fineSlot(at), coarseSlot(at)} {
		if f.holds(slot, at) && !f.cells[slot].add(c) {
			t.spillOf(f)[slot].add(c)
		}
	}
}

func (t *Tally) spillOf(f *Flow) *Spill {
	switch n := len(t.FreeSpills); {
	case f.spill != 0:
	case n > 0:
		f.spill, t.FreeSpills = t.FreeSpills[n-1], t.FreeSpills[:n-1]
	default:
		f.spill = uint32(max(len(t.Spills), 1))
		t.Spills = flat.Grow(t.m.Space, t.Spills, int(f.spill)+1)
	}
	return &t.Spills[f.spill]
}

// tidySpill frees a Spill whose counts have all been overwritten.
func (t *Tally) tidySpill(f *Flow) {
	if f.spill != 0 && t.Spills[f.spill] == (Spill{}) {
		t.freeSpill(f)
	}
}

func (t *Tally) freeSpill(f *Flow) {
	if f.spill != 0 {
		t.Spills[f.spill] = Spill{}
		f.spill, t.FreeSpills = 0, append(t.FreeSpills, f.spill)
	}
}

func (t *Tally) wipe(f *Flow, slot uint) {
	f.cells[slot] = smallCell{}
	if f.spill != 0 {
		t.Spills[f.spill][slot] = Cell{}
	}
}

func (t *Tally) advance(f *Flow, to Second) {
	for s := max(f.Newest+1, to-Slices+1); s <= to; s++ {
		t.wipe(f, fineSlot(s))
	}
	for s := max(f.Newest/Stretch+1, to/Stretch-Slices+1); s <= to/Stretch; s++ {
		t.wipe(f, coarseSlot(s*Stretch))
	}
	f.Newest, f.NewestNanos = to, 0
}

// restart sets aside what was measured up to and including the given second.
func (t *Tally) restart(f *Flow, at Second) {
	f.From, f.Delay = at+1, Delay{}
	for s := range Second(Slices) {
		t.wipe(f, coarseSlot(s*Stretch))
	}
	for s := max(f.Newest-Slices+1, 0); s <= f.Newest; s++ {
		if s < f.From {
			t.wipe(f, fineSlot(s))
		} else if c := f.cell(fineSlot(s), t.Spills); !f.cells[coarseSlot(s)].add(c) {
			t.spillOf(f)[coarseSlot(s)].add(c)
		}
	}
}

func (f *Flow) cell(slot uint, spills []Spill) (c Cell) {
	if f.spill != 0 {
		c = spills[f.spill][slot%slots]
	}
	small := f.cells[slot%slots]
	return Cell{c.Sent + uint16(small.sent), c.Lost + uint16(small.lost), c.Back, c.Slow}
}
