package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

// A trial that has suspected an agent keeps that agent's flows of both versions.
func TestAMoveOfOneVersionsFlowsDoesNotRerouteTheOthersLink(t *testing.T) {
	four, six := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	drawn := func(dst netip.Addr, moved bool) *member {
		return &member{Calls: []int{0}, Flow: &seam.Flow{Tuple: evidence.Flow{Dst: dst}, Traced: 1, Since: 1, Moved: moved}}
	}
	for suspect, want := range map[place]bool{
		{Kind: arrival, Far: six}:  false,
		{Kind: exit, Near: six}:    false,
		{Kind: arrival, Far: four}: true,
		{Kind: agent, Near: six}:   true,
		{Kind: void}:               true,
	} {
		v := view{trial: &trial{Suspect: suspect, Calls: []call{{Purpose: forPanel, Stale: true}}, Members: []*member{drawn(four, true), drawn(six, false)}}}
		if got := v.rerouted(); got != want {
			t.Errorf("%v is rerouted: %v", suspect, got)
		}
	}
}
