package host

import (
	"testing"
	"time"
)

func TestCostlyStashesAreRareAndFallOnTheSpareCopy(t *testing.T) {
	for _, c := range []struct {
		cost, worked time.Duration
		speaks, due  bool
	}{
		{time.Second, 39 * time.Second, false, false},
		{time.Second, 40 * time.Second, false, true},
		{time.Second, 2 * time.Minute, true, false},
		{time.Second, 4 * time.Minute, true, true},
		{10 * time.Millisecond, 199 * time.Millisecond, false, false},
		{10 * time.Millisecond, 200 * time.Millisecond, true, true},
	} {
		if got := (&stash{cost: c.cost}).due(c.worked, c.speaks); got != c.due {
			t.Errorf("%+v: due is %v", c, got)
		}
	}
}
