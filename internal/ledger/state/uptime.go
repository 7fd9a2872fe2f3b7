package state

import "time"

// Uptime is a reading of a machine's boot clock, which nobody can set. It is zero where there is none.
type Uptime struct {
	// Boot names one run of one machine.
	Boot string        `json:"boot"`
	Up   time.Duration `json:"up"`
}

// Since returns the time from an earlier reading. That is known only within one run of one machine.
func (u Uptime) Since(earlier Uptime) (_ time.Duration, known bool) {
	return u.Up - earlier.Up, u.Boot != "" && u.Boot == earlier.Boot && u.Up >= earlier.Up
}
