package solve

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

// Release 14f837d saved each member's slots, but neither Missed nor Probed.
func TestFlowsThatWereSavedDeadByAnEarlierReleaseAreRevived(t *testing.T) {
	s, restored := New(Defaults()), New(Defaults())
	old := &trial{ID: 1, Symptom: loss, Live: true, members: map[seam.FlowID]*member{}}
	// Flow 1 is well, 2 has died, 3 has come back, and 4 has lost too few to tell.
	for i, probes := range []string{"......", "..xxxx", "xxxxx.", "x..xxx"} {
		a := old.join(&seam.Flow{ID: seam.FlowID(i + 1)}).arm(0)
		for at, probe := range probes {
			a.Slots = append(a.Slots, slot{At: int64(at + 1), Both: count{1, oneIf(probe == 'x')}})
		}
	}
	s.Trials = []*trial{old}
	var file bytes.Buffer
	if err := errors.Join(s.Snapshot()(&file), restored.Restore(&file)); err != nil {
		t.Fatal(err)
	}
	v := &view{court: &court{Params: &restored.params, now: slotTime(6).Add(time.Minute)}, trial: restored.Trials[0]}
	for _, m := range v.Members {
		v.panel = append(v.panel, &witness{member: m})
	}
	v.revive()
	var asked []seam.FlowID
	for _, r := range v.order.Revivals {
		asked = append(asked, r.Flow)
	}
	if !slices.Equal(asked, []seam.FlowID{2}) {
		t.Errorf("flows %v are asked for, want only 2", asked)
	}
}
