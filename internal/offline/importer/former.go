package importer

import (
	"context"
	"fmt"
	"slices"

	"hopscope/internal/model/api"
)

// formerIDs holds, by a record's id, the others that earlier releases gave it.
type formerIDs map[api.RecordID][]api.RecordID

func (f formerIDs) note(ids []api.RecordID) {
	if len(ids) > 1 {
		f[ids[0]] = ids[1:]
	}
}

// dropFormer takes out the records that the cluster holds under a former id. It only
// asks: records that differ may share such an id, so saving it could lose one.
func (s *sender) dropFormer(ctx context.Context, o *offer, formers formerIDs) error {
	var ids []api.RecordID
	for _, record := range o.records {
		ids = append(ids, formers[record.id]...)
	}
	held := map[api.RecordID]bool{}
	for some := range slices.Chunk(ids, api.ChunkRecords) {
		var ack api.ChunkAck
		if err := s.call(ctx, api.PathImported, (&api.Chunk{IDs: some}).Append(nil), &ack); err != nil {
			return fmt.Errorf("ask which records an earlier release imported, which needs upgraded nodes: %w", err)
		}
		for i, id := range some {
			_, known := slices.BinarySearch(ack.Known, i)
			held[id] = known
		}
	}
	before := len(o.records)
	o.records = slices.DeleteFunc(o.records, func(record offered) bool {
		return slices.ContainsFunc(formers[record.id], func(id api.RecordID) bool { return held[id] })
	})
	s.meter.Add(int64(before - len(o.records)))
	return nil
}
