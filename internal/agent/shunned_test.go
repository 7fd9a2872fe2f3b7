package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestAnAgentSaysAtOnceWhichCallersItsOwnListForbids(t *testing.T) {
	w, sender, reflector := pair(t)
	w.runUntil(10)
	caller := sender.cfg.Addrs[0]
	reflector.cfg.Forbidden = []netip.Prefix{netip.PrefixFrom(caller, 32)}
	next := reflector.orders.assignment
	next.Version, next.Fleet = 2, []netip.Addr{netip.MustParseAddr("198.18.9.9"), caller}
	reflector.Apply(w.now, plan.Update{Assignment: &next})
	if hello := reflector.Flush(w.now).Hello; hello == nil || !slices.Equal(hello.Shuns, []netip.Addr{caller}) {
		t.Fatalf("its next batch has the hello %+v", hello)
	}
	reflector.onSend = func(clock.Time, []byte) { t.Error("it sent a packet to a forbidden address") }
	w.runUntil(15)
	// The cluster then takes the peer out of the caller's plan.
	sender.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2}})
	w.runUntil(30)
	if sent, _ := sender.tally(16, 30); sent > 0 {
		t.Errorf("the caller reports %d more probes", sent)
	}
}
