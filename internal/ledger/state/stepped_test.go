package state

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/api"
	"hopscope/internal/model/plan"
)

// steppedBack has a sender lose the cluster at 10 s. At 100 s its clock steps back by 90 s, and it sends the oldest of its spool.
func steppedBack(marked bool) error {
	const cut, step = 10, 90
	l := &timeline{State: New()}
	for second := range uint64(cut) {
		now := at(float64(second))
		l.Apply(batchEntry(agentBatch("ams", second+1, 1, now), api.Sender{Clock: now, NotBefore: now, Have: &plan.Versions{}}, now))
	}
	for second := uint64(cut); second < cut+4; second++ {
		from := api.Sender{Clock: at(cut), NotBefore: at(cut + step), Have: &plan.Versions{}, Backlog: marked}
		l.Apply(batchEntry(agentBatch("ams", second+1, 1, at(float64(second))), from, at(cut+step)))
	}
	if l.solve(cut + step); l.read(cut+step) != "stale" {
		return fmt.Errorf("reads are fresh on evidence that is %d s old", step-3)
	}
	return nil
}

func TestAMarkedBacklogIsOldAfterItsClockSteppedBack(t *testing.T) {
	if err := steppedBack(true); err != nil {
		t.Error(err)
	}
}

// The first batch shows the new offset. The next are later by number and by time, and so pass for made since.
func TestKnownAnUnmarkedBacklogLooksFreshAfterItsClockSteppedBack(t *testing.T) {
	knownbug.Shows(t, steppedBack(false))
}
