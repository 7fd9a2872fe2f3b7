package agent

import (
	"testing"
	"time"

	"hopscope/internal/agent/packet"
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
