package tier

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestAFaultAfterAnAcceptedLossTakesNoIDOfTheLostHistory(t *testing.T) {
	var h heir
	found := new(verdict.Answer)
	for i, id := range []string{"v-1", "v-2"} {
		found.Verdicts = append(found.Verdicts, verdict.Verdict{ID: id, State: verdict.Undetermined})
		cut := &state.Cut{Time: epoch.Add(time.Duration(i) * time.Second), Forked: i == 1}
		h.rule(cut, found, new(ruling), func(_, _ netip.Addr) clock.Time { return 0 })
	}
	if open, later := h.Given[0].ID, h.Given[1].ID; open != "v-1" || later == "v-2" {
		t.Errorf("the open verdict is %s, and the later one %s", open, later)
	}
}
