//go:build long

package linuxrouters

import (
	"net/netip"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// playWithListeners checks that, in the calm, one host opens a connection for each SYN
// that is not a question to its backlog, and that none stays half open once the agents have gone.
func playWithListeners(r *rig) []verdict.Line {
	host := r.Target(0)
	captured := capture(host, bothWays)
	calmS := r.sc.Events[0].AtS - 1
	r.watchUntil(calmS)
	n := countSYNs(captured(), calmS)
	r.t.Logf("of %d SYNs, %d opened a connection and %d were questions that drew a reset", n.all, n.opened, n.asked)
	// The capture may end between a SYN and its answer.
	if failed := n.all - n.opened - n.asked; n.all < 1000 || failed > 2+n.all/1000 {
		r.t.Errorf("%d of %d SYNs opened no connection", failed, n.all)
	}
	history := r.play()
	// The fault drops resets too, and Linux needs its first retry to draw another.
	must(0, r.SetLinkLoss(r.t.Context(), r.sc.Events[0].Link, "", 0))
	time.Sleep(8 * time.Second)
	r.stopAgents()
	if left := must(host.Output(r.t.Context(), "", "ss", "-Hnt", "state", "syn-recv")); left != "" {
		r.t.Errorf("left half open:\n%s", left)
	}
	return history
}

type synCounts struct{ all, opened, asked int }

// countSYNs says what a listener made of the SYNs in so many seconds of its packets. An agent under orders tests a backlog
// with two SYNs together on a new flow, and from then on asks it about each overdue reply. Both draw a reset on purpose, and
// both may come in the calm, since a stall of the machine is a real delay.
func countSYNs(packets []packet.Packet, seconds float64) (n synCounts) {
	const testEveryS = 20
	syns, tests := map[evidence.Flow][]packet.Packet{}, map[[2]netip.Addr]int{}
	type answer struct {
		flow evidence.Flow
		ack  uint32
	}
	answered := map[answer]bool{}
	for _, p := range packets {
		if p.TCPFlags == packet.SYN && p.Flow.DstPort == scenario.ListenPort {
			n.all++
			syns[p.Flow] = append(syns[p.Flow], p)
		}
		flow := p.Flow.Mirror()
		sent, ends := syns[flow], [2]netip.Addr{flow.Src, flow.Dst}
		// A SYN-ACK that is sent again counts once.
		if len(sent) == 0 || answered[answer{flow, p.Ack}] {
			continue
		}
		answered[answer{flow, p.Ack}] = true
		switch {
		case p.TCPFlags == packet.SYN|packet.ACK:
			n.opened++
		case p.TCPFlags != packet.RST|packet.ACK:
		case len(sent) == 2 && sent[1].Seq == sent[0].Seq+1:
			tests[ends]++
			if tests[ends] <= 1+int(seconds/testEveryS) {
				n.asked++
			}
		case tests[ends] > 0:
			n.asked++
		}
	}
	return n
}
