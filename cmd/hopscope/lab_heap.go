package main

import (
	"os"
	"runtime/debug"

	"github.com/prometheus/procfs"

	"hopscope/internal/base/hugeheap"
)

// prepareHeap sets the runtime up for a heap of about this size, garbage included.
// It trades memory that the machine can spare for fewer collections.
func prepareHeap(heap int) {
	const usual, most = 100, 400
	percent := min(max(usual*(machineMemory()/3)/max(heap, 1), usual), most)
	hugeheap.Reserve(heap * (100 + percent) / (100 + usual))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// machineMemory is 0 if it is not known.
func machineMemory() int {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	if info, err := fs.Meminfo(); err == nil && info.MemTotalBytes != nil {
		return int(*info.MemTotalBytes)
	}
	return 0
}
