package engine

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
)

// Replayed is one cut of a tape, run again.
type Replayed struct {
	Cut  clock.Time
	Took time.Duration
	// Hash is that of its outputs, and Taped that of the run's.
	Hash, Taped uint64
}

// ReplayHub runs the hub alone on a tape. An error ends the sequence.
func ReplayHub(dir string, config Config) iter.Seq2[Replayed, error] {
	var hub *Hub
	var rooms [shard.Count][]byte
	restore := func(r io.Reader) (err error) {
		hub, _, err = readUpToShards(r, config)
		return err
	}
	return replay(dir, hubFile, restore, func(schema []byte, c *hubCut) (Replayed, error) {
		began := time.Now()
		reports := make([]*shard.Report, len(c.Reports))
		var failures [shard.Count]error
		// A node decodes them side by side too.
		parallel.Each(parallel.Cores(), len(reports), func(_, i int) { reports[i], failures[i] = unpack[shard.Report](schema, c.Reports[i], &rooms[i]) })
		if err := errors.Join(failures[:]...); err != nil {
			return Replayed{}, err
		}
		answer, directive, crash := hub.Step(reports)
		took := time.Since(began)
		return Replayed{hub.Now, took, hashRuling(answer, directive), c.Hash}, crash
	})
}

// ReplayShard runs one site shard alone on a tape. An error ends the sequence.
func ReplayShard(dir string, index int) iter.Seq2[Replayed, error] {
	var s *shard.Shard
	var room []byte
	restore := func(r io.Reader) (err error) {
		s, err = readShard(r, index)
		return err
	}
	return replay(dir, shardsFile, restore, func(schema []byte, c *shardsCut) (Replayed, error) {
		began := time.Now()
		for _, b := range c.Batches {
			if !b.Route.Has(index) {
				continue
			}
			if err := s.AddEncoded(b.Data, b.Offset, b.Route); err != nil {
				return Replayed{}, err
			}
		}
		report, _ := s.CutSeries(c.Now)
		if c.Directive != nil {
			directive, err := unpack[shard.Directive](schema, c.Directive, &room)
			if err != nil {
				return Replayed{}, err
			}
			s.Obey(directive)
		}
		took := time.Since(began)
		return Replayed{c.Now, took, hash(report), c.Hashes[index]}, nil
	})
}

// readShard starts one shard from an engine's snapshot. It keeps series, as it would on a node.
func readShard(r io.Reader, index int) (*shard.Shard, error) {
	if index < 0 || index >= shard.Count {
		return nil, fmt.Errorf("it has shards 0 to %d, and no shard %d", shard.Count-1, index)
	}
	hub, _, err := readUpToShards(r, Config{})
	var saved *shard.Saved
	for i := 0; i <= index && err == nil; i++ {
		saved, err = shard.Read(r)
	}
	if err != nil {
		return nil, err
	}
	return saved.Start(shard.Config{Index: index, Series: true}, hub.lists), nil
}

func replay[T any](dir, stream string, restore func(io.Reader) error, run func(schema []byte, cut *T) (Replayed, error)) iter.Seq2[Replayed, error] {
	return func(yield func(Replayed, error) bool) {
		play := func(r io.Reader) error {
			var schema []byte
			dec := gob.NewDecoder(r)
			if err := dec.Decode(&schema); err != nil {
				return err
			}
			for {
				var cut T
				err := dec.Decode(&cut)
				if errors.Is(err, io.EOF) {
					return nil
				} else if err != nil {
					return err
				}
				replayed, err := run(schema, &cut)
				if err != nil || !yield(replayed, nil) {
					return err
				}
			}
		}
		err := readTape(filepath.Join(dir, snapshotFile), restore)
		if err == nil {
			err = readTape(filepath.Join(dir, stream), play)
		}
		if err != nil {
			yield(Replayed{}, err)
		}
	}
}

func readTape(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(bufio.NewReader(file)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
