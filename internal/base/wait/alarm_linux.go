package wait

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm sleeps on a timer of the kernel's. One of Go's belongs to a thread, and on a busy node may not fire until that has
// finished marking the heap. journal/timers-and-the-collector.md has the figures. An Alarm is for one goroutine, which closes it.
type Alarm struct {
	timer *os.File
	fd    int
}

// Sleep returns at once if d is not above 0.
func (a *Alarm) Sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	if a.timer == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			time.Sleep(d) // A node that is out of descriptors must still keep time.
			return
		}
		a.timer, a.fd = os.NewFile(uintptr(fd), "timer"), fd
	}
	// These fail only once the alarm is closed.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	var expirations [8]byte
	_, _ = a.timer.Read(expirations[:])
}

// Close frees the timer.
func (a *Alarm) Close() { _ = a.timer.Close() }
