package listfile

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
)

// Whoever sets a long list waits while it is read twice. Memory stands for work, since it does not depend on the machine.
func TestATargetIsReadWithLittleGarbage(t *testing.T) {
	const lines = 100_000
	var text []byte
	for i := range lines {
		text = fmt.Appendf(text, "2001:db8:%x:%x::/64 %d\n", i>>12, i&0xfff, 1+i)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	targets, err := Targets("targets", bytes.NewReader(text))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / lines; err != nil || len(targets) != lines || each > 1000 {
		t.Errorf("read %d targets, with %d bytes for each: %v", len(targets), each, err)
	}
}
