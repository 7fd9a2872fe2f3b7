package state

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/api"
)

// historyWithList has a list that was set at the given second of its own time, and a cut just after.
func historyWithList(t *testing.T, text string, given float64) *State {
	t.Helper()
	s, c := New(), Command{Subject: ListSubject(api.Forbidden), Given: at(given)}
	s.Apply(c.Entry(NewUpload(1, api.Forbidden, []byte(text)).Entry(1, 0)))
	s.Apply(CutEntry(at(given + 1)))
	if got := string(must(s.Setting(api.Forbidden).Text())); got != text {
		t.Fatalf("the list is %q", got)
	}
	return s
}

// The node ran alone, an hour fast, and took a list at second 5. Its clock was then put right, so neither history has an offset for it.
func TestAListSetByAFastClockThatWasPutRightDoesNotUndoALaterOne(t *testing.T) {
	stray, own := historyWithList(t, "192.0.2.1", 3600+5), historyWithList(t, "192.0.2.2", 10)
	var wrong error
	if c, _ := own.StrayList(stray, api.Forbidden, "founder"); c != nil {
		wrong = fmt.Errorf("the earlier list was taken, as if given %v after the later", c.Given.Sub(at(10)))
	}
	knownbug.Shows(t, wrong)
}

// Both histories kept the right time, since only one voter's clock was slow.
func TestALaterListIsSalvagedFromAVoterWhoseSlowClockWasPutRight(t *testing.T) {
	own, stray := historyWithList(t, "192.0.2.1", 10), historyWithList(t, "192.0.2.2", 20)
	if c, err := own.StrayList(stray, api.Forbidden, "voter"); c == nil {
		t.Fatalf("it is refused with right clocks too: %v", err)
	}
	stray.ClockOffsets["voter"] = -time.Hour
	var wrong error
	if c, err := own.StrayList(stray, api.Forbidden, "voter"); c == nil {
		wrong = fmt.Errorf("the later list was refused: %w", err)
	}
	knownbug.Shows(t, wrong)
}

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
