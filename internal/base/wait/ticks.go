package wait

import (
	"context"
	"time"
)

// Ticks raises a signal once in each period, by an Alarm, until ctx ends. As with a time.Ticker, ticks that are missed are dropped.
func Ticks(ctx context.Context, period time.Duration) Signal {
	ticks := NewSignal()
	go func() {
		var alarm Alarm
		defer alarm.Close()
		for began := time.Now(); ctx.Err() == nil; ticks.Raise() {
			alarm.Sleep(period - time.Since(began)%period)
		}
	}()
	return ticks
}
