package planner

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/evidence"
)

func TestAnotherSitesAgentWithTheSamePrivateAddressHidesNoHeir(t *testing.T) {
	addr, state := netip.MustParseAddr("192.168.1.10"), CentreState{}
	for _, site := range []string{"ams", "lon"} {
		state.Members = append(state.Members, &member{Name: site + "-new", Hello: evidence.Hello{Site: site, Addrs: []netip.Addr{addr}}})
	}
	c := NewCentre(state, nil, nil)
	for at, want := range map[string]string{"ams": "ams-new", "": "lon-new", "fra": ""} {
		if got, _ := c.Heir("ams-old", at, addr); got != want {
			t.Errorf("at %q it is %q", at, got)
		}
	}
}
