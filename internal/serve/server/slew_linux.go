package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSlew returns the monotonic clock less the hardware's. It moves when a time daemon makes this machine's clocks run fast or slow.
func readSlew() (_ time.Duration, ok bool) {
	var before, raw, after unix.Timespec
	ok = unix.ClockGettime(unix.CLOCK_MONOTONIC, &before) == nil && unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw) == nil &&
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &after) == nil
	// A pause between the readings would spoil them.
	return time.Duration(before.Nano() - raw.Nano()), ok && time.Duration(after.Nano()-before.Nano()) < 100*time.Microsecond
}
