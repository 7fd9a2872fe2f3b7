package server

import (
	"testing"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/model/clock"
)

// The leader makes an entry each millisecond, and tells of its last twice a second.
func TestOnlyEntriesThatLagTheLeadersWordMakeANodeTrail(t *testing.T) {
	for lag, want := range map[int]bool{0: false, 100: false, 400: true, 3000: true} {
		var tr trail
		trailed := false
		for ms := 10_000; ms < 20_000; ms += 25 {
			status := ledger.Status{}
			status.Self, status.Leader = "b", "a"
			status.Members = []ledger.Member{{Addr: "a", Last: uint64(ms / 500 * 500)}, {Addr: "b", Last: uint64(ms - lag)}}
			tr.note(&status, clock.Time(time.Duration(ms)*time.Millisecond))
			trailed = trailed || tr.trails.Load()
		}
		if trailed != want {
			t.Errorf("%d ms behind: %v", lag, trailed)
		}
	}
}
