package command

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/agent"
)

func vantagesOf(flags string, rate float64) ([]agent.Config, error) {
	f := EgressFlags{Egress: strings.Fields(flags), EgressShare: agent.DefaultEgressShare}
	egresses, err := f.egresses()
	if err != nil {
		return nil, err
	}
	return f.vantages(agent.Config{Name: "ams-1", Rate: rate, Holds: func(addr netip.Addr) bool { return !addr.IsPrivate() }}, egresses)
}

func TestEgressesShareTheAgentsRate(t *testing.T) {
	all, err := vantagesOf("a:mark=0x10 b:src=192.0.2.1 b:src=2001:db8::1", 800)
	if err != nil || len(all) != 3 || all[0].Rate != 600 || all[1].Rate != 100 || all[2].Rate != 100 || all[2].Name != "ams-1 via b" ||
		all[2].Source(netip.MustParseAddr("2001:db8::9")).String() != "2001:db8::1" {
		t.Errorf("got %+v, %v", all, err)
	}
}

func TestBadEgressesAreRefused(t *testing.T) {
	for flags, want := range map[string]string{
		"a": "want a:src=ADDR", "../a:mark=1": "must start with a name", ":mark=1": "must start with a name",
		"a:mark=0": "a mark is", "a:mark=4294967296": "a mark is", "a:dscp=64": "a DSCP is", "a:src=fe80::1": "no address",
		"a:mark=1 a:mark=2": "already", "a:mark=1 b:mark=1": "same packets",
		"a:mark=1 b:mark=2": "less than a packet",
	} {
		if _, err := vantagesOf(flags, 4); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", flags, err, want)
		}
	}
}

func TestAnEgressWaitsForItsAddress(t *testing.T) {
	f := EgressFlags{Egress: []string{"backup:src=192.0.2.1"}, EgressShare: agent.DefaultEgressShare}
	egresses, _ := f.egresses()
	var up bool
	all, err := f.vantages(agent.Config{Name: "ams-1", Rate: 100, Holds: func(netip.Addr) bool { return up }}, egresses)
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct{ up, routed bool }{{false, false}, {true, true}, {false, true}} {
		up = step.up
		if src := all[1].Source(netip.MustParseAddr("198.19.0.1")); src.IsValid() != step.routed {
			t.Errorf("at step %d its source is %v", i, src)
		}
	}
}
