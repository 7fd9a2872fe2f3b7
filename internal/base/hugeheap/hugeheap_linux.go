package hugeheap

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"hopscope/internal/base/parallel"
)

// A block that overlaps used memory is cleared whole, so blocks are kept small.
const blockSize = 32 << 20

// Reserve asks for the next size bytes of heap to lie in huge pages. It takes
// only address space, and no more than a quarter of the machine's memory.
func Reserve(size int) { reserve(size) }

// Populate is Reserve, and then has the system back that space with memory, in the background, until ctx ends.
// In a virtual machine the first touch of a gigabyte can take ten CPU-seconds.
func Populate(ctx context.Context, size int) {
	starts := reserve(size)
	go parallel.Each(runtime.GOMAXPROCS(0), len(starts), func(_, i int) {
		if ctx.Err() == nil {
			// This changes no byte, so the runtime may already be using the block.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, starts[i], blockSize, unix.MADV_POPULATE_WRITE)
		}
	})
}

// reserve returns where its blocks were.
func reserve(size int) (starts []uintptr) {
	var machine unix.Sysinfo_t
	if size < blockSize || !givenOnRequest() || unix.Sysinfo(&machine) != nil {
		return nil
	}
	size = min(size, int(machine.Totalram/4)*int(machine.Unit))
	if !hasRoomFor(2 * size) {
		return nil
	}
	// A collection would put its own small objects between the blocks, and leave no gap for a large table.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	// The advice outlives the blocks, whose addresses the runtime then uses before any others.
	blocks := make([][]byte, size/blockSize)
	for i := range blocks {
		blocks[i] = make([]byte, blockSize)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE)
		starts = append(starts, reflect.ValueOf(blocks[i]).Pointer())
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
	return starts
}

func givenOnRequest() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(mode, []byte("[madvise]"))
}

// hasRoomFor tries a mapping first, since the runtime does not survive being refused one.
func hasRoomFor(size int) bool {
	trial, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(trial) == nil
}
