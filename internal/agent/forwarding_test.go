package agent

import (
	"net/netip"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestAnAgentOnARouterAnswersOnlyForItsHostsAddresses(t *testing.T) {
	t.Parallel()
	caller, own, behind := netip.MustParseAddr("198.18.0.1"), netip.MustParseAddr("198.18.1.1"), netip.MustParseAddr("198.18.2.1")
	c := NewCore(Config{
		Name: "hub", Site: "hub", Incarnation: 1, ReflectPort: DefaultReflectPort,
		Source: func(netip.Addr) netip.Addr { return own }, Holds: func(addr netip.Addr) bool { return addr == own },
	}, epoch)
	c.Apply(epoch, plan.Update{Assignment: &plan.Assignment{Version: 1, Fleet: []netip.Addr{caller}}})
	for dst, want := range map[netip.Addr]int{own: 2, behind: 0} {
		flow, answers := evidence.Flow{Src: caller, Dst: dst, Proto: evidence.UDP, SrcPort: FirstPeerPort, DstPort: DefaultReflectPort}, 0
		for _, probe := range [][]byte{packet.AppendProbe(nil, &flow, 60, 7), packet.AppendStamp(nil, &flow, 60, &packet.Stamp{Seq: 1, Session: 1}, nil)} {
			c.Receive(epoch, probe, func(clock.Time, []byte) bool { answers++; return true })
		}
		if answers != want {
			t.Errorf("%d answers for %v, and not %d", answers, dst, want)
		}
	}
}
