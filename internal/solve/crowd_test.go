package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
)

func TestANewSuspectAmongManyFaultsWaitsForItsOwnProbes(t *testing.T) {
	aimed := clock.Time(time.Hour)
	for _, c := range []struct {
		listed      int
		after, late time.Duration
		want        bool
	}{
		{3, 250 * time.Millisecond, 0, true},
		{3, time.Second, 0, false},
		{3, 6 * time.Second, 6 * time.Second, true},
		{1, 250 * time.Millisecond, 0, false},
	} {
		v := view{court: &court{now: aimed.Add(c.after), late: c.late, listed: c.listed}, trial: &trial{Live: true, Aimed: aimed, Tried: make([]place, 2)}}
		if got := v.justMoved(); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAStormIsDatedAtALinkThatWasAlreadyLossy(t *testing.T) {
	const stormS = 100
	var g gross
	for second := 1; second < stormS+30; second++ {
		g.age(500, 0.9)
		g.All.K += 500 * (0.015 + 0.1*oneIf(second >= stormS))
		g.date(clock.Time(time.Duration(second)*time.Second), 0.004)
	}
	if rose := g.Rose.Seconds(); rose < stormS || rose > stormS+10 {
		t.Errorf("it rose at second %v", rose)
	}
}
