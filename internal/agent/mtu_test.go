package agent

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// tunnel takes 1,400 bytes on the way to the address far. The router before it says so, at most once in each ration.
type tunnel struct {
	far         netip.Addr
	from, until float64
	ration      time.Duration
}

func (w *world) narrow(a *testAgent, n tunnel) {
	send := a.send
	var told clock.Time
	a.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if len(b) <= 1400 || at < second(n.from) || at >= second(n.until) || p.Parse(b) != nil {
			return send(at, b)
		}
		path := w.truePath(p.Flow, at)
		hop := slices.Index(path, n.far)
		if hop < 0 || int(p.TTL) <= hop {
			return send(at, b)
		}
		if at.Sub(told) >= n.ration {
			quote := slices.Clone(b)
			told, quote[8] = at, p.TTL-uint8(hop-1)
			w.deliver(at.Add(testTick), tooBig(path[hop-1], quote, 1400))
		}
		return true
	}
}

func fullSized(f *evidence.Flow) bool { return f.Size == DefaultFullSize }

// pin pins the agent's flows that are picked.
func (w *world) pin(a *testAgent, picked func(*evidence.Flow) bool) {
	focus := plan.Focus{Version: 1}
	for _, f := range a.flows.list {
		if picked(&f.key) {
			focus.Pins = append(focus.Pins, plan.Pin{Flow: f.key, Listed: true})
		}
	}
	a.Apply(w.now, plan.Update{Focus: &focus})
}

func TestNoFullSizedFlowIsAnsweredAcrossAnMTUHole(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"flap", "brief tunnel before it", "tunnel to another target"} {
		sc := fourBranches(4)
		dropLarge(sc, 30)
		w, a := watch(t, sc, 45)
		hurt := func(f *evidence.Flow) bool { return fullSized(f) && w.crosses(*f, "b0.2-j1") }
		switch event {
		case "flap":
			a.broken = true
		case "brief tunnel before it":
			w.pin(a, hurt)
			w.narrow(a, tunnel{far: findLink(sc, "j0-b0.2").BAddr, from: 45, until: 48})
		default:
			w.narrow(a, tunnel{far: sc.Prefixes[0].Target, from: 45, until: 99})
		}
		w.runUntil(47)
		a.broken = false
		w.runUntil(95)
		sent, lost := a.tallyOf(31, 95, hurt)
		if late, _ := a.tallyOf(85, 95, hurt); late == 0 || lost < sent {
			t.Errorf("%s: %d of %d were lost, and %d sent at the end", event, lost, sent, late)
		}
		a.requireAccounted(t)
	}
}

func TestOneTooBigSpeaksForEveryWayIntoItsRouter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		sc := chain(seed, 16, 4, 1)
		findRouter(sc, "j1").Silent = seed%2 == 0
		w := newWorld(t, sc)
		a := w.start(0)
		w.narrow(a, tunnel{far: findLink(sc, "j1-b1.0").BAddr, from: 30, until: 99, ration: 2 * time.Second})
		w.runUntil(60)
		_, lost := a.tally(0, 60)
		full, _ := a.tallyOf(31, 60, fullSized)
		if shrunk, _ := a.tallyOf(40, 60, func(f *evidence.Flow) bool { return f.Size == 1400 }); lost > 0 || full > 0 || shrunk == 0 {
			t.Errorf("seed %d: %d lost, %d results of the full size and %d of the tunnel's", seed, lost, full, shrunk)
		}
	}
}
