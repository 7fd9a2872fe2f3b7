package host

import (
	"testing"
	"time"
)

func TestANodeMeasuresItsSlownessAndItsRecovery(t *testing.T) {
	var s strain
	var worked time.Duration
	now := time.Unix(1, 0)
	for _, c := range []struct {
		busy, usual, least, most float64
		strained                 bool
	}{
		{0.2, 0.05, 0, 0, false},
		{1.6, 1.5, 0, 0, false},
		{3.6, 1.5, 1.9, 2.5, true},
		{2.6, 1.1, 1.9, 2.5, true},
		{1.5, 1.5, 0, 0, false},
	} {
		for range 3 * time.Minute / reviewEvery {
			now = now.Add(reviewEvery)
			worked += time.Duration(c.busy * float64(reviewEvery))
			s.note(worked, c.usual, 4, now)
		}
		if s.strained != c.strained || s.slowness < c.least || s.slowness > c.most {
			t.Errorf("%+v: strained is %v, and the slowness %.2f", c, s.strained, s.slowness)
		}
	}
}

func TestANodeStaysFullUntilItHasRoomForACopy(t *testing.T) {
	var s strain
	for _, c := range []struct {
		share float64
		full  bool
	}{{0.6, false}, {0.7, true}, {0.6, true}, {0.5, false}} {
		if s.noteMemory(c.share); s.full != c.full {
			t.Errorf("at %.1f, full is %v", c.share, s.full)
		}
	}
}

func TestANodeIsShortFrom85PercentUntilUnder80(t *testing.T) {
	var s strain
	for _, c := range []struct {
		share float64
		short bool
	}{{0.849, false}, {0.851, true}, {0.801, true}, {0.799, false}} {
		if s.noteMemory(c.share); s.short != c.short {
			t.Errorf("at %.3f, short is %v", c.share, s.short)
		}
	}
}
