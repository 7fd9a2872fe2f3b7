package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/base/hugeheap"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
)

// replayHeap is about what the solver needs at Kestrel size, garbage included.
const replayHeap = 2 << 30

type labReplayCommand struct {
	Tape  string `arg:"" help:"Folder written by lab run --tape."`
	Shard *int   `placeholder:"N" help:"Run this site shard, from 0 to 15, and not the solver."`
}

func (c *labReplayCommand) Run(ctx context.Context) error {
	hugeheap.Reserve(replayHeap)
	cuts := engine.ReplayHub(c.Tape, engine.Config{})
	if c.Shard != nil {
		cuts = engine.ReplayShard(c.Tape, *c.Shard)
	}
	var times []time.Duration
	var sum time.Duration
	var hashes []byte
	var differs error
	for cut, err := range cuts {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		times = append(times, cut.Took)
		sum += cut.Took
		hashes = binary.LittleEndian.AppendUint64(hashes, cut.Hash)
		if cut.Hash != cut.Taped && differs == nil {
			differs = fmt.Errorf("the outputs differ from the tape's, first at the cut of %v", cut.Cut.Sub(lab.VirtualStart))
		}
	}
	n := len(times)
	if n == 0 {
		return errors.New("the tape has no cuts")
	}
	slices.Sort(times)
	ms := func(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
	fmt.Printf("%d cuts; ms a cut: mean %.1f, p50 %.1f, p90 %.1f, max %.1f\n", n, ms(sum)/float64(n), ms(times[n/2]), ms(times[n*9/10]), ms(times[n-1]))
	fmt.Printf("hash of outputs: %016x\n", xxhash.Sum64(hashes))
	return differs
}
