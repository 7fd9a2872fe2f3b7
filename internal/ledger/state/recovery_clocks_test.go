package state

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
)

// Two empty voters accept the loss of the third, so no log says which of their clocks is wrong.
func TestOneFastClockDoesNotSetTheTimeOfARefoundedCluster(t *testing.T) {
	var k Timekeeper
	voters := []string{"fast", "right", "away"}
	k.Hear("fast", at(3600), epoch)
	k.Hear("right", epoch, epoch)
	k.Vote(voters, nil)
	if cut, timed := k.Now(epoch); timed {
		k.SawCut(cut, epoch)
	}
	logged := k.Drifted(voters, nil)

	k.Hear("away", at(10), at(10))
	k.Vote(voters, logged)
	now, timed := k.Now(at(10))
	if !timed {
		t.Fatal("there is no cluster time, though every voter is heard")
	}
	var wrong error
	if ahead := now.Sub(at(10)); ahead > offsetDrift {
		wrong = fmt.Errorf("cluster time is %v ahead of two clocks of three", ahead)
	}
	knownbug.Shows(t, wrong)
}
