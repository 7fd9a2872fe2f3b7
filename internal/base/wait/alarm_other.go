//go:build !linux

package wait

import "time"

// Alarm is Go's own timer here.
type Alarm struct{}

// Sleep is time.Sleep.
func (*Alarm) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (*Alarm) Close() {}
