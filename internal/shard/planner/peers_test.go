package planner

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/evidence"
)

func TestAPeerDoesNotDependOnTheOrderOfItsSitesAgents(t *testing.T) {
	hello := evidence.Hello{Addrs: []netip.Addr{netip.MustParseAddr("198.18.0.1")}, ReflectPort: 862}
	a, here, there := new(member), &member{Shard: 1, Hello: hello}, &member{Shard: 2, Hello: hello}
	if one, other := a.peerIn(&site{agents: []*member{here, there}}), a.peerIn(&site{agents: []*member{there, here}}); one == nil || one != other {
		t.Errorf("it chose %v, and then %v", one, other)
	}
}
