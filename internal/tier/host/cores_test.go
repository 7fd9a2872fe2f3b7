package host

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestCopiesThatSpeakGoFirstButStarveNoSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCores(1)
		c.seize()
		var order []string
		ask := func(name string, speaks bool) {
			go func() {
				c.take(t.Context(), speaks)
				order = append(order, name)
				c.give()
			}()
			time.Sleep(sparePatience * 2 / 3)
		}
		ask("spare", false)
		ask("early", true)
		ask("late", true)
		c.give()
		synctest.Wait()
		if got := fmt.Sprint(order); got != "[early spare late]" {
			t.Error(got)
		}
	})
}

func TestACopyThatStopsLosesNoCore(t *testing.T) {
	c := newCores(2)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range 100 {
		if i == 50 {
			c.seize()
			c.seize()
		}
		if c.take(ctx, true) {
			c.give()
		}
	}
	if c.free != 0 || len(c.waiting) != 0 {
		t.Errorf("%d are free, and %d wait", c.free, len(c.waiting))
	}
}
