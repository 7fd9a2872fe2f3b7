package topo

import (
	"net/netip"
	"runtime"
	"testing"

	"hopscope/internal/model/evidence"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A node of 2 GiB must hold the 1,250,000 flows that imports may add, and the map is only a part of each.
func TestARecordedFlowTakesLittleHeap(t *testing.T) {
	const flows, most = 1_250_000 / 8, 150
	before, m := liveHeap(), New()
	for i := range flows {
		dst := netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})
		m.DefineRecorded(&evidence.FlowDef{Agent: "a", Site: "s", Flow: evidence.Flow{Src: netip.IPv4Unspecified(), Dst: dst}})
	}
	each := (liveHeap() - before) / flows
	if t.Log(each, "bytes each"); each > most || len(m.Flows) < flows {
		t.Errorf("%d flows take %d bytes each", len(m.Flows), each)
	}
}
