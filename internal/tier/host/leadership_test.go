package host

import (
	"testing"
	"time"
)

func TestALeadThatKeepsComingBackIsHandedOverEverMoreSeldom(t *testing.T) {
	var l leadership
	now := time.Unix(1e9, 0)
	tries := func(span time.Duration, better bool) (count int) {
		for end := now.Add(span); now.Before(end); now = now.Add(time.Second) {
			if l.yields(better, now) {
				count++
			}
		}
		return count
	}
	if early, first := tries(10*time.Second, true), tries(10*time.Second, true); early != 0 || first != 1 {
		t.Errorf("%d tries in 10 s, and %d in the next 10", early, first)
	}
	if hour := tries(time.Hour, true); hour > 10 {
		t.Errorf("%d tries in an hour", hour)
	}
	if calm, again := tries(time.Hour, false), tries(20*time.Second, true); calm != 0 || again != 1 {
		t.Errorf("%d tries with no need, and then %d", calm, again)
	}
}
