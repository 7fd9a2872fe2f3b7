package agent

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

// To a trace, each way into j2 is another last router.
func TestOneOfSeveralLastRoutersThatResetsAllTCPGetsAVerdict(t *testing.T) {
	t.Parallel()
	if err := firstWrong(0, 5, func(seed uint64) error {
		sc := threeSites(seed)
		for n := range sc.Prefixes {
			sc.Prefixes[n].Router = "j2"
		}
		w := newWorld(t, sc)
		cluster := w.reportToEngine(3, 200)
		for _, a := range w.agents {
			pass := a.send
			w.rejectTCPIn(a, "j2", rejecter{from: 45})
			reject := a.send
			a.send = func(at clock.Time, b []byte) bool {
				if p := new(packet.Packet); p.Parse(b) == nil && w.crosses(p.Flow, "b1.0-j2") {
					return reject(at, b)
				}
				return pass(at, b)
			}
		}
		if cluster.runUntil(105); cluster.alarmed == 0 {
			return errors.New("no verdict in a minute")
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}

func TestKnownASYNProxyThatWasThereAtTheStartHidesDeadHosts(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, `dead hosts answer all \d+ probes`, firstWrong(0, 5, func(seed uint64) error {
		sc := targetsAt(seed, "j3", scenario.Listen)
		for _, p := range sc.Prefixes {
			sc.Events = append(sc.Events, scenario.Event{AtS: 30, Kind: scenario.TargetLoss, Prefix: p.Prefix, Loss: 1})
		}
		w := newWorld(t, sc)
		// The proxy answers as live hosts in j3's place would.
		a, proxy := w.start(0), emu.New(targetsAt(seed, "b2.0", scenario.Listen), epoch).Walker()
		send, j3 := a.send, findLink(sc, "b2.0-j3").BAddr
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			if p.Parse(b) == nil && methodOf(p.Flow) == int(listenMethod) && int(p.TTL) > slices.Index(w.truePath(p.Flow, at), j3)+1 {
				return proxy.Send(at, b, w.deliver)
			}
			return send(at, b)
		}
		w.runUntil(120)
		if sent, lost := a.tally(90, 115); sent > 0 && lost == 0 {
			return fmt.Errorf("dead hosts answer all %d probes", sent)
		}
		return nil
	}))
}
