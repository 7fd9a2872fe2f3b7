package flat

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// A table moves into its space at moveAt bytes, and has room there for mostEntries.
	moveAt      = 1 << 20
	mostEntries = 1 << 25
	// readyAhead is how many bytes past a table's end are asked of the system
	// in the background. In a virtual machine fresh memory costs 2 ms a megabyte.
	readyAhead = 8 << 20
)

// Space keeps large tables outside Go's heap. There they grow without being
// copied, get huge pages, and do not make the collector leave room for as much
// garbage. The tables are unmapped once the Space is unreachable, so whoever
// holds one must hold the Space.
type Space struct {
	mu      sync.Mutex
	regions []*region
}

type region struct {
	memory []byte
	// ready is how many bytes have been asked for.
	ready int
}

var mapped atomic.Int64

// Mapped is the bytes that all spaces have asked of the system, and not given back.
func Mapped() int64 { return mapped.Load() }

func (r *region) free() {
	release(r.memory)
	mapped.Add(-int64(r.ready))
}

// Grow returns the table with n entries, of which the new ones are zero. It
// panics if T holds pointers. A table that has been cut short must not grow again. With no space it stays in the heap.
func Grow[T any](s *Space, table []T, n int) []T {
	if n <= len(table) {
		return table
	}
	size := int(unsafe.Sizeof(table[0]))
	if s == nil || n*size < moveAt {
		return slices.Grow(table, n-len(table))[:n]
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.IndexFunc(s.regions, func(r *region) bool { return unsafe.SliceData(r.memory) == unsafe.SliceData(memory(table)) })
	if at < 0 || n > cap(table) {
		layoutOf[T]()
		room := max(mostEntries, 2*n)
		reserved := reserve(room * size)
		if reserved == nil {
			return slices.Grow(table, n-len(table))[:n]
		}
		at, s.regions = len(s.regions), append(s.regions, &region{memory: reserved})
		runtime.AddCleanup(s, (*region).free, s.regions[at])
		table = append(unsafe.Slice((*T)(unsafe.Pointer(&reserved[0])), room)[:0], table...) //nolint:gosec // layoutOf has ruled out pointers.
	}
	s.prepare(s.regions[at], n*size)
	return table[:n]
}

// prepare keeps memory ready past the bytes in use.
func (s *Space) prepare(r *region, used int) {
	const hugePage = 2 << 20
	end := min((used+min(used/4, readyAhead))/hugePage*hugePage+hugePage, len(r.memory))
	if end <= r.ready {
		return
	}
	fresh := r.memory[r.ready:end]
	r.ready = end
	mapped.Add(int64(len(fresh)))
	go func() {
		populate(fresh)
		runtime.KeepAlive(s)
	}()
}
