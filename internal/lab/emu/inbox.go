package emu

import (
	"bytes"
	"cmp"
	"slices"

	"hopscope/internal/model/clock"
)

// Inbox holds delivered packets until the time at which they arrive.
type Inbox struct {
	// waiting is in the order of data. Packets that have been taken leave holes there.
	waiting, due []parcel
	data         []byte
}

type parcel struct {
	at       clock.Time
	from, to uint32
}

// Put copies a packet in.
func (b *Inbox) Put(at clock.Time, ipPacket []byte) {
	from := len(b.data)
	b.data = append(b.data, ipPacket...)
	b.waiting = append(b.waiting, parcel{at, uint32(from), uint32(len(b.data))})
}

// Take hands over what has arrived by now, and handle may call Put. The order
// depends on the packets alone, and not on which core walked them.
func (b *Inbox) Take(now clock.Time, handle Deliver) {
	early, held := b.waiting[:0], 0
	b.due = b.due[:0]
	for _, p := range b.waiting {
		if p.at <= now {
			b.due = append(b.due, p)
		} else {
			early, held = append(early, p), held+int(p.to-p.from)
		}
	}
	b.waiting = early
	slices.SortFunc(b.due, func(x, y parcel) int {
		if x.at != y.at {
			return cmp.Compare(x.at, y.at)
		}
		return bytes.Compare(b.data[x.from:x.to], b.data[y.from:y.to])
	})
	sparse := len(b.data) > 2*held
	for _, p := range b.due {
		handle(p.at, b.data[p.from:p.to])
	}
	if sparse {
		b.closeHoles()
	}
}

func (b *Inbox) closeHoles() {
	end := uint32(0)
	for i := range b.waiting {
		p := &b.waiting[i]
		size := uint32(copy(b.data[end:], b.data[p.from:p.to]))
		p.from, p.to, end = end, end+size, end+size
	}
	b.data = b.data[:end]
}

// MoveTo empties the inbox into another, and counts the packets that arrived before a time.
func (b *Inbox) MoveTo(other *Inbox, before clock.Time) (count int) {
	for _, p := range b.waiting {
		if other.Put(p.at, b.data[p.from:p.to]); p.at < before {
			count++
		}
	}
	b.waiting, b.data = b.waiting[:0], b.data[:0]
	return count
}
