package server

import (
	"bytes"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/ledger/state"
)

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, no two readings compare.
	return string(bytes.TrimSpace(id))
})

func readUptime() state.Uptime {
	var up unix.Timespec
	if bootID() == "" || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return state.Uptime{}
	}
	return state.Uptime{Boot: bootID(), Up: time.Duration(up.Nano())}
}
