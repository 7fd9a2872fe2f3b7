package proc

import (
	"time"

	"github.com/prometheus/procfs"
)

// Cores is a range of this process's cores, counted from 0 and without To.
type Cores struct{ From, To int }

// CPU adds up the processor time that some processes have used so far, whether or not they have ended.
func CPU(processes []*Process) (sum time.Duration) {
	for _, p := range processes {
		select {
		case <-p.done:
			sum += p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
		default:
			if self, err := procfs.NewProc(p.PID()); err == nil {
				stat, _ := self.Stat() // It may just have ended.
				sum += time.Duration(stat.CPUTime() * float64(time.Second))
			}
		}
	}
	return sum
}
