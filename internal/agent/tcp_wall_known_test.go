package agent

import (
	"fmt"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestKnownAFirewallThatStartsToResetAllTCPMakesNoLoss(t *testing.T) {
	t.Parallel()
	sc, _, _, last := line(1)
	for i := range sc.Prefixes {
		sc.Prefixes[i].Answers = scenario.Listen | scenario.TCP | scenario.Echo
	}
	w, a := watch(t, sc, 25)
	passes := a.send
	w.rejectAt(a, rejecter{addr: last, from: 30})
	resets := a.send
	a.send = func(at clock.Time, b []byte) bool {
		if p := new(packet.Packet); p.Parse(b) == nil && p.Flow.Proto == evidence.TCP {
			return resets(at, b)
		}
		return passes(at, b)
	}
	w.runUntil(100)
	var wrong error
	if sent, lost := a.tally(80, 99); lost == 0 {
		wrong = fmt.Errorf("none of %d probes is lost", sent)
	}
	knownbug.Shows(t, `none of [1-9]\d* probes is lost`, wrong)
}
