package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// Every stored byte is inside a frame: the payload's length, the payload's
// checksum, a checksum of those two, and the payload.
const (
	frameHeader = 12
	// format is the version of every file that this package writes.
	format = 4
	// oldestFormat lacks only fields whose zero values are right for it.
	oldestFormat = 1
)

// ErrCorrupt marks stored bytes that are not what was written.
var ErrCorrupt = errors.New("corrupt data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func readable(version int) bool { return oldestFormat <= version && version <= format }

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// sealFrame fills in the header, for which frame has left room at its start.
func sealFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
	binary.LittleEndian.PutUint32(frame[4:], checksum(frame[frameHeader:]))
	binary.LittleEndian.PutUint32(frame[8:], checksum(frame[:8]))
	return frame
}

func newFrame(payload []byte) []byte {
	return sealFrame(append(make([]byte, frameHeader, frameHeader+len(payload)), payload...))
}

// readFrame returns the next payload. It consumes the whole of a frame whose
// header is sound, even if the payload is not. A missing frame is corrupt too.
func readFrame(r io.Reader) ([]byte, error) { return readFrameInto(nil, r) }

// readFrameInto uses the buffer's room, if it is enough.
func readFrameInto(buffer []byte, r io.Reader) ([]byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, cutShort(err)
	}
	if !soundHeader(header[:]) {
		return nil, fmt.Errorf("%w: bad checksum in a frame header", ErrCorrupt)
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	payload := slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(r, payload); err != nil {
		return nil, cutShort(err)
	}
	if checksum(payload) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: bad checksum in a frame", ErrCorrupt)
	}
	return payload, nil
}

func soundHeader(header []byte) bool {
	return checksum(header[:8]) == binary.LittleEndian.Uint32(header[8:])
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the data ends early", ErrCorrupt)
	}
	return err
}

// preamble is the first frame of a segment or checkpoint.
type preamble[T any] struct {
	Format int `json:"format"`
	Header T   `json:"header"`
}

func preambleFrame[T any](header T) []byte {
	payload, err := json.Marshal(preamble[T]{format, header})
	if err != nil {
		panic(err) // Headers are plain structs.
	}
	return newFrame(payload)
}

// readPreamble returns a file's header and the bytes that it took up.
func readPreamble[T any](r io.Reader) (header T, size int64, err error) {
	payload, err := readFrame(r)
	if err != nil {
		return header, 0, err
	}
	var p preamble[T]
	err = json.Unmarshal(payload, &p)
	if !readable(p.Format) {
		err = fmt.Errorf("stored in format %d, but this version of Hopscope reads formats %d to %d", p.Format, oldestFormat, format)
	}
	return p.Header, int64(frameHeader + len(payload)), err
}
