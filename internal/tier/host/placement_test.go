package host

import (
	"testing"

	"hopscope/internal/ledger"
	"hopscope/internal/tier"
)

func TestANodeThatCannotWriteGetsNoShards(t *testing.T) {
	w, b := newWatch(), &tier.Book{Nodes: map[string]tier.Presence{}}
	status := &ledger.Status{}
	status.Members = []ledger.Member{{Addr: "roomy", Reachable: true}, {Addr: "short", Reachable: true, ShortOfDisk: true}, {Addr: "full", Reachable: true, ShortOfDisk: true}}
	var up []tier.Node
	for beat := range int64(3) {
		b.Nodes["short"] = tier.Presence{Beat: beat}
		for addr, since := range w.still {
			w.still[addr] = since.Add(-muteAfter * 2 / 3)
		}
		up = w.up(b, status, 0)
	}
	if len(up) != 3 || up[0].Shunned || up[1].Shunned || !up[2].Shunned {
		t.Errorf("got %+v", up)
	}
}
