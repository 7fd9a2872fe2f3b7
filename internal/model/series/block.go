package series

import (
	"encoding/binary"
	"errors"
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

// A block is what a shard adds to the series at one cut: a version, rows, and a 0. A row is a key after its length,
// the change of Slot since the row before, and a cell. Blocks may be joined end to end.
const blockVersion = 1

// Slot is a stretch of time: twice its start in Narrow units, plus 1 if it is Wide.
type Slot uint32

// SlotOf returns the slot of that width which holds a time.
func SlotOf(t clock.Time, wide bool) Slot {
	if wide {
		return Slot(t/clock.Time(Wide))*Slot(Wide/Narrow)*2 + 1
	}
	return Slot(t/clock.Time(Narrow)) * 2
}

// Start is when the slot begins.
func (s Slot) Start() clock.Time { return clock.Time(s/2) * clock.Time(Narrow) }

// Width is how long it lasts.
func (s Slot) Width() time.Duration {
	if s%2 == 1 {
		return Wide
	}
	return Narrow
}

// Block gathers rows. The zero Block is empty.
type Block struct {
	data []byte
	last Slot
}

// Add appends a row.
func (b *Block) Add(slot Slot, key Key, c *Cell) {
	if b.data == nil {
		b.data = []byte{blockVersion}
	}
	b.data = append(binary.AppendUvarint(b.data, uint64(len(key))), key...)
	b.data, b.last = AppendCell(binary.AppendVarint(b.data, int64(slot)-int64(b.last)), c), slot
}

// End returns the block's bytes, which are none if it has no rows.
func (b *Block) End() []byte {
	if b.data == nil {
		return nil
	}
	return append(b.data, 0)
}

// A network's key is its kind and its number.
const networkKeyBytes = 5

var errBadKey = errors.New("a key is cut short")

// ReadBlocks visits each row of some blocks.
func ReadBlocks(data []byte, visit func(Slot, Row)) error {
	return ScanBlocks(data, func(slot Slot, _ []byte, at int) {
		key, c := RowAt(data, at)
		visit(slot, Row{Key(key), c})
	})
}

// ScanBlocks visits each sound row's key, with the place that RowAt needs.
func ScanBlocks(data []byte, visit func(slot Slot, key []byte, at int)) error {
	in := fields.NewReader(data)
	for len(in.Rest()) > 0 && in.Err() == nil {
		in.Version(blockVersion)
		for slot := Slot(0); ; {
			at := len(data) - len(in.Rest())
			key := takeSized(&in)
			if len(key) == 0 {
				break
			}
			slot += Slot(in.Varint())
			ReadCell(&in)
			if Kind(key[0]) == Network && len(key) != networkKeyBytes {
				in.Fail(errBadKey)
			}
			if in.Err() == nil {
				visit(slot, key, at)
			}
		}
	}
	return in.Err()
}

// RowAt reads a row that ScanBlocks has visited. The key lies in data.
func RowAt(data []byte, at int) (key []byte, c Cell) {
	in := fields.NewReader(data[at:])
	key = takeSized(&in)
	in.Varint()
	return key, ReadCell(&in)
}
