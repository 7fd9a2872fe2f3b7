// Package series is the plain data of history: what a series is about, what is counted for it, and how both are encoded.
//
// Every cell is a sum, so parts of one may be made by different shards, at different times, and added in any order.
package series

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"

	"hopscope/internal/base/fields"
)

// Shards sum probes over Narrow slots of time, or Wide ones once they have many flows.
const (
	Narrow = 10 * time.Second
	Wide   = time.Minute
)

// Cell sums some end-to-end probes.
type Cell struct {
	Sent, Lost uint64
	// Untimed counts the replies that came with no round trip.
	Untimed uint64
	// RTT sums the other replies' round trips, and Added how much later than usual for their flows they were, in microseconds.
	RTT, Added int64
	// Seen is only for Watched keys. It has a bit for each Narrow slot.
	Seen uint64
}

// Add adds another cell's probes.
func (c *Cell) Add(d Cell) {
	*c = Cell{c.Sent + d.Sent, c.Lost + d.Lost, c.Untimed + d.Untimed, c.RTT + d.RTT, c.Added + d.Added, c.Seen | d.Seen}
}

// Timed counts the replies in RTT and Added.
func (c *Cell) Timed() uint64 { return c.Sent - min(c.Sent, c.Lost+c.Untimed) }

// Row is one key's cell.
type Row struct {
	Key Key
	Cell
}

// AppendCell writes a byte with a bit for each field that is not 0, and then those fields.
func AppendCell(dst []byte, c *Cell) []byte {
	at := len(dst)
	dst = append(dst, 0)
	for i, n := range [...]uint64{c.Sent, c.Lost, c.Untimed, uint64(c.RTT), uint64(c.Added<<1 ^ c.Added>>63), c.Seen} {
		if n != 0 {
			dst = binary.AppendUvarint(dst, n)
			dst[at] |= 1 << i
		}
	}
	return dst
}

var errBadCell = errors.New("a cell is cut short")

// ReadCell undoes AppendCell.
func ReadCell(in *fields.Reader) Cell {
	var n [6]uint64
	present := in.Byte() & (1<<len(n) - 1)
	// A node reads millions of cells a minute, so this makes no call for each field.
	rest, used := in.Rest(), 0
	for ; present != 0; present &= present - 1 {
		value, size := binary.Uvarint(rest[used:])
		if size <= 0 {
			in.Fail(errBadCell)
			return Cell{}
		}
		n[bits.TrailingZeros8(present)] = value
		used += size
	}
	in.Take(used)
	return Cell{n[0], n[1], n[2], int64(n[3]), int64(n[4]>>1) ^ -int64(n[4]&1), n[5]}
}
