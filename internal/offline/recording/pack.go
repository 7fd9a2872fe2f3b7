package recording

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

// A packed record is its length, a batch of one, its digest, its former ones, and their count. It is for scratch space.
const (
	packedHeader = 4
	digestSize   = len(api.RecordID{})
)

// Pack appends a record to dst.
func Pack(dst []byte, r *Record) []byte {
	one := evidence.Batch{Recorded: true, Flows: []evidence.FlowDef{r.Def}}
	if r.IsTrace {
		one.Traces = []evidence.Trace{r.Trace}
	} else {
		one.Probes = []evidence.Probes{r.Probes}
	}
	start := len(dst)
	dst = append(evidence.Append(append(dst, make([]byte, packedHeader)...), &one), r.digest[:]...)
	for _, digest := range r.former {
		dst = append(dst, digest[:]...)
	}
	dst = append(dst, byte(len(r.former)))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-packedHeader))
	return dst
}

// ReadPacked reads the next packed record, still packed, into buf.
func ReadPacked(r *bufio.Reader, buf []byte) ([]byte, error) {
	header, err := r.Peek(packedHeader)
	if err != nil {
		return nil, err
	}
	size := packedHeader + int(binary.LittleEndian.Uint32(header))
	buf = slices.Grow(buf[:0], size)[:size]
	_, err = io.ReadFull(r, buf)
	return buf, err
}

// PackedIDs identifies a packed record, given how many equal ones its file has had.
// Its id comes first, and then any others that earlier releases gave it.
func PackedIDs(packed []byte, earlierCopies int) (ids []api.RecordID) {
	for digest := range slices.Chunk(packed[digestsAt(packed):len(packed)-1], digestSize) {
		ids = append(ids, idOfCopy(api.RecordID(digest), earlierCopies))
	}
	return ids
}

func digestsAt(packed []byte) int {
	last := len(packed) - 1
	return last - (1+int(packed[last]))*digestSize
}

// Unpacker reverses Pack. The zero value is ready.
type Unpacker struct {
	one    evidence.Batch
	record Record
}

// Unpack returns a record that holds until the next call.
func (u *Unpacker) Unpack(packed []byte) (*Record, error) {
	if err := evidence.Decode(packed[packedHeader:digestsAt(packed)], &u.one); err != nil {
		return nil, err
	}
	r := &u.record
	if r.Def, r.IsTrace = u.one.Flows[0], len(u.one.Traces) > 0; r.IsTrace {
		r.Trace = u.one.Traces[0]
	} else {
		r.Probes = u.one.Probes[0]
	}
	return r, nil
}
