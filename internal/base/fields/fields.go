// Package fields reads the little-endian and varint fields of Hopscope's binary formats.
package fields

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net/netip"
)

var errShort = errors.New("it is cut short")

// Reader reads zeros after its first error, so callers check once.
type Reader struct {
	data []byte
	at   int
	err  error
}

// NewReader reads from the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail notes why the data is bad, unless there is a reason already.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = fmt.Errorf("at byte %d: %w", r.at, err)
	}
	r.at = len(r.data)
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// End is Err for data that should have been read whole.
func (r *Reader) End() error {
	if len(r.Rest()) > 0 {
		r.Fail(errors.New("bytes follow the last field"))
	}
	return r.err
}

// Rest returns what is unread.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Take returns the next n bytes, without copying them.
func (r *Reader) Take(n int) []byte {
	if n > len(r.data)-r.at {
		r.Fail(errShort)
		return make([]byte, n)
	}
	r.at += n
	return r.data[r.at-n : r.at]
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.Take(1)[0] }

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 { return binary.LittleEndian.Uint16(r.Take(2)) }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 { return binary.LittleEndian.Uint64(r.Take(8)) }

// Float reads eight bytes.
func (r *Reader) Float() float64 { return math.Float64frombits(r.Uint64()) }

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	if r.at < len(r.data) && r.data[r.at] < 0x80 {
		r.at++
		return uint64(r.data[r.at-1])
	}
	return r.longUvarint()
}

// longUvarint takes eight bytes at once. Times and ids fill them, and a loop would guess wrong where each ends.
func (r *Reader) longUvarint() uint64 {
	if rest := r.Rest(); len(rest) > 8 {
		word := binary.LittleEndian.Uint64(rest)
		ends := ^word & 0x8080808080808080
		v := word & (ends ^ (ends - 1))
		v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
		v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
		v = v&0x000000000fffffff | v&0x0fffffff00000000>>4
		if ends != 0 {
			r.at += bits.TrailingZeros64(ends)/8 + 1
			return v
		}
		if rest[8] < 0x80 {
			r.at += 9
			return v | uint64(rest[8])<<56
		}
	}
	v, n := binary.Uvarint(r.Rest())
	if n <= 0 {
		r.Fail(errShort)
		return 0
	}
	r.at += n
	return v
}

// Varint reads what binary.AppendVarint wrote.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// UpTo reads a Uvarint that may not pass limit. What names it in the error.
func (r *Reader) UpTo(limit int, what string) int {
	v := r.Uvarint()
	if v > uint64(limit) {
		r.Fail(fmt.Errorf("%s is %d; at most %d fit", what, v, limit))
		return 0
	}
	return int(v)
}

// Version reads a format's version byte, and fails on any but the given one.
func (r *Reader) Version(known byte) {
	if version := r.Byte(); version != known {
		r.Fail(fmt.Errorf("its format is version %d, but this program reads version %d", version, known))
	}
}

// AppendAddr appends an address after its length, which is 0 for the zero Addr.
func AppendAddr(dst []byte, a netip.Addr) []byte {
	size, full := a.BitLen()/8, a.As16()
	return append(append(dst, byte(size)), full[len(full)-size:]...)
}

// Addr reads what AppendAddr wrote.
func (r *Reader) Addr() netip.Addr {
	size := r.Byte()
	addr, ok := netip.AddrFromSlice(r.Take(int(size)))
	if !ok && size != 0 {
		r.Fail(fmt.Errorf("an address has %d bytes", size))
	}
	return addr
}
