package state

import (
	"testing"
	"time"
)

// The cluster's own clock was an hour slow when it revoked the author.
func TestRevocationsThatOneMachineTookGoByItsUptime(t *testing.T) {
	s := New()
	entry, err := ChangeEntry(1, Change{Revoke: "ex", Given: at(-3590), Uptime: Uptime{"one", 20 * time.Second}})
	if err != nil {
		t.Fatal(err)
	}
	s.Apply(entry)
	for uptime, want := range map[Uptime]bool{{"one", 10 * time.Second}: false, {"one", 30 * time.Second}: true, {"two", 10 * time.Second}: true, {}: true} {
		if _, holds := s.StrayRevocation(Change{Revoke: "other", By: "ex", Given: epoch, Uptime: uptime}, at(60), Uptime{"one", time.Minute}); holds == want {
			t.Errorf("at %v: unauthorized is %v", uptime, !holds)
		}
	}
}
