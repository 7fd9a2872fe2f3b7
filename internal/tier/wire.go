package tier

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"hopscope/internal/base/record"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Output is what one shard gave at one cut. It never changes.
type Output struct {
	Shard      ID
	Generation int
	Lineage    uint64
	Seq        uint64
	Cut        clock.Time
	// Data is a record, compressed. Its types, which are far larger than a quiet shard's report, are in Schema.
	Schema, Data []byte
	// SeriesBytes at the end of Data are no part of the record. They are blocks of series, which every node reads.
	SeriesBytes int
	// Results, Probes and Unplaced repeat those of a site shard's report, for the book.
	Results, Probes, Unplaced uint64
	// Busy is what the copy spent on it. It is no function of the log, and only placement uses it.
	Busy time.Duration

	// A node's shards share one decoding.
	once   sync.Once
	ruling *ruling
	report *report
	err    error
	// sum is kept, since a large output is offered a piece at a time.
	summed sync.Once
	sum    uint32
}

func (o *Output) checksum() uint32 {
	o.summed.Do(func() { o.sum = crc32.ChecksumIEEE(o.Data) })
	return o.sum
}

func (o *Output) series() []byte { return o.Data[len(o.Data)-o.SeriesBytes:] }

// report is a site shard's output.
type report struct {
	Report shard.Report
	// Visitors are the sites of other shards that this one has placed results of.
	Visitors []topo.Site
	// Crowded are the sites that it has lately refused flows of.
	Crowded []string
}

// ruling is the solver's output.
type ruling struct {
	Directive shard.Directive
	// Answer is a checksum of the cut's answer, or 0 if there was none.
	Answer uint64
}

var reports, rulings = codec[report]{record.For[report]()}, codec[ruling]{record.For[ruling]()}

type codec[M any] struct{ *record.Codec[M] }

// room is scratch space for an output, plain and compressed.
type room struct{ plain, packed []byte }

var rooms = sync.Pool{New: func() any { return new(room) }}

func (c codec[M]) encode(m *M) (schema, data []byte) {
	b := rooms.Get().(*room)
	defer rooms.Put(b)
	b.plain = c.Append(b.plain[:0], m)
	b.packed = s2.Encode(b.packed[:cap(b.packed)], b.plain) //nolint:staticcheck // Checkpoints are S2 already.
	return c.Schema, bytes.Clone(b.packed)
}

func (c codec[M]) decode(o *Output) (m *M, err error) {
	b := rooms.Get().(*room)
	defer rooms.Put(b)
	m = new(M)
	if b.plain, err = s2.Decode(b.plain[:cap(b.plain)], o.Data[:len(o.Data)-o.SeriesBytes]); err == nil {
		err = c.Decode(o.Schema, b.plain, m)
	}
	if err != nil {
		return nil, fmt.Errorf("read output %d of %v: %w", o.Seq, o.Shard, err)
	}
	return m, nil
}

// same also sees through the bytes of another build.
func (c codec[M]) same(a, b *Output) bool {
	if bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Schema, b.Schema) {
		return true
	}
	var data [2][]byte
	for i, o := range []*Output{a, b} {
		m, err := c.decode(o)
		if err != nil {
			return false
		}
		_, data[i] = c.encode(m)
	}
	return bytes.Equal(data[0], data[1])
}

func (o *Output) same(other *Output) bool {
	if o.Shard == Solver {
		return o.Seq == other.Seq && rulings.same(o, other)
	}
	return o.Seq == other.Seq && reports.same(o, other) && bytes.Equal(o.series(), other.series())
}

func (o *Output) asRuling() (*ruling, error) {
	o.once.Do(func() { o.ruling, o.err = rulings.decode(o) })
	return o.ruling, o.err
}

func (o *Output) asReport() (*report, error) {
	o.once.Do(func() { o.report, o.err = reports.decode(o) })
	return o.report, o.err
}

// Prepare decodes a report ahead of the solver, which is the one shard that cannot be divided.
func (o *Output) Prepare() {
	if o.Shard != Solver {
		_, _ = o.asReport() // The solver gets the same error.
	}
}
