package agent

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// rejectTCPIn is rejectIn for TCP alone.
func (w *world) rejectTCPIn(a *testAgent, router string, r rejecter) []netip.Addr {
	pass := a.send
	addrs := w.rejectIn(a, router, r)
	reject := a.send
	a.send = func(at clock.Time, b []byte) bool {
		if p := new(packet.Packet); p.Parse(b) == nil && p.Flow.Proto == evidence.TCP {
			return reject(at, b)
		}
		return pass(at, b)
	}
	return addrs
}

// tcpHosts are watched on the probe port with 443 open, on it with 443 closed, and on port 443.
var tcpHosts = []scenario.Answers{scenario.Listen | scenario.TCP | scenario.Echo, 0, scenario.Listen | scenario.Echo}

func TestAFirewallThatStartsToResetAllTCPMakesLoss(t *testing.T) {
	t.Parallel()
	for _, router := range []string{"j1", "b1.0", "j3"} {
		for seed := range uint64(20) {
			w := firewallWorld(t, seed, tcpHosts[seed%3], 0)
			a := w.start(0)
			addrs := w.rejectTCPIn(a, router, rejecter{from: 30, until: 200})
			w.runUntil(220)
			behind := func(f evidence.Flow) bool {
				return slices.ContainsFunc(w.truePath(f, w.now), func(hop netip.Addr) bool { return slices.Contains(addrs, hop) })
			}
			var answered, lostLate, falselyLost int
			for _, p := range a.records {
				switch lost := int(p.Sent) - len(p.RTTs); {
				case p.TTL != 0:
				case !behind(a.defs[p.Flow]) || p.Time < second(30) || p.Time > second(205):
					falselyLost += lost
				case p.Time > second(50) && p.Time < second(199):
					if answered += len(p.RTTs); p.Time > second(190) {
						lostLate += lost
					}
				}
			}
			if answered > 0 || lostLate == 0 || falselyLost > 0 {
				t.Errorf("at %s, seed %d: %d answered, %d lost near the end, %d lost elsewhere", router, seed, answered, lostLate, falselyLost)
			}
		}
	}
}

func TestAFirewallThatHasAlwaysResetAllTCPMakesNoLoss(t *testing.T) {
	t.Parallel()
	for _, router := range []string{"j1", "j3"} {
		for seed := range uint64(20) {
			w := firewallWorld(t, seed, tcpHosts[seed%3], 0)
			a := w.start(0)
			w.rejectTCPIn(a, router, rejecter{})
			w.runUntil(90)
			if sent, lost := a.tally(0, 90); sent == 0 || lost > 0 {
				t.Errorf("at %s, seed %d: %d of %d are lost", router, seed, lost, sent)
			}
		}
	}
}

func TestAHostIsWatchedOnPort443OnceItsFirewallOpensThat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w, router := firewallWorld(t, seed, tcpHosts[0], 0), []string{"j1", "j3"}[seed%2]
		a := w.start(0)
		w.rejectTCPIn(a, router, rejecter{from: 30, until: 120})
		w.rejectIn(a, router, rejecter{from: 120, port: methods[resetMethod].port})
		w.runUntil(260)
		_, before := a.tally(110, 120)
		if sent, lost := a.tally(245, 259); before == 0 || sent == 0 || lost > 0 {
			t.Errorf("seed %d: %d were lost before, and %d of %d after", seed, before, lost, sent)
		}
	}
}

func TestTheVerdictOnAFirewallLastsAsLongAsItResets(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct {
		router  string
		onlyTCP bool
	}{{"j1", true}, {"j3", true}, {"j1", false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, threeSites(uint64(seed)))
			cluster, reject := w.reportToEngine(3, 200), w.rejectIn
			if c.onlyTCP {
				reject = w.rejectTCPIn
			}
			for _, a := range w.agents {
				reject(a, c.router, rejecter{from: 45, until: 150})
			}
			cluster.runUntil(80)
			before := cluster.alarmed
			if cluster.runUntil(150); cluster.alarmed-before < 70*time.Second {
				t.Errorf("a verdict was open for %v of the last 70 s", cluster.alarmed-before)
			}
			if cluster.runUntil(210); len(cluster.open()) > 0 {
				t.Errorf("%q, a minute after the repair", cluster.open()[0].Reason)
			}
		})
	}
}

func TestAProbePortThatIsResetOnOneBranchGetsNoVerdict(t *testing.T) {
	t.Parallel()
	w := newWorld(t, threeSites(1))
	cluster := w.reportToEngine(3, 667)
	for _, a := range w.agents {
		w.rejectTCPIn(a, "b1.0", rejecter{from: 45, port: methods[resetMethod].port})
	}
	cluster.runUntil(150)
	if err := cluster.falseAlarm(); err != nil {
		t.Error(err)
	}
}
