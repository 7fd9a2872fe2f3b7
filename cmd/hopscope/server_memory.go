package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"hopscope/internal/base/wait"
)

// paceCollector keeps the collector at garbagePercent, or at what the machine can afford.
func paceCollector(ctx context.Context) {
	live, set := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}, 0
	for ok := true; ok; ok = wait.Sleep(ctx, 250*time.Millisecond) {
		metrics.Read(live)
		kept, held := live[0].Value.Uint64(), live[1].Value.Uint64()+live[2].Value.Uint64()
		percent := garbagePercent(kept)
		if spare, known := spareMemory(); known {
			percent = min(percent, affordablePercent(kept, held+spare))
		}
		if percent != set {
			debug.SetGCPercent(percent)
			set = percent
		}
	}
}

// garbagePercent gives most heaps about the same room for garbage. With more, a flood adds over 1 GiB to a node.
// Only a large fleet's map fills a heap past largeHeap. To mark that so often took a sixth of the CPU, so it may soon double.
// The answer goes in steps, as each change stops the world.
func garbagePercent(live uint64) int {
	const room, largeHeap, tenPercentMore, leastPercent, mostPercent = 256 << 20, 1 << 30, 32 << 20, 40, 100
	if live > largeHeap {
		return int(min(leastPercent+10*((live-largeHeap)/tenPercentMore), mostPercent))
	}
	return int(min(max(10*(10*room/(live+1)), leastPercent), mostPercent))
}

// affordablePercent lets garbage take half of the room that is left, of the most that the heap could have.
func affordablePercent(live, most uint64) int {
	const step, ample = 10, 1000
	room := (max(most, live) - live) / 2
	return int(min(max(100*room/(live+1)/step*step, step), ample))
}

func spareMemory() (bytes uint64, known bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0, false
	}
	return *info.MemAvailableBytes, true
}
