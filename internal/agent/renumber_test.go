package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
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

func TestAnAgentLeavesAFallbackAddressOnceItsHostHasABetterOne(t *testing.T) {
	for name, renumbered := range map[string]bool{"the old one is back": false, "a new one comes": true} {
		t.Run(name, func(t *testing.T) {
			sc := small(5)
			old := sc.Sites[0].Agents[0]
			fallback, next := old.Next().Next().Next(), old
			if renumbered {
				next = old.Next().Next()
				sc.Sites[0].Agents = append(sc.Sites[0].Agents, next)
			}
			w, now := newWorld(t, sc), old
			cfg := w.config(0)
			want := []netip.Addr{next, fallback}
			if cfg.Addrs = []netip.Addr{old, fallback}; renumbered {
				slices.Reverse(cfg.Addrs)
				slices.Reverse(want)
			}
			cfg.Source, cfg.Holds = func(netip.Addr) netip.Addr { return now }, func(addr netip.Addr) bool { return addr == now || addr == fallback }
			a := w.add(NewCore(cfg, w.now))
			a.onSend = func(_ clock.Time, b []byte) { a.broken = netip.AddrFrom4([4]byte(b[12:])) == fallback }
			w.runUntil(30.1)
			now = fallback
			w.runUntil(35.1)
			now, w.byAddr[next] = next, a
			w.runUntil(60)
			usual, _ := a.tally(20, 30)
			if sent, _ := a.tally(45, 55); sent < usual/2 || !slices.Equal(a.cfg.Addrs, want) {
				t.Errorf("it sends %d probes for the usual %d, and gives %v", sent, usual, a.cfg.Addrs)
			}
		})
	}
}

func TestALinkLocalSourceIsNoWayOut(t *testing.T) {
	old, dst := netip.MustParseAddr("2001:db8:1::1"), netip.MustParseAddr("2001:db8:d::1")
	now := old
	c := NewCore(Config{
		Addrs: []netip.Addr{old}, Targets: []plan.Target{{Addr: dst, Weight: 1}},
		Source: func(netip.Addr) netip.Addr { return now }, Holds: func(addr netip.Addr) bool { return addr == now },
	}, 0)
	now = netip.MustParseAddr("fe80::7")
	c.followAddresses()
	if src := c.targets.list[0].src; src != old || !slices.Equal(c.cfg.Addrs, []netip.Addr{old}) {
		t.Errorf("it probes from %v, and gives %v", src, c.cfg.Addrs)
	}
}

func TestAPinIsNotSentFromTheAddressThatItsRouteHasLeft(t *testing.T) {
	sc := small(5)
	first := sc.Sites[0].Agents[0]
	second := first.Next().Next()
	sc.Sites[0].Agents = append(sc.Sites[0].Agents, second)
	w, steered, now := newWorld(t, sc), sc.Prefixes[0].Target, first
	cfg := w.config(0)
	cfg.Holds = func(netip.Addr) bool { return true }
	cfg.Source = func(dst netip.Addr) netip.Addr {
		if dst == steered {
			return now
		}
		return first
	}
	a := w.add(NewCore(cfg, w.now))
	w.byAddr[second] = a
	w.runUntil(20)
	pinned := a.flows.list[slices.IndexFunc(a.flows.list, func(f *flow) bool { return f.key.Dst == steered })].key
	for i, source := range []netip.Addr{second, first} {
		now = source
		w.runUntil(float64(40 + 20*i))
		if held := a.targetFor(pinned) != nil; held != (source == first) {
			t.Errorf("with the route by %v, it is %v that it sends from %v", source, held, pinned.Src)
		}
	}
}
