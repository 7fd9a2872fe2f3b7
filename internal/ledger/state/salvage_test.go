package state

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestWhatAnotherLogAcknowledgedIsAlwaysCounted(t *testing.T) {
	s := New()
	entry := func(seq uint64, site string, second float64) []byte {
		b := agentBatch("ams", seq, 5, at(second))
		r := NewReceipt(b, api.Sender{Clock: at(second)}, at(second))
		r.Site, r.Credential, r.Growth = site, "id", Growth{Flows: 10}
		return BatchEntry(1, r, evidence.Append(nil, b))
	}
	s.Apply(entry(1, "ams", 5000))

	old := appendText(appendText([]byte{version1, byte(kindBatch), entryHeaderSize - 1: 0}, "ams-1"), "ams")
	old = evidence.Append(appendNumbers(old, 0, 7, 4, 5, int64(epoch), 0, 0), agentBatch("ams", 4, 5, epoch))
	b := recorded("ams", 1, epoch)
	oldChunk := ChunkEntry(1, &api.Chunk{IDs: []api.RecordID{{1}}, Batch: evidence.Append(nil, b)}, b, epoch)
	oldChunk[0] = version1

	for name, stray := range map[string][]byte{
		"before its allowance was spent": entry(2, "ams", 0),
		"under another site":             entry(3, "fra", 5000),
		"a batch of version 1":           old,
		"a chunk of version 1":           oldChunk,
	} {
		if out := s.Apply(EvidenceEntry(9, stray)); !out.Took || out.Ticket != 9 {
			t.Errorf("%s: %+v", name, out)
		}
		if out := s.Apply(EvidenceEntry(9, stray)); out.Took || out.Err != nil {
			t.Errorf("%s, again: %+v", name, out)
		}
	}
}

func TestAChunkLosesOnlyTheRecordsThatAreKnown(t *testing.T) {
	b := recorded("ams", 1, epoch)
	hops := []evidence.Hop{{TTL: 1}, {TTL: 2}}
	// In order, these are worth 1, 2, 4 and 8 results.
	b.Traces = []evidence.Trace{{Time: at(2), Hops: hops}}
	b.Probes = []evidence.Probes{{Time: at(1), Sent: 1}, {Time: at(2), Sent: 4}, {Time: at(3), Sent: 8}}
	ids := []api.RecordID{{1}, {2}, {3}, {4}}
	entry := ChunkEntry(1, &api.Chunk{IDs: ids, Batch: evidence.Append(nil, b)}, b, epoch)
	for known := uint64(1); known < 16; known++ {
		s := New()
		for i, id := range ids {
			if known>>i&1 == 1 {
				s.Imports.add(id)
			}
		}
		rest, err := ChunkWithout(2, entry, s.Apply(entry).Known, epoch)
		if rest != nil {
			s.Apply(rest)
		}
		if got := s.Totals.Results; err != nil || got != 15-known || len(s.Apply(entry).Known) != len(ids) {
			t.Errorf("with %04b known, %d more results were counted: %v", known, got, err)
		}
	}
}
