package archive

import (
	"errors"
	"slices"
	"sync"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
)

// unsaved is what is known of the additions after the stamp saved, up to through: none concerns a time before from.
type unsaved struct {
	mu                   sync.Mutex
	saved, through, from clock.Time
}

// wholeThoughShort reports whether the file lacks nothing up to a time, though it has had no room for the queue.
// A read goes by whole hours. It cannot tell once an addition has been dropped, as by a restart.
func (a *Archive) wholeThoughShort(to clock.Time) bool {
	u := &a.unsaved
	u.mu.Lock()
	defer u.mu.Unlock()
	a.mu.Lock()
	known := to != never && errors.Is(a.trouble, errShort) && a.follows() && !a.shortened && a.found == nil
	queue, saved := slices.Clone(a.queue), a.saved
	a.mu.Unlock()
	if !known {
		return false
	}
	if u.saved != saved || u.through == 0 {
		u.saved, u.through, u.from = saved, saved, never
	}
	for _, more := range queue {
		if more.Stamp <= u.through {
			continue
		}
		if series.ReadBlocks(more.Series, func(slot series.Slot, _ series.Row) { u.from = min(u.from, slot.Start()) }) != nil {
			u.from = 0
		}
		for i := range more.Verdicts {
			u.from = min(u.from, more.Verdicts[i].Began())
		}
		u.through = more.Stamp
	}
	return to <= floor(u.from, time.Hour)
}
