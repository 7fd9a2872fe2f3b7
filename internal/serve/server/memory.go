package server

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hopscope/internal/base/flat"
	"hopscope/internal/base/wait"
	"hopscope/internal/tier"
)

// askedMemory is the share of its limit from which a node does no work that was only asked for.
const askedMemory = 0.75

var errNoMemory = errors.New("this node is near its --memory-limit")

// whileMemoryLasts ends work that was only asked for, with errNoMemory, before agents' new flows are refused for it.
func (n *Node) whileMemoryLasts(ctx context.Context) (context.Context, context.CancelFunc) {
	const lookEvery = 100 * time.Millisecond
	ctx, cancel := context.WithCancelCause(ctx)
	isFull := func() bool { return n.config.Memory.Share() >= askedMemory }
	if isFull() {
		cancel(errNoMemory)
	}
	go func() {
		for wait.Sleep(ctx, lookEvery) {
			if isFull() {
				cancel(errNoMemory)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// memoryForImports puts a file off while its flows might be refused. Unlike an agent, it never states them again.
func (n *Node) memoryForImports() error {
	var short tier.Set
	n.host.Inspect(func(b *tier.Book) { short = b.Short() })
	switch {
	case short != 0:
		return throttled(fullPressure, "a node that holds shards is near its --memory-limit, so imports must wait")
	case n.config.Memory.Share() >= askedMemory:
		return throttled(fullPressure, "%v, so imports must wait", errNoMemory)
	}
	return nil
}

func (n *Node) addMemoryMetrics(add promauto.Factory) {
	budget := n.config.Memory
	gauge := func(name, help string, read func() int64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("memory_limit_bytes", "The most that this process should hold.", budget.Limit)
	gauge("memory_live_bytes", "What this process holds, less its garbage.", func() int64 { return budget.Use().Kept() })
	gauge("memory_heap_bytes", "The part of that in Go's heap.", func() int64 { return budget.Use().Heap })
	gauge("memory_tables_bytes", "The part of that in tables outside the heap.", flat.Mapped)
	gauge("memory_short", "1 while this node is so near its limit that its shards watch few new flows.", func() int64 { return int64(oneIf(n.host.Short())) })
}
