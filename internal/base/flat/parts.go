package flat

import (
	"encoding/gob"
	"errors"
	"io"
	"runtime"
	"slices"

	"github.com/klauspost/compress/s2"

	"hopscope/internal/base/record"
)

// Part is a large piece of a state. It is taken out of the rest, and saved after it in small messages.
type Part struct {
	Take func(workers int) Writer
	Read func(dec *gob.Decoder, space *Space, workers int) error
}

// Writer saves a part that was taken. It can be called once.
type Writer func(*gob.Encoder) error

// TableAt is a table of pointer-free entries.
func TableAt[T any](entries *[]T) Part {
	return Part{
		Take: func(workers int) Writer {
			defer func() { *entries = nil }()
			return Pack(*entries, workers).Write
		},
		Read: func(dec *gob.Decoder, space *Space, workers int) error {
			return Read(dec, entries, space, workers)
		},
	}
}

// ListAt saves so many items to a message. An empty message ends the list.
func ListAt[T any](items *[]T, perMessage int) Part {
	return Part{
		Take: func(int) Writer {
			taken := *items
			*items = nil
			return func(enc *gob.Encoder) error {
				return writeRecords(enc, append(slices.Collect(slices.Chunk(taken, perMessage)), nil))
			}
		},
		Read: func(dec *gob.Decoder, _ *Space, _ int) error {
			// To append would take five times the list's size of fresh memory, which costs more than decoding does.
			var all [][]T
			err := readRecords(dec, func(some *[]T) bool {
				all = append(all, *some)
				return len(*some) > 0
			})
			*items = slices.Concat(all...)
			return err
		},
	}
}

// writeRecords writes a schema, and then each value compressed. Gob only frames them.
func writeRecords[T any](enc *gob.Encoder, values []T) error {
	codec := record.For[T]()
	var plain, packed []byte
	err := enc.Encode(codec.Schema)
	for i := 0; i < len(values) && err == nil; i++ {
		plain = codec.Append(plain[:0], &values[i])
		packed = compress(packed, plain)
		err = enc.Encode(packed)
	}
	return err
}

// writeInPieces is writeRecords for one value that may be large. An empty message comes before and after its pieces.
func writeInPieces[T any](enc *gob.Encoder, value *T) error {
	codec := record.For[T]()
	var packed []byte
	err := errors.Join(enc.Encode(codec.Schema), enc.Encode(packed))
	codec.Stream(value, func(plain []byte) {
		if err == nil {
			packed = compress(packed, plain)
			err = enc.Encode(packed)
		}
	})
	if err != nil {
		return err
	}
	return enc.Encode([]byte{})
}

// readRecords goes on for as long as take returns true.
func readRecords[T any](dec *gob.Decoder, take func(*T) bool) error {
	var schema, packed, plain []byte
	err := dec.Decode(&schema)
	for more := true; more && err == nil; {
		value := new(T)
		switch err = dec.Decode(&packed); {
		case err != nil:
		case len(packed) == 0:
			plain, err = readPieces(dec)
		default:
			plain, err = s2.Decode(plain[:cap(plain)], packed)
		}
		if err == nil {
			err = record.For[T]().Decode(schema, plain, value)
		}
		more = err == nil && take(value)
	}
	return err
}

func readPieces(dec *gob.Decoder) ([]byte, error) {
	var pieces [][]byte
	total := 0
	for {
		var piece []byte
		if err := dec.Decode(&piece); err != nil {
			return nil, err
		}
		if len(piece) == 0 {
			break
		}
		size, err := s2.DecodedLen(piece)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, piece)
		total += size
	}
	plain := make([]byte, total)
	room := plain
	for _, piece := range pieces {
		unpacked, err := s2.Decode(room, piece)
		if err != nil {
			return nil, err
		}
		room = room[len(unpacked):]
	}
	return plain, nil
}

// Save writes a version, what is left of a state, and the parts that were taken out of it.
func Save[T any](w io.Writer, version int, rest *T, parts []Writer) error {
	enc := gob.NewEncoder(w)
	err := enc.Encode(version)
	if err == nil {
		err = writeInPieces(enc, rest)
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		err = parts[i](enc)
	}
	return err
}

// Load reads what Save wrote after the version. It replaces all of rest.
func Load[T any](dec *gob.Decoder, rest *T, parts []Part, space *Space) error {
	err := readRecords(dec, func(saved *T) bool {
		*rest = *saved
		return false
	})
	for i := 0; i < len(parts) && err == nil; i++ {
		err = parts[i].Read(dec, space, runtime.GOMAXPROCS(0))
	}
	return err
}
