package sim

import (
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ChaosWorld returns the world that a seed stands for: 1, 3, 5 or 7 voters, and two spare nodes.
func ChaosWorld(seed uint64, log io.Writer) *World {
	return NewWorld(seed, []int{3, 5, 3, 5, 3, 1, 3, 7}[seed%8], 2, log)
}

// UpheavalWorld has 1, 3 or 5 founders, and room to grow to 5 or 7 voters.
func UpheavalWorld(seed uint64, log io.Writer) *World {
	founders := []int{1, 3, 3, 5}[seed%4]
	return NewWorld(seed, founders, max(5-founders, 2), log)
}

// RecoveriesWorld has 3 or 5 voters, and a node that is no member.
func RecoveriesWorld(seed uint64, log io.Writer) *World {
	return NewWorld(seed, []int{3, 3, 5}[seed%3], 1, log)
}

// Sweep plays a script on consecutive seeds until one fails, and counts what happened. It reports the lowest that fails.
func Sweep(world func(uint64, io.Writer) *World, script func(*World), first uint64, seeds int) (map[string]int, error) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	totals, lowest := map[string]int{}, uint64(seeds)
	var failure error
	for i := range uint64(seeds) {
		group.Go(func() error {
			mu.Lock()
			skip := i > lowest
			mu.Unlock()
			if skip {
				return nil
			}
			w := world(first+i, nil)
			err := w.Play(script)
			mu.Lock()
			defer mu.Unlock()
			totals["seeds"]++
			totals["acknowledged entries"] += w.Acks
			totals["reads"] += w.Reads
			for kind, n := range w.Faults {
				totals[kind] += n
			}
			if err != nil && i < lowest {
				lowest, failure = i, fmt.Errorf("seed %d: %w", first+i, err)
			}
			return nil
		})
	}
	_ = group.Wait() // Nothing in it fails.
	return totals, failure
}
