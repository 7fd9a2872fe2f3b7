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

func TestKnownAProbePortThatIsDroppedOnOneBranchKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	_, _, branch, _ := line(0)
	w := newWorld(t, threeSites(1))
	cluster := w.reportToEngine(3, 200)
	for _, a := range w.agents {
		send := a.send
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			if at < second(45) || p.Parse(b) != nil || methodOf(p.Flow) != int(resetMethod) {
				return send(at, b)
			}
			passed := slices.Index(w.truePath(p.Flow, at), branch)
			return passed >= 0 && int(p.TTL) > passed+1 || send(at, b)
		}
	}
	var wrong error
	if cluster.runUntil(240); len(cluster.open()) > 0 {
		wrong = fmt.Errorf("a verdict is %v after three minutes", cluster.open()[0].State)
	}
	knownbug.Shows(t, `a verdict is \w+ after three minutes`, wrong)
}

func TestKnownSomeFirewallsThatRefuseOnlyTCPAreBelieved(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		router           string
		forges, rationed bool
	}{"a last router that forges errors": {"j3", true, false}, "one branch among rationed routers": {"b1.0", false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var wrong error
			for seed := uint64(0); seed < 5 && wrong == nil; seed++ {
				sc := threeSites(seed)
				for i := 0; c.rationed && i < len(sc.Routers); i++ {
					sc.Routers[i].AskerRate, sc.Routers[i].AskerBurst = 1, scenario.DefaultAskerBurst
				}
				w := newWorld(t, sc)
				cluster := w.reportToEngine(3, 200)
				for _, a := range w.agents {
					w.rejectTCPIn(a, c.router, rejecter{from: 45, forges: c.forges, prohibits: c.forges})
				}
				if cluster.runUntil(105); cluster.alarmed == 0 {
					wrong = fmt.Errorf("no verdict in a minute, on seed %d", seed)
				}
			}
			knownbug.Shows(t, `no verdict in a minute`, wrong)
		})
	}
}

func TestKnownIPv4HostsThatRefuseTenProbesASecondShowLoss(t *testing.T) {
	t.Parallel()
	_, a := watch(t, refusers(1, 10), 120)
	var wrong error
	if sent, lost := a.tally(0, 120); lost > 0 {
		wrong = fmt.Errorf("%d of %d probes are lost", lost, sent)
	}
	knownbug.Shows(t, `\d+ of \d+ probes are lost`, wrong)
}
