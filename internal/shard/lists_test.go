package shard

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
)

func TestALaterHostStandsOnlyForTheSearchesThatMeetThere(t *testing.T) {
	targets, err := listfile.Targets("targets", strings.NewReader(
		"10.1.0.0/16 900\n10.1.0.0/24 1\n10.1.0.128/25 1\n10.1.255.0/24 1\n10.2.0.0/16 900\n10.2.0.0/24 10.2.0.2 1\n"))
	if err != nil {
		t.Fatal(err)
	}
	lists := Lists{}.WithTargets(targets)
	for dest, want := range map[string]string{
		"10.1.0.2": "10.1.0.0/16", "10.1.0.77": "10.1.0.0/24", "10.1.0.129": "10.1.0.128/25", "10.1.255.2": "10.1.255.0/24", "10.2.0.2": "10.2.0.0/24",
	} {
		addr := netip.MustParseAddr(dest)
		if got := lists.Prefix(addr); got.String() != want {
			t.Errorf("%s stands for %s, want %s", dest, got, want)
		}
		silent := (&api.Replies{Listed: targets, Answered: []netip.Addr{addr}}).Unanswered()
		if bothSilent := silent[1].Prefix.Bits() == 16; bothSilent == strings.HasSuffix(want, "/16") {
			t.Errorf("with only %s answering, these are silent: %v", dest, silent)
		}
	}
}
