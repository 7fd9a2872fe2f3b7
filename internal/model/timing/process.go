package timing

import (
	"errors"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
)

// LongWait is one turn of Go's scheduler. A commit passes through about ten goroutines, so waits this long soon add up.
const LongWait = 10 * time.Millisecond

// Process is what a process has used, and waited for, since it started.
type Process struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes int     `json:"resident_bytes"`
	// QueuedSeconds is the time for which its threads could have run, and the kernel had no core for them.
	QueuedSeconds float64 `json:"queued_seconds"`
	// Of a sample of Wakeups, LongWaits are those after which a goroutine had no thread for LongWait.
	Wakeups   uint64 `json:"wakeups"`
	LongWaits uint64 `json:"long_waits"`
	// Paused is the time for which the collector has stopped every goroutine.
	Paused time.Duration `json:"paused"`
}

// ReadProcess needs Linux. With an error, it still returns what it could read.
func ReadProcess() (Process, error) {
	var gc debug.GCStats
	debug.ReadGCStats(&gc)
	p := Process{Paused: gc.PauseTotal}
	p.readWakeups()
	self, err := procfs.Self()
	if err != nil {
		return p, err
	}
	stat, statErr := self.Stat()
	p.CPUSeconds, p.ResidentBytes = stat.CPUTime(), stat.ResidentMemory()
	threads, threadsErr := procfs.AllThreads(self.PID)
	for _, thread := range threads {
		waited, _ := thread.Schedstat() // It may just have ended.
		p.QueuedSeconds += float64(waited.WaitingNanoseconds) / 1e9
	}
	return p, errors.Join(statErr, threadsErr)
}

func (p *Process) readWakeups() {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		p.Wakeups += count
		if waits.Buckets[i+1] > LongWait.Seconds() {
			p.LongWaits += count
		}
	}
}
