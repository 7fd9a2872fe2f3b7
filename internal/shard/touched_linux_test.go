package shard

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A watch counts the entries of a table that are touched, by asking the kernel which of its pages were.
// So it also sees a scan that nobody thought of counting.
type watch struct {
	testing.TB
	memory    []byte
	entrySize int
}

// watchTable moves a table, which must not grow afterwards, into shared memory. That keeps its contents when its pages are unmapped.
func watchTable[T any](t testing.TB, table *[]T) watch {
	size := int(unsafe.Sizeof((*table)[0]))
	memory, err := unix.Mmap(-1, 0, len(*table)*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A kernel without huge pages refuses it.
	moved := unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), len(*table))
	copy(moved, *table)
	*table = moved
	return watch{t, memory, size}
}

func (w watch) reset() {
	if err := unix.Madvise(w.memory, unix.MADV_DONTNEED); err != nil {
		w.Fatal(err)
	}
}

// touched rounds each run of entries up to 64 KiB or so, which the kernel maps together.
func (w watch) touched() int {
	const entryBytes, present = 8, 0x80
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		w.Fatal(err)
	}
	defer pagemap.Close()
	page := os.Getpagesize()
	entries := make([]byte, (len(w.memory)+page-1)/page*entryBytes)
	if _, err := pagemap.ReadAt(entries, int64(uintptr(unsafe.Pointer(&w.memory[0])))/int64(page)*entryBytes); err != nil {
		w.Fatal(err)
	}
	pages := 0
	for i := entryBytes - 1; i < len(entries); i += entryBytes {
		if entries[i]&present != 0 {
			pages++
		}
	}
	return pages * page / w.entrySize
}
