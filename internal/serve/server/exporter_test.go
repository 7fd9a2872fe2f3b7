package server

import (
	"testing"

	"hopscope/internal/ledger"
)

func TestAVoterWithRoomSendsTheSeriesForAShortLeader(t *testing.T) {
	members := []ledger.Member{
		{Addr: "down", Voter: true},
		{Addr: "short", Voter: true, Reachable: true, ShortOfDisk: true},
		{Addr: "roomy", Voter: true, Reachable: true},
		{Addr: "last", Voter: true, Reachable: true},
		{Addr: "worker", Reachable: true},
	}
	for leader, want := range map[string]string{"short": "roomy", "last": "last", "": ""} {
		if got := exporter(leader, members); got != want {
			t.Errorf("with %q leading, %q sends, and not %q", leader, got, want)
		}
	}
	if got := exporter("short", append(members[:2:2], members[4])); got != "short" {
		t.Errorf("with no other voter to send, %q does", got)
	}
}
