package tunnel

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestAHubThatFailsToStartTakesNoAgentFromAnother(t *testing.T) {
	sc := diamonds(t)
	peers, _ := startRouters(t, sc, len(sc.Routers))
	running := dial(t, HubConfig{Scenario: sc, Routers: peers, Start: clock.Now()})
	layout, err := newLayout(sc, len(peers))
	if err != nil {
		t.Fatal(err)
	}
	mistaken := make([]netip.AddrPort, len(peers))
	for i := range mistaken {
		mistaken[i] = listen(t)
	}
	mistaken[layout.agents[0]] = peers[layout.agents[0]]
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := Dial(ctx, HubConfig{Scenario: sc, Routers: mistaken}); err == nil {
		t.Fatal("it started without its routers")
	}
	conn, answered := running.Conn(0), false
	flow := evidence.Flow{Src: sc.Sites[0].Agents[0], Dst: sc.Prefixes[0].Target, Proto: evidence.UDP, SrcPort: 1, DstPort: 862}
	eventually(t, "a reply to the first hub", func() bool {
		send(t, conn, packet.AppendProbe(nil, &flow, 1, 7))
		conn.Flush()
		conn.Receive(func(clock.Time, []byte) { answered = true })
		return answered
	})
}
