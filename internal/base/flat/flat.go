// Package flat keeps large tables of pointer-free structs, and saves them as compressed memory.
//
// That is some thirty times quicker than gob, and needs no copy of the table.
// A saved table names its fields, so it can still be read, more slowly, after
// fields have been added, dropped or moved.
//
// Index, Lists and Notes stand in for maps and slices beside such tables.
package flat

import (
	"encoding/gob"
	"fmt"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/parallel"
)

const (
	// pieceLen is how many entries are compressed at a time.
	pieceLen = 2048
	// maxPieces keeps a damaged length from taking all memory.
	maxPieces = 1 << 16
)

// Packed is a compressed copy of a table.
type Packed struct {
	header
	pieces [][]byte
}

type header struct {
	Len    int
	Layout layout
}

func (h *header) count() int { return (h.Len + pieceLen - 1) / pieceLen }

func memory[T any](table []T) []byte {
	var entry T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), len(table)*int(unsafe.Sizeof(entry))) //nolint:gosec // layoutOf has ruled out pointers.
}

func piece[T any](table []T, i int) []T { return table[i*pieceLen : min((i+1)*pieceLen, len(table))] }

// Pack copies a table, on so many goroutines. It panics if T holds pointers.
func Pack[T any](table []T, workers int) *Packed {
	p := &Packed{header: header{len(table), layoutOf[T]()}}
	p.pieces = make([][]byte, p.count())
	scratch := make([][]byte, max(workers, 1))
	parallel.Each(workers, len(p.pieces), func(worker, i int) {
		scratch[worker] = compress(scratch[worker], piece(table, i))
		p.pieces[i] = slices.Clone(scratch[worker])
	})
	return p
}

// Write saves the table in small messages, since gob holds each one in memory several times over.
// It lets go of each as it is written, so it can be called only once.
func (p *Packed) Write(enc *gob.Encoder) error {
	err := enc.Encode(p.header)
	for i := 0; i < len(p.pieces) && err == nil; i++ {
		err, p.pieces[i] = enc.Encode(p.pieces[i]), nil
	}
	return err
}

// Read loads what Write saved into the space, on so many goroutines.
func Read[T any](dec *gob.Decoder, table *[]T, space *Space, workers int) error {
	var h header
	if err := dec.Decode(&h); err != nil {
		return err
	}
	if h.Len < 0 || h.Len > maxPieces*pieceLen {
		return fmt.Errorf("a table claims %d entries", h.Len)
	}
	c, err := newConversion(h.Layout, layoutOf[T]())
	if err != nil {
		return err
	}
	*table = Grow[T](space, nil, h.Len)
	var group errgroup.Group
	group.SetLimit(max(workers, 1))
	for i := range h.count() {
		var data []byte
		if err := dec.Decode(&data); err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error { return c.unpack(memory(piece(*table, i)), data) })
	}
	return group.Wait()
}

func (c *conversion) unpack(dst, data []byte) error {
	entries := len(dst) / c.to
	if size, err := s2.DecodedLen(data); err != nil || size != entries*c.from {
		return fmt.Errorf("a piece of a table does not hold %d entries", entries)
	}
	if c.same {
		_, err := s2.Decode(dst, data)
		return err
	}
	src, err := s2.Decode(nil, data)
	if err != nil {
		return err
	}
	for i := range entries {
		for _, m := range c.moves {
			copy(dst[i*c.to+m.to:][:m.size], src[i*c.from+m.from:])
		}
	}
	return nil
}
