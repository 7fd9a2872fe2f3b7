package agent

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestAStoppedReflectorMakesNoLossAndADeadWayDoes(t *testing.T) {
	t.Parallel()
	w, sender, _ := pair(t)
	w.runUntil(20)
	var refused clock.Time
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		if p.Parse(b) != nil || p.Flow.DstPort != DefaultReflectPort {
			deliver(at, b)
		} else if at.Sub(refused) >= time.Second && at < second(50) {
			refused = at
			deliver(at.Add(testTick), packet.AppendError(nil, packet.PortUnreachable, p.Flow.Dst, 60, b, nil))
		}
	}
	w.runUntil(70)
	_, falsely := sender.tally(0, 50)
	if sent, lost := sender.tally(60, 70); falsely > 0 || sent == 0 || lost < sent {
		t.Errorf("%d lost while its host refused them, and %d of %d after it fell silent", falsely, lost, sent)
	}
}

func TestAPeerThatIsToldToIgnoreACutOffAgentMakesNoLoss(t *testing.T) {
	t.Parallel()
	w, sender, reflector := pair(t)
	w.runUntil(20)
	sender.cutOff = true
	w.runUntil(52)
	reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2}})
	w.runUntil(100)
	sender.cutOff = false
	w.runUntil(110)
	reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 3, Fleet: w.sc.Sites[0].Agents}})
	w.runUntil(130)
	sent, _ := sender.tally(120, 130)
	if _, lost := sender.tally(0, 130); lost > 0 || sent == 0 {
		t.Errorf("%d lost, and %d sent at the end", lost, sent)
	}
}

func TestAnAgentThatRestartsWhileCutOffMakesNoLossUntilItHasRejoined(t *testing.T) {
	t.Parallel()
	w, sender, reflector := pair(t)
	w.runUntil(20)
	sender.cutOff = true
	w.runUntil(52)
	reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2}})
	w.runUntil(65)
	sender = w.restart(sender, 1, nil)
	w.agents, sender.cutOff = append(w.agents, reflector), true
	w.runUntil(130)
	sender.cutOff = false
	w.runUntil(180)
	_, falsely := sender.tally(0, 150)
	if sent, lost := sender.tally(165, 180); falsely > 0 || sent == 0 || lost < sent {
		t.Errorf("%d lost before the peer could have been told of it, and %d of %d afterwards", falsely, lost, sent)
	}
}

// The peer's host still answers whatever is not for its agent.
func TestKnownAPausedReflectorMakesLoss(t *testing.T) {
	t.Parallel()
	w, sender, _ := pair(t)
	w.runUntil(20)
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		if p.Parse(b) != nil || p.Flow.DstPort != DefaultReflectPort || at > second(45) {
			deliver(at, b)
		}
	}
	w.runUntil(60)
	var wrong error
	if sent, lost := sender.tally(0, 60); lost > 0 {
		wrong = fmt.Errorf("a sound way lost %d of %d", lost, sent)
	}
	knownbug.Shows(t, "a sound way lost", wrong)
}
