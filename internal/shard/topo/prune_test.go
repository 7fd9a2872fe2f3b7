package topo_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

func outlast(m *topo.Map) (gone topo.IDs) {
	for range topo.KeepIdle + 1 {
		gone = m.Prune()
	}
	return gone
}

func TestAnAbandonedBranchLeavesTheMap(t *testing.T) {
	m := topo.New()
	flow := define(m, "ams", 1)
	m.Trace(flow, trace("abcD"), 1)
	m.Trace(flow, trace("axyD"), 2)
	a, b, c, y := m.FindAddr(addr('a')), m.FindAddr(addr('b')), m.FindAddr(addr('c')), m.FindAddr(addr('y'))

	if gone := outlast(m); len(gone.Links) != 2 || !slices.Equal(gone.Addrs, []topo.AddrID{b, c}) {
		t.Fatalf("%+v went, want the branch through b and c", gone)
	}
	if next := m.Out(a); len(next) != 1 || m.FindAddr(addr('b')) != 0 || m.FindLink(a, b, 0) != 0 {
		t.Errorf("the branch can still be found: a leads to %v", next)
	}
	if last := m.Dests[m.FindDest(addr('D'))].Last; last != y || m.Addrs[y].Home != y || len(m.Housemates(y)) != 1 {
		t.Errorf("the destination lies behind %d, whose router is %v; want only %d", last, m.Housemates(y), y)
	}
	if got := spell(m, flow); got != "axyD" {
		t.Errorf("the live path became %s", got)
	}
}

// wander adds a flow whose agent, destination and routers belong to its era.
func wander(m *topo.Map, rng *rand.Rand, era int) topo.FlowID {
	near := func(kind byte) netip.Addr {
		n := era + rng.IntN(6)
		return netip.AddrFrom4([4]byte{100, kind, byte(n >> 8), byte(n)})
	}
	def := evidence.FlowDef{Agent: fmt.Sprint("a", era/3), Site: "ams", Flow: evidence.Flow{Src: addr(1), Dst: near(9), Label: rng.Uint32()}}
	t := evidence.Trace{Reached: true}
	for ttl := range uint8(5) {
		if t.Hops = append(t.Hops, evidence.Hop{TTL: ttl + 1}); rng.IntN(5) > 0 {
			t.Hops[ttl].Addr = near(byte(rng.IntN(3)))
		}
	}
	id := m.DefineRecorded(&def)
	m.Trace(id, &t, 1)
	return id
}

func indexes(m *topo.Map) (text []string) {
	for id := range topo.AddrID(len(m.Addrs)) {
		text = append(text, fmt.Sprint(m.Addrs[id], m.In(id), m.Out(id), m.Prev(id), m.AddrFlows(id)))
	}
	return append(text, fmt.Sprint(m.Links, m.Dests, m.Agents))
}

func TestAChurningMapStopsGrowingAndRestoresExactly(t *testing.T) {
	maps := []*topo.Map{topo.New(), topo.New()}
	var sizes []int
	for era := range 600 {
		for _, m := range maps {
			rng := rand.New(rand.NewPCG(5, uint64(era)))
			flows := []topo.FlowID{wander(m, rng, era), wander(m, rng, era), wander(m, rng, era)}
			m.Prune()
			for _, id := range flows {
				m.Remove(id)
			}
		}
		m := maps[0]
		for _, l := range m.Links {
			if l.Near != 0 && len(m.In(l.Near)) == 0 {
				t.Fatalf("era %d: a link starts at address %d, which none leads to", era, l.Near)
			}
		}
		if era%50 == 49 {
			if !slices.Equal(indexes(m), indexes(maps[1])) {
				t.Fatalf("era %d: the restored map differs", era)
			}
			maps[1] = topo.Restore(maps[1].Clone())
			sizes = append(sizes, len(m.Links)+len(m.Addrs)+len(m.Dests)+len(m.Agents))
		}
	}
	if early, late := sizes[1], sizes[len(sizes)-1]; late > early+early/5 {
		t.Errorf("the tables grew through %v entries", sizes)
	}
}

func TestARefFollowsItsLastDefinition(t *testing.T) {
	m := topo.New()
	agent := m.AddAgent("cloned", "ams")
	to := func(dst byte) topo.FlowID {
		return m.Define(agent, 1, &evidence.FlowDef{Ref: 7, Flow: evidence.Flow{Src: addr(1), Dst: addr(dst)}})
	}
	// The clone's flow takes a lower id, so a restore meets it first.
	spare, first := define(m, "ams", 1), to('D')
	m.Remove(spare)
	second := to('E')
	if second == first || to('E') != second || !m.Flows[first].Retired {
		t.Fatalf("flows %d and %d are not told apart", first, second)
	}
	for _, m := range []*topo.Map{topo.Restore(m.Clone()), m} {
		before := m.Refs(agent, 1).Get(7)
		if m.Remove(first); before != second || m.Refs(agent, 1).Get(7) != second {
			t.Errorf("the ref does not stay with flow %d", second)
		}
	}
}

// Freeing takes less time than adding.
func TestFreeingARoutersLinksDoesNotGrowWithTheirSquare(t *testing.T) {
	m, began := topo.New(), time.Now()
	flow, path := define(m, "ams", 1), trace("ab")
	for i := range 600_000 {
		path.Hops[1].Addr = netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})
		m.LinksThen(flow, path, 1)
	}
	for range topo.KeepIdle {
		m.Prune()
	}
	adding, began := time.Since(began), time.Now()
	if gone := m.Prune(); len(gone.Links) < 600_000 || time.Since(began) > 8*adding {
		t.Errorf("freeing %d links took %v, and adding them %v", len(gone.Links), time.Since(began), adding)
	}
}
