// Package collate merges files of evidence into one run in time order, in bounded
// memory. A record that several files hold appears once: counted twice, one lost
// probe would pass for two.
package collate

import (
	"bytes"
	"context"
	"errors"

	"hopscope/internal/base/progress"
	"hopscope/internal/model/api"
	"hopscope/internal/offline/recording"
)

const (
	// Records are sorted in runs, and runs beyond the budget wait on disk.
	runBytes     = 16 << 20
	memoryBudget = 96 << 20
)

// Records holds all that some files held. What is used is therefore what was
// checked, even if a file grows meanwhile or is a pipe.
type Records struct {
	// Files says what each file held. Each fills in their repeats.
	Files  []recording.Summary
	sorted *sorter
	meter  *progress.Meter
}

// Read reads every file, and fails if any line is bad.
func Read(ctx context.Context, paths []string, meter *progress.Meter) (*Records, error) {
	return read(ctx, paths, meter, newSorter(newScratch(memoryBudget), runBytes))
}

func read(ctx context.Context, paths []string, meter *progress.Meter, sorted *sorter) (*Records, error) {
	files, err := recording.ReadFiles(ctx, paths, meter, func(file int, block []recording.Record) error {
		sorted.add(file, block)
		return nil
	})
	if err := errors.Join(err, sorted.finish()); err != nil {
		return nil, errors.Join(err, sorted.store.Close())
	}
	return &Records{Files: files, sorted: sorted, meter: meter}, nil
}

// Close frees the scratch space.
func (r *Records) Close() error { return r.sorted.store.Close() }

// Each visits the records, packed and with their PackedIDs, and works once. The bytes hold until visit returns.
// It starts a stage of the meter, on which the caller counts the records that it has finished.
func (r *Records) Each(ctx context.Context, stage string, visit func(ids []api.RecordID, packed []byte) error) error {
	total := recording.Sum(r.Files)
	r.meter.Stage(stage, int64(total.Records()))
	var seen repeats
	var unpacker recording.Unpacker
	return r.sorted.merge(func(c *cursor) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if seen.elsewhere(c.file, c.packed) {
			record, err := unpacker.Unpack(c.packed)
			if err != nil {
				return err
			}
			r.Files[c.file].Repeat(record)
			r.meter.Add(1)
			return nil
		}
		return visit(recording.PackedIDs(c.packed, seen.counted-1), c.packed)
	})
}

// repeats finds the records that files share. It relies on equal records coming
// together, file by file.
type repeats struct {
	packed []byte
	file   uint32
	// inFile is the copies of the record in that file, and counted the most in any.
	inFile, counted int
}

// elsewhere reports whether an earlier file has already given this record.
func (r *repeats) elsewhere(file uint32, packed []byte) bool {
	if !bytes.Equal(packed, r.packed) {
		*r = repeats{packed: append(r.packed[:0], packed...)}
	}
	if file != r.file {
		r.file, r.inFile = file, 0
	}
	if r.inFile++; r.inFile <= r.counted {
		return true
	}
	r.counted++
	return false
}
