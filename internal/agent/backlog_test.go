package agent

import (
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestAListenerTellsWhichWayAProbeWasLost(t *testing.T) {
	for name, c := range map[string]struct {
		from string
		// rewrite, if set, gives all of the target's answers these flags from the time of the orders.
		rewrite   uint8
		out, back bool
	}{
		"on the way out":   {from: "s0", out: true},
		"on the way back":  {from: "in", back: true},
		"SYN cookies":      {from: "in", rewrite: packet.SYN | packet.ACK},
		"a port that shut": {from: "s0", rewrite: packet.RST | packet.ACK},
	} {
		t.Run(name, func(t *testing.T) {
			sc := loadHabit(t, "listeners")
			sc.Events = []scenario.Event{{AtS: 22, UntilS: 40, Kind: scenario.LinkLoss, Link: "s0-in", From: c.from, Loss: 0.05}}
			w, a := watch(t, sc, 20)
			w.tamper = func(at clock.Time, raw []byte, deliver emu.Deliver) {
				if p := new(packet.Packet); c.rewrite != 0 && p.Parse(raw) == nil && p.Kind == packet.Segment {
					raw = packet.AppendSegment(nil, &p.Flow, p.TTL, p.Seq, p.Ack, c.rewrite)
				}
				deliver(at, raw)
			}
			var orders []plan.Order
			for _, ref := range a.refs()[:16] {
				orders = append(orders, plan.Order{Flow: ref, Rate: 4})
			}
			w.order(a, orders...)
			w.runUntil(45)
			_, lost := a.tally(22, 45)
			out, back := 0, 0
			for _, p := range a.records {
				out, back = out+int(p.LostOut), back+int(p.LostBack)
			}
			// A lost reset leaves a connection open, and the next loss then looks like a reply's.
			fits := func(n int, wanted bool) bool { return wanted && 3*n > lost || !wanted && 20*n <= lost }
			if t.Logf("of %d lost probes, %d were put on the way out and %d on the way back", lost, out, back); lost < 40 || !fits(out, c.out) || !fits(back, c.back) {
				t.Fail()
			}
			a.Pause(true)
			if w.runUntil(45.5); w.net.HalfOpen(w.now) > 0 {
				t.Error("connections are left half open")
			}
		})
	}
}
