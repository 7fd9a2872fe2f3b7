package timing

import (
	"runtime"
	"testing"
)

func TestAProcessAndItsMachineAreRead(t *testing.T) {
	for range 100 {
		runtime.GC()
	}
	if p, err := ReadProcess(); err != nil || p.ResidentBytes == 0 || p.Paused == 0 || p.Wakeups == 0 || p.LongWaits > p.Wakeups {
		t.Errorf("%+v: %v", p, err)
	}
	// A container may hide its disks.
	if m, _ := ReadMachine(); m.User+m.Kernel+m.Idle == 0 {
		t.Errorf("%+v", m)
	}
}
