package planner

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

func TestAPeerDoesNotDependOnTheOrderOfItsSitesAgents(t *testing.T) {
	hello := evidence.Hello{Addrs: []netip.Addr{netip.MustParseAddr("198.18.0.1")}, ReflectPort: 862}
	a, here, there := new(member), &member{Shard: 1, Hello: hello}, &member{Shard: 2, Hello: hello}
	if one, other := a.peerIn(&site{agents: []*member{here, there}}), a.peerIn(&site{agents: []*member{there, here}}); one == nil || one != other {
		t.Errorf("it chose %v, and then %v", one, other)
	}
}

func TestNoAgentIsSentToAPeerThatMayNotAnswerIt(t *testing.T) {
	w := newWorld(3, 3, 4)
	w.run(5*time.Second, nil)
	shunned, other, far := w.agents[0], w.agents[1], w.agents[2]
	calls := func(m *model) bool {
		return slices.Contains(m.plan.Assignment.Peers, netip.AddrPortFrom(far.hello.Addrs[0], far.hello.ReflectPort))
	}
	if !calls(shunned) {
		t.Fatal("it is no peer to begin with")
	}
	far.hello.Shuns = shunned.hello.Addrs
	w.Observe(&evidence.Batch{ID: evidence.BatchID{Agent: far.name, Incarnation: far.incarnation}, Hello: &far.hello}, 0)
	w.run(3*time.Second, nil)
	w.run(2*time.Minute, func() {
		if calls(shunned) || !calls(other) {
			t.Fatalf("the shunned agent calls it: %v, and the other: %v", calls(shunned), calls(other))
		}
		if !slices.Contains(far.plan.Assignment.Fleet, shunned.hello.Addrs[0]) {
			t.Fatal("it is no longer told of the caller, and would stop shunning it")
		}
	})
}
