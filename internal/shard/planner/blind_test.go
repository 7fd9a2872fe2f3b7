package planner

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

func TestASitesOtherAgentsWatchTheTargetsOfBlindOnes(t *testing.T) {
	const targets = 60
	w := newWorld(1, 4, targets)
	w.run(20*time.Second, nil)
	sighted, blind := w.agents[0], w.agents[1:]
	usual := len(sighted.plan.Assignment.Targets)
	w.run(40*time.Second, func() {
		for _, m := range blind {
			m.down = true
			w.Observe(&evidence.Batch{ID: evidence.BatchID{Agent: m.name, Incarnation: m.incarnation}, Impaired: evidence.NoIPv4Route}, 0)
			w.fetch(m)
		}
	})
	if n := len(sighted.plan.Assignment.Targets); n != targets || len(blind[0].plan.Assignment.Targets) == 0 {
		t.Errorf("the one that can send has %d targets, and a blind one %d to try", n, len(blind[0].plan.Assignment.Targets))
	}
	for _, m := range blind {
		m.down = false
	}
	if w.run(40*time.Second, nil); len(sighted.plan.Assignment.Targets) != usual {
		t.Errorf("once all can send it has %d targets, and had %d", len(sighted.plan.Assignment.Targets), usual)
	}
}

func TestAForbiddenIdleAddressEndsNoOneWayFlows(t *testing.T) {
	w := newWorld(3, 3, 4)
	bridge := netip.MustParseAddr("172.17.0.1")
	for _, m := range w.agents {
		m.hello.Addrs, m.hello.Shuns = append(m.hello.Addrs, bridge), []netip.Addr{bridge}
	}
	w.run(20*time.Second, nil)
	for _, m := range w.agents {
		if peers := m.plan.Assignment.Peers; len(peers) != 2 {
			t.Errorf("%s has the peers %v", m.name, peers)
		}
	}
}
