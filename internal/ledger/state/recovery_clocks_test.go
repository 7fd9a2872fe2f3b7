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
