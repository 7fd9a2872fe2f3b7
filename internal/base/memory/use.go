package memory

import (
	"runtime/metrics"

	"github.com/prometheus/procfs"

	"hopscope/internal/base/flat"
)

// Use is the bytes that a process holds, less its garbage.
type Use struct {
	// Heap was live at the last collection.
	Heap int64
	// Runtime is stacks, the collector's own records, and the gaps between objects.
	Runtime int64
	// Outside is what Go does not know of: mapped tables, and free parts of huge pages.
	Outside int64
}

// Kept is what no collection can free.
func (u Use) Kept() int64 { return u.Heap + u.Runtime + u.Outside }

func measure() Use {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held := value(1) - value(2)
	return Use{Heap: value(0), Runtime: held - value(3) - value(4), Outside: max(flat.Mapped(), resident()-held)}
}

// resident is the process's memory that no file backs, or 0 where the system does not say.
func resident() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0
	}
	return int64(status.RssAnon)
}
