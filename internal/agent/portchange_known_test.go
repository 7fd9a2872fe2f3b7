package agent

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

// firstWrong tries a span of seeds in turn, and returns the first error.
func firstWrong(from, to uint64, try func(seed uint64) error) error {
	for seed := from; seed < to; seed++ {
		if err := try(seed); err != nil {
			return fmt.Errorf("%w, on seed %d", err, seed)
		}
	}
	return nil
}

// requireOpen runs until a second at which a verdict must be open.
func (c *testCluster) requireOpen(seconds float64) {
	c.w.t.Helper()
	if c.runUntil(seconds); len(c.open()) == 0 {
		c.w.t.Errorf("seed %d: no verdict is open at %v s", c.w.sc.Seed, seconds)
	}
}

// leftOpen runs until a second at which no verdict should be open.
func (c *testCluster) leftOpen(seconds float64) error {
	if c.runUntil(seconds); len(c.open()) > 0 {
		return fmt.Errorf("a verdict is still open: %v %s", c.open()[0].State, c.open()[0].ReasonCode)
	}
	return nil
}

func TestKnownAVerdictOutlastsABranchsFirewallThatKeepsOnlyTheProbePortShut(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, `a verdict is still open`, firstWrong(2, 12, func(seed uint64) error {
		w := newWorld(t, threeSites(seed))
		cluster := w.reportToEngine(3, 400)
		for _, a := range w.agents {
			w.rejectTCPIn(a, "b1.0", rejecter{from: 45, until: 90})
			w.rejectTCPIn(a, "b1.0", rejecter{from: 90, port: methods[resetMethod].port})
		}
		cluster.requireOpen(90)
		return cluster.leftOpen(240)
	}))
}

func TestAVerdictEndsWithAFirewallThatDropsTheProbePortAndResetsTheRest(t *testing.T) {
	t.Parallel()
	if err := firstWrong(0, 5, func(seed uint64) error {
		w := newWorld(t, threeSites(seed))
		cluster := w.reportToEngine(3, 200)
		for _, a := range w.agents {
			w.rejectTCPIn(a, "j1", rejecter{from: 45, until: 120})
			w.dropProbePort(a, 45, 120)
		}
		cluster.requireOpen(75)
		return cluster.leftOpen(210)
	}); err != nil {
		t.Error(err)
	}
}

// dropProbePort has j1 of threeSites drop that port for a span of seconds.
func (w *world) dropProbePort(a *testAgent, from, until float64) {
	send, j1 := a.send, findLink(w.sc, "b0.0-j1").BAddr
	a.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if at < second(from) || at >= second(until) || p.Parse(b) != nil || methodOf(p.Flow) != int(resetMethod) {
			return send(at, b)
		}
		passed := slices.Index(w.truePath(p.Flow, at), j1)
		return passed >= 0 && int(p.TTL) > passed+1 || send(at, b)
	}
}

func TestKnownAnMTUHolesVerdictOutlastsItAfterAChangeOfPort(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, `a verdict is still open`, firstWrong(0, 5, func(seed uint64) error {
		sc := threeSites(seed)
		sc.Events = []scenario.Event{{AtS: 40, UntilS: 170, Kind: scenario.LinkLoss, Link: "b1.1-j2", From: "b1.1", Loss: 1, Match: scenario.Match{MinBytes: 1401}}}
		w := newWorld(t, sc)
		cluster := w.reportToEngine(3, 200)
		for _, a := range w.agents {
			w.rejectIn(a, "j1", rejecter{from: 90, port: methods[resetMethod].port})
		}
		cluster.requireOpen(90)
		return cluster.leftOpen(260)
	}))
}
