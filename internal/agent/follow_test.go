package agent

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/evidence"
)

// twoUplinks is a host that always holds two addresses, and sends from the one that pick numbers.
func twoUplinks(t *testing.T, pick func() int) (*world, *testAgent, Config) {
	sc := small(5)
	sc.Sites[0].Agents = append(sc.Sites[0].Agents, sc.Sites[0].Agents[0].Next().Next())
	w, addrs := newWorld(t, sc), sc.Sites[0].Agents
	cfg := w.config(0)
	cfg.Addrs, cfg.Source, cfg.Holds = addrs, func(netip.Addr) netip.Addr { return addrs[pick()] }, func(netip.Addr) bool { return true }
	return w, w.add(NewCore(cfg, w.now)), cfg
}

func TestAnAgentFailsOverWithItsHost(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		uplink := 0
		w, a, cfg := twoUplinks(t, func() int { return uplink })
		w.runUntil(30.1)
		w.pin(a, func(*evidence.Flow) bool { return true })
		if uplink = 1; restarts {
			saved := a.Save()
			w.agents = nil
			a = w.add(NewCore(cfg, w.now))
			a.Restore(saved)
		}
		w.byAddr[cfg.Addrs[0]] = nil
		w.runUntil(60)
		sent, _ := a.tally(45, 55)
		if _, lost := a.tally(0, 60); sent == 0 || lost > 0 || a.cfg.Addrs[0] != cfg.Addrs[1] {
			t.Errorf("restarts %v: it sends %d probes, reports %d lost, and gives %v", restarts, sent, lost, a.cfg.Addrs)
		}
	}
}

func TestFlowsStayOnAHostThatPicksEitherUplink(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	w, a, _ := twoUplinks(t, func() int { return rng.IntN(2) })
	if w.runUntil(120); len(a.paths) == 0 || len(a.paths) < len(a.defs) {
		t.Errorf("%d of %d flows are left", len(a.paths), len(a.defs))
	}
}

func TestAnAddressThatComesLateIsAnnounced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, small(5))
	cfg := w.config(0)
	held := cfg.Addrs[:1:1]
	cfg.Addrs, cfg.HostAddrs = held, func() []netip.Addr { return held }
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(5)
	held = append(held, twin(held[0]))
	if w.runUntil(8); !slices.Equal(a.cfg.Addrs, held) || a.report.helloAt < second(5).Add(helloEvery) {
		t.Errorf("it gives %v, and its next hello is due after %v", a.cfg.Addrs, a.report.helloAt.Sub(epoch))
	}
}
