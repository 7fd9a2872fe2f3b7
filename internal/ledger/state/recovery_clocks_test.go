package state

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/clock"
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

// startInATie returns the time that two voters start with. One's clock reads epoch, and the other's is off.
func startInATie(lastCut clock.Time, off time.Duration) clock.Time {
	var k Timekeeper
	k.SawCut(lastCut, epoch)
	k.Hear("wrong", epoch.Add(off), epoch)
	k.Hear("right", epoch, epoch)
	k.Vote([]string{"wrong", "right"}, map[string]time.Duration{"wrong": 0, "right": 0})
	now, _ := k.Now(epoch)
	return now
}

// The last cut is ahead of the right clock if the start before was a tie too.
func TestNoTieTakesClusterTimeFurtherThanItTakesToShowAnOutage(t *testing.T) {
	for _, off := range []time.Duration{5 * time.Minute, time.Hour, 365 * 24 * time.Hour} {
		for _, last := range []clock.Time{at(-600), at(-1), at(50)} {
			if now, want := startInATie(last, off), max(epoch, last.Add(StaleAfter+offsetDrift)); now != want {
				t.Errorf("with a clock %v fast and the last cut at %v, it starts at %v", off, last.Sub(epoch), now.Sub(epoch))
			}
		}
	}
}

func TestAFastClockInATieGivesClusterTimeNoLead(t *testing.T) {
	var wrong error
	if now := startInATie(at(-1), time.Hour); now != epoch {
		wrong = fmt.Errorf("cluster time is %v ahead", now.Sub(epoch))
	}
	knownbug.Shows(t, wrong)
}

func TestAClockThatWasSetBackInAnOutageHoldsTimeBackOnlyUntilItIsOutvotedOrSet(t *testing.T) {
	voters := []string{"wrong", "right", "away"}
	for _, next := range []string{"away", "wrong"} {
		var k Timekeeper
		k.SawCut(at(-3600), epoch)
		k.Hear("wrong", at(-600), epoch)
		k.Hear("right", epoch, epoch)
		k.Vote(voters, nil)
		cut, _ := k.Now(epoch)
		k.SawCut(cut, epoch)
		logged := k.Drifted(voters, nil)
		k.Hear(next, at(70), at(70))
		k.Vote(voters, logged)
		if now, _ := k.Now(at(70)); cut != at(-600) || now != at(70) {
			t.Errorf("it starts off by %v, and is off by %v once %q reads right", cut.Sub(epoch), now.Sub(at(70)), next)
		}
	}
}
