package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// After a move, a NAT keeps the old provider's address for each flow that had a SYN open, and the new provider drops those.
func TestFlowsThatKeepAnOldTranslationAtAMoveComeBack(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"10.9.0.1", "100.64.9.1"} {
		sc := distant(1)
		sc.Sites[0].Agents[0] = netip.MustParseAddr(source)
		w := newWorld(t, sc)
		a := w.add(NewCore(w.config(0).Vantages([]string{"a", "b"}, DefaultEgressShare)[0], w.now))
		w.runUntil(25)

		moved := second(26)
		stuck := map[evidence.Flow]bool{}
		send := a.send
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			if err := p.Parse(slices.Clone(b)); err != nil {
				t.Fatal(err)
			}
			if at < moved && p.TCPFlags == packet.SYN && p.Flow.SrcPort%3 == 0 {
				stuck[p.Flow] = true
			}
			if at >= moved && p.TCPFlags == packet.RST && stuck[p.Flow] {
				stuck[p.Flow] = false
			}
			return stuck[p.Flow] || send(at, b)
		}
		w.runUntil(50)
		if len(stuck) < 5 {
			t.Errorf("from %s, only %d flows were open at the move", source, len(stuck))
		}
		if slices.ContainsFunc(a.flows.list, (*flow).dead) {
			t.Errorf("from %s, some flows are still dead", source)
		}
		a.requireAccounted(t)
	}
}
