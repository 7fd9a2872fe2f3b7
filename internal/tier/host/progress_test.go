package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAFetchDoesNotBlameItsSenderForItsOwnStall(t *testing.T) {
	for _, stall := range []time.Duration{0, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began, left := time.Now(), stall
			new(progress).watch(t.Context(), func(quiet time.Duration) bool {
				time.Sleep(left)
				left = 0
				return quiet >= quietAfter
			})
			if waited := time.Since(began) - stall; waited != quietAfter {
				t.Errorf("beside a stall of %v it waited %v", stall, waited)
			}
		})
	}
}
