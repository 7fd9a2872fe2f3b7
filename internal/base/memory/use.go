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
	// Files is the pages of mapped files, such as the program. The kernel can take them back.
	Files int64
}

// Kept is what neither the collector nor the kernel can free.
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
	status := residence()
	return Use{
		Heap: value(0), Runtime: held - value(3) - value(4),
		Outside: max(flat.Mapped(), int64(status.RssAnon)-held), Files: int64(status.RssFile),
	}
}

// residence is zero where the system does not say.
func residence() procfs.ProcStatus {
	self, err := procfs.Self()
	if err != nil {
		return procfs.ProcStatus{}
	}
	status, _ := self.NewStatus()
	return status
}
