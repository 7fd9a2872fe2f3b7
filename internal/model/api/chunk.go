package api

import (
	"encoding/binary"
	"slices"
)

// ChunkRecords is the most records that a chunk holds.
const ChunkRecords = 2048

const (
	chunkVersion    = 2
	chunkHeaderSize = 1 + 2
)

// PathImported takes a Chunk that has only IDs, and answers with a ChunkAck. It saves nothing.
const PathImported = PathImports + "/known"

// HeaderImport names one run of an import, by a random number of 32 bits.
// If that run repeats a chunk, it gets the answer that it missed.
const HeaderImport = "Hopscope-Import"

// RecordID is a hash that stands for one imported record.
type RecordID [10]byte

// Chunk offers the cluster some records.
//
// The cluster counts Batch only if it holds none of them. Otherwise it says which
// it holds, and the client offers the rest. So a record counts once, however
// imports repeat, overlap or race.
type Chunk struct {
	IDs []RecordID
	// Batch is an encoded recorded batch with those records' evidence.
	Batch []byte
}

// ChunkAck answers a Chunk.
type ChunkAck struct {
	// Known has the places in IDs, in rising order, of the records that were saved
	// before. If there are none, this request saved the chunk, or an earlier try of it.
	Known []int `json:"known"`
}

// MaxChunkBytes bounds an encoded Chunk.
const MaxChunkBytes = chunkHeaderSize + len(RecordID{})*ChunkRecords + MaxBatchBytes

// Append encodes the chunk onto dst.
func (c *Chunk) Append(dst []byte) []byte {
	dst = slices.Grow(dst, chunkHeaderSize+len(RecordID{})*len(c.IDs)+len(c.Batch))
	dst = binary.LittleEndian.AppendUint16(append(dst, chunkVersion), uint16(len(c.IDs)))
	for _, id := range c.IDs {
		dst = append(dst, id[:]...)
	}
	return append(dst, c.Batch...)
}

// ParseChunk decodes a chunk. Its Batch shares memory with data.
func ParseChunk(data []byte) (Chunk, error) {
	if len(data) < chunkHeaderSize || data[0] != chunkVersion {
		return Chunk{}, Errorf(Invalid, "not an import chunk of version %d", chunkVersion)
	}
	records, rest := int(binary.LittleEndian.Uint16(data[1:])), data[chunkHeaderSize:]
	if records == 0 || records > ChunkRecords || len(rest) < len(RecordID{})*records {
		return Chunk{}, Errorf(Invalid, "import chunk of %d bytes cannot hold %d records", len(data), records)
	}
	ids := make([]RecordID, records)
	for i := range ids {
		rest = rest[copy(ids[i][:], rest):]
	}
	return Chunk{IDs: ids, Batch: rest}, nil
}
