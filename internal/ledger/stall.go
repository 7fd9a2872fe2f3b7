package ledger

import (
	"log/slog"
	"runtime/debug"
	"syscall"
	"time"
)

// A stall of this length is half of what would cost a leader its lead.
const stallLimit = 400 * time.Millisecond

// moment is what the process had used by some tick. The rise over a stall tells its causes apart:
// no time on a core is the machine's doing, time in the kernel is mostly fresh or swapped memory, and time in the program is too much work.
type moment struct {
	at                    time.Time
	program, kernel, held time.Duration
}

// stallWatch notices a tick that comes late.
type stallWatch struct {
	last moment
	gc   debug.GCStats
}

// tick is given how long this one waited for the core's lock.
func (w *stallWatch) tick(log *slog.Logger, now time.Time, locked time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	debug.ReadGCStats(&w.gc)
	before := w.last
	w.last = moment{now, time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano()), w.gc.PauseTotal}
	if before.at.IsZero() || now.Sub(before.at) <= stallLimit {
		return
	}
	ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	log.Warn("this process stood still; it may be short of cores or memory", "for", ms(now.Sub(before.at)),
		"cpu_in_program", ms(w.last.program-before.program), "cpu_in_kernel", ms(w.last.kernel-before.kernel),
		"held_by_collector", ms(w.last.held-before.held), "held_by_log", ms(locked))
}
