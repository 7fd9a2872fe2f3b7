package state

import (
	"testing"
	"time"
)

// Two empty voters accept the loss of the third, so no log says which of their clocks is wrong.
func TestOneWrongClockDoesNotSetTheTimeOfARefoundedCluster(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		var k Timekeeper
		voters := []string{"wrong", "right", "away"}
		k.Hear("wrong", epoch.Add(off), epoch)
		k.Hear("right", epoch, epoch)
		k.Vote(voters, nil)
		cut, timed := k.Now(epoch)
		if !timed {
			t.Fatal("there is no cluster time, so the recovered cluster cannot serve")
		}
		k.SawCut(cut, epoch)
		logged := k.Drifted(voters, nil)

		k.Hear("away", at(10), at(10))
		k.Vote(voters, logged)
		if now, _ := k.Now(at(10)); now != at(10) {
			t.Errorf("a clock that is off by %v left cluster time off by %v", off, now.Sub(at(10)))
		}
	}
}

// Two voters of three return from a power loss, and one clock has been set since.
func TestAWildClockInATieMovesClusterTimeLittleAndHidesNoOutage(t *testing.T) {
	const year, leeway = 365 * 24 * time.Hour, StaleAfter + offsetDrift
	for _, c := range []struct{ outage, off, ahead time.Duration }{
		{time.Second, year, leeway}, {5 * time.Minute, year, 0}, {5 * time.Minute, 8 * time.Hour, 0}, {time.Second, -year, 0},
		{24 * time.Hour, -24 * time.Hour, 0},
	} {
		var k Timekeeper
		voters, logged := []string{"wrong", "right", "away"}, map[string]time.Duration{"wrong": 0, "right": 0, "away": 0}
		last := epoch.Add(-c.outage)
		k.SawCut(last, epoch)
		k.Hear("wrong", epoch.Add(c.off), epoch)
		k.Hear("right", epoch, epoch)
		k.Vote(voters, logged)
		cut, _ := k.Now(epoch)
		k.SawCut(cut, epoch)
		k.Hear("away", epoch, epoch)
		k.Vote(voters, k.Drifted(voters, logged))
		now, _ := k.Now(epoch)
		if cut.Sub(last) < min(c.outage, leeway) || now < epoch || now.Sub(epoch) > c.ahead {
			t.Errorf("%+v: the outage counts as %v, and with all three heard the time is off by %v", c, cut.Sub(last), now.Sub(epoch))
		}
	}
}
