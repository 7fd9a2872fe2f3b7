package state

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/model/clock"

	"hopscope/internal/base/knownbug"
)

func TestANewVotersClockDoesNotMoveClusterTime(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		var k Timekeeper
		k.Hear("founder", epoch, epoch)
		k.Hear("new", epoch.Add(off), epoch)
		k.Vote([]string{"founder"}, nil)
		both := []string{"founder", "new"}
		k.Vote(both, nil)
		if now, _ := k.Now(epoch); now != epoch || k.Drifted(both, nil)["new"] != off {
			t.Errorf("a clock that is off by %v moved it by %v, and the log is told %v", off, now.Sub(epoch), k.Drifted(both, nil))
		}
	}
}

// Both voters restart before the new one's offset is in the log.
func TestANewVotersClockDoesNotMoveClusterTimeAcrossARestart(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		var before, after Timekeeper
		alone := []string{"founder"}
		before.Hear("founder", at(-1), at(-1))
		before.Vote(alone, nil)

		after.SawCut(at(-1), epoch)
		after.Hear("founder", epoch, epoch)
		after.Hear("new", epoch.Add(off), epoch)
		after.Vote([]string{"founder", "new"}, before.Drifted(alone, nil))
		if now, _ := after.Now(epoch); now != epoch {
			t.Errorf("a clock that is off by %v moved it by %v", off, now.Sub(epoch))
		}
	}
}

// A log from an earlier release has a cut, and no offsets to break the tie.
func TestANewVotersClockDoesNotMoveClusterTimeWithNoLoggedOffsets(t *testing.T) {
	var k Timekeeper
	k.SawCut(at(-1), epoch)
	k.Hear("founder", epoch, epoch)
	k.Hear("new", epoch.Add(time.Hour), epoch)
	k.Vote([]string{"founder", "new"}, nil)
	var wrong error
	if now, _ := k.Now(epoch); now != epoch {
		wrong = fmt.Errorf("cluster time is %v ahead", now.Sub(epoch))
	}
	knownbug.Shows(t, `cluster time is 1h0m0s ahead`, wrong)
}

// Both machines have restarted, so neither knows how long it was down.
func TestAFastClockInATieGivesClusterTimeNoLead(t *testing.T) {
	var k Timekeeper
	k.SawCut(at(-1), epoch)
	k.Hear("fast", at(3600), epoch)
	k.Hear("right", epoch, epoch)
	k.Vote([]string{"fast", "right"}, nil)
	var wrong error
	if now, _ := k.Now(epoch); now != epoch {
		wrong = fmt.Errorf("cluster time is %v ahead", now.Sub(epoch))
	}
	knownbug.Shows(t, `cluster time is 1h0m0s ahead`, wrong)
}

func TestTheLikeliestTimeOfTwoClocksAfterAReboot(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	cut := clock.FromSeconds(1.8e9)
	now := cut.Add(2 * day)
	for off, tells := range map[time.Duration]bool{3 * year: true, -3 * year: true, -day: false, day: false} {
		var k Timekeeper
		k.SawCut(cut, now)
		k.Hear("a", now, now)
		k.Hear("b", now.Add(off), now)
		if at, known := k.Likeliest([]string{"a", "b", "c"}, nil, now); known != tells || known && at != now {
			t.Errorf("beside a clock that is %v off, it is %v off, and known is %v", off, at.Sub(now), known)
		}
	}
}
