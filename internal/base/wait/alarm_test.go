package wait

import (
	"testing"
	"time"
)

func TestAnAlarmNeverRingsEarly(t *testing.T) {
	var alarm Alarm
	defer alarm.Close()
	for _, d := range []time.Duration{-time.Hour, 0, time.Nanosecond, 20 * time.Millisecond, time.Millisecond} {
		began := time.Now()
		alarm.Sleep(d)
		if slept := time.Since(began); slept < d {
			t.Errorf("slept for %v of %v", slept, d)
		}
	}
}

func TestTicksKeepComingAndNoneIsEarly(t *testing.T) {
	const period = 5 * time.Millisecond
	began := time.Now()
	ticks := Ticks(t.Context(), period)
	for n := range time.Duration(10) {
		ticks.Wait(t.Context())
		if at := time.Since(began); at < (n+1)*period {
			t.Errorf("tick %d came at %v", n+1, at)
		}
	}
}
