package importer

import (
	"bytes"
	"cmp"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/offline/recording"
)

// offer is as many records as go in one request.
type offer struct {
	records []offered
	bytes   int
}

type offered struct {
	id     api.RecordID
	packed []byte
	// place orders the ids as the batch's own times do, so that a node can tell which is whose.
	place clock.Time
}

// fits relies on a record taking less room in a batch than packed on its own.
func (o *offer) fits(packed []byte) bool {
	return len(o.records) < api.ChunkRecords && o.bytes+len(packed) <= api.MaxBatchBytes/2
}

func (o *offer) add(id api.RecordID, packed []byte) {
	o.records, o.bytes = append(o.records, offered{id: id, packed: bytes.Clone(packed)}), o.bytes+len(packed)
}

// drop removes the records at the given rising places, and reports whether they were all there.
func (o *offer) drop(places []int) bool {
	kept := o.records[:0]
	for i, record := range o.records {
		if len(places) > 0 && places[0] == i {
			places = places[1:]
		} else {
			kept = append(kept, record)
		}
	}
	o.records = kept
	return len(places) == 0
}

func (o *offer) encode() (body []byte, results uint64, err error) {
	var unpacker recording.Unpacker
	var batcher recording.Batcher
	chunk := api.Chunk{IDs: make([]api.RecordID, len(o.records))}
	for i, one := range o.records {
		record, err := unpacker.Unpack(one.packed)
		if err != nil {
			return nil, 0, err
		}
		if o.records[i].place = record.Time() / clock.Time(evidence.TimeStep) * 2; !record.IsTrace {
			o.records[i].place++
		}
		batcher.Add(record)
	}
	slices.SortStableFunc(o.records, func(a, b offered) int { return cmp.Compare(a.place, b.place) })
	for i, one := range o.records {
		chunk.IDs[i] = one.id
	}
	chunk.Batch = evidence.Append(nil, batcher.Batch())
	return chunk.Append(nil), batcher.Batch().Results(), nil
}
