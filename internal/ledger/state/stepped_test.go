package state

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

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

// The first batch shows the new offset. The next are later by number and by time, but also later than their own requests.
func TestAnUnmarkedBacklogIsOldAfterItsClockSteppedBack(t *testing.T) {
	if err := steppedBack(false); err != nil {
		t.Error(err)
	}
}

// The sender is cut off from second 10, and then sends its spool in order, unmarked, at some multiple of real time.
func TestNoStepBackMakesABacklogYoungerOrKeepsItsSenderOld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		back := 10 + rapid.IntRange(70, 300).Draw(t, "outage")
		step, speed := float64(rapid.IntRange(1, 400).Draw(t, "step")), rapid.Float64Range(2, 100).Draw(t, "speed")
		s, now := New(), 0.0
		for second := range 900 {
			measured, behind := float64(second), 0.0
			if now = max(now+1/speed, measured); second >= 10 {
				now, behind = max(now, float64(back)), step
			}
			stamped := at(measured)
			if second >= back {
				stamped = at(measured - step)
			}
			from := api.Sender{Clock: at(now - behind), NotBefore: at(now), Have: &plan.Versions{}}
			late := stamped.Add(s.Apply(batchEntry(agentBatch("ams", uint64(second+1), 1, stamped), from, at(now))).Work.Offset).Sub(at(measured))
			if late > offsetTolerance || second > 850 && late < -offsetTolerance {
				t.Fatalf("second %d was dated %v late", second, late)
			}
		}
	})
}
