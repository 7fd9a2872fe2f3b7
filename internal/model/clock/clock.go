// Package clock defines the instant that cores take as an argument.
package clock

import (
	"math"
	"time"
)

// Time is nanoseconds since the Unix epoch. Unlike time.Time it holds no
// pointer, so large tables of it cost the garbage collector nothing.
type Time int64

// From converts a standard time. One that is centuries away becomes the nearest that a Time holds.
func From(t time.Time) Time { return Time(t.Sub(time.Unix(0, 0))) }

// FromSeconds converts Unix seconds, keeping microseconds: a float holds no more.
func FromSeconds(s float64) Time { return Time(math.Round(s*1e6)) * 1e3 }

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the duration t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Seconds returns Unix seconds.
func (t Time) Seconds() float64 { return float64(t) / 1e9 }

// Std returns t as a standard time in UTC.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)).UTC() }

// MarshalText writes RFC 3339.
func (t Time) MarshalText() ([]byte, error) { return t.Std().MarshalText() }

// UnmarshalText reads RFC 3339.
func (t *Time) UnmarshalText(text []byte) error {
	var std time.Time
	if err := std.UnmarshalText(text); err != nil {
		return err
	}
	*t = From(std)
	return nil
}

var start = time.Now()

// Now is the wall clock at process start plus monotonic time since, so a step
// of the system clock cannot reorder one process's readings. Cores never call it.
func Now() Time { return From(start).Add(time.Since(start)) }
