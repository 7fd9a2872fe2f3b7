package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/clock"
)

func TestAnAgentFollowsItsHostToANewAddress(t *testing.T) {
	for name, sendsFail := range map[string]bool{"sends from the old one fail": true, "they leave, and get no reply": false} {
		t.Run(name, func(t *testing.T) {
			sc := small(5)
			old := sc.Sites[0].Agents[0]
			next := old.Next().Next()
			sc.Sites[0].Agents = append(sc.Sites[0].Agents, next)
			w, now := newWorld(t, sc), old
			cfg := w.config(0)
			cfg.Source, cfg.Holds = func(netip.Addr) netip.Addr { return now }, func(addr netip.Addr) bool { return addr == now }
			a := w.add(NewCore(cfg, w.now))
			w.runUntil(30.1)
			now, w.byAddr[old], w.byAddr[next] = next, nil, a
			a.onSend = func(_ clock.Time, b []byte) { a.broken = sendsFail && netip.AddrFrom4([4]byte(b[12:])) == old }
			w.runUntil(60)
			usual, _ := a.tally(20, 30)
			sent, _ := a.tally(45, 55)
			if _, lost := a.tally(0, 60); sent < usual/2 || lost > 0 || !slices.Contains(a.cfg.Addrs, next) {
				t.Errorf("it sends %d probes for the usual %d, reports %d lost, and gives %v", sent, usual, lost, a.cfg.Addrs)
			}
		})
	}
}
