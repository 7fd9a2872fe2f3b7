package alias

import (
	"net/netip"
	"testing"
	"time"
)

// fan is a view in which each of n next hops follows router 0, and the router that other gives for it.
func fan(n uint32, other func(hop uint32) uint32) *View {
	v := &View{Sites: []string{"a"}}
	for i := range 2*n + 2 {
		v.Addrs = append(v.Addrs, Address{Addr: netip.AddrFrom4([4]byte{100, byte(64 + i>>14), byte(i >> 6), byte(i<<2 + 1)})})
	}
	for hop := range n {
		far := n + 2 + hop
		v.Addrs[far].SampleHost(netip.AddrFrom4([4]byte{10, byte(hop >> 16), byte(hop >> 8), byte(hop)}))
		v.Steps = append(v.Steps, Step{0, far, 1, SiteSet{1}}, Step{other(hop), far, 1, SiteSet{1}})
	}
	return v
}

func TestARouterWithManyNextHopsTakesTimeInProportion(t *testing.T) {
	const hops = 6000
	least := func(v *View) time.Duration {
		best := time.Hour
		for range 2 {
			began := time.Now()
			Resolve([]*View{v}, nil, nil)
			best = min(best, time.Since(began))
		}
		return best
	}
	for name, other := range map[string]func(uint32) uint32{
		"one like it": func(uint32) uint32 { return 1 },
		"many others": func(hop uint32) uint32 { return 1 + hop },
	} {
		// Squared, a hundred times the hops would take a hundred times as long for each.
		if by := float64(least(fan(hops, other))) / float64(100*least(fan(hops/100, other))); by > 15 {
			t.Errorf("beside %s, it takes %.0f times as long for each hop", name, by)
		}
	}
}

func TestTwoAddressesBeforeTheSameManyHopsAreOneRouter(t *testing.T) {
	v := fan(5000, func(uint32) uint32 { return 1 })
	if routers := Resolve([]*View{v}, nil, nil).Routers; !routers[v.Addrs[0].Addr].Kin.IsValid() || routers[v.Addrs[0].Addr].Kin != routers[v.Addrs[1].Addr].Kin {
		t.Errorf("%+v and %+v", routers[v.Addrs[0].Addr], routers[v.Addrs[1].Addr])
	}
}
