package topo_test

import (
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// toHost traces a new flow to a host behind a and last.
func toHost(m *topo.Map, host, last byte) {
	id := m.DefineRecorded(&evidence.FlowDef{Agent: "ams", Site: "ams", Flow: evidence.Flow{Src: addr(1), Dst: addr(host), SrcPort: uint16(last)}})
	t := trace("a" + string(last) + "D")
	t.Hops[2].Addr = addr(host)
	m.Trace(id, t, 1)
}

// D moves between b and x, while other hosts keep both in use. The router of b also answers from c.
func TestAHostThatMovesDoesNotJoinItsLastRouters(t *testing.T) {
	for _, paths := range [][]string{{"abD", "axD"}, {"abD", "axD", "abD"}} {
		m := topo.New()
		toHost(m, 'E', 'b')
		toHost(m, 'E', 'c')
		toHost(m, 'F', 'x')
		moving := define(m, "ams", 1)
		for i, path := range paths {
			m.Trace(moving, trace(path), clock.Time(1+i))
		}
		m.Prune()
		home := func(a byte) topo.AddrID { return m.Addrs[m.FindAddr(addr(a))].Home }
		if home('b') == home('x') || home('b') != home('c') {
			t.Errorf("after %v, the routers of b, c and x are %d, %d and %d", paths, home('b'), home('c'), home('x'))
		}
		if last := m.Dests[m.FindDest(addr('D'))].Last; m.Addr(last) != addr(paths[len(paths)-1][1]) {
			t.Errorf("after %v, the host lies behind %v", paths, m.Addr(last))
		}
	}
}
