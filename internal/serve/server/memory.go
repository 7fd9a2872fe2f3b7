package server

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hopscope/internal/base/flat"
	"hopscope/internal/base/wait"
)

var errNoMemory = errors.New("this node is near its --memory-limit")

// whileMemoryLasts ends work that was only asked for, with errNoMemory, before agents' new flows are refused for it.
func (n *Node) whileMemoryLasts(ctx context.Context) (context.Context, context.CancelFunc) {
	const lookEvery = 100 * time.Millisecond
	ctx, cancel := context.WithCancelCause(ctx)
	isFull := func() bool { return n.config.Memory.Share() >= strangerMemory }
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

func (n *Node) addMemoryMetrics(add promauto.Factory) {
	budget := n.config.Memory
	gauge := func(name, help string, read func() int64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("memory_limit_bytes", "The most that this process should hold.", budget.Limit)
	gauge("memory_live_bytes", "What this process holds, less its garbage.", func() int64 { return budget.Use().Kept() })
	gauge("memory_heap_bytes", "The part of that in Go's heap.", func() int64 { return budget.Use().Heap })
	gauge("memory_tables_bytes", "The part of that in tables outside the heap.", flat.Mapped)
}
