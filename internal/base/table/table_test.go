package table

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestATableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var got Table[int]
	want := map[uint64]int{}
	for i := range 20_000 {
		key := random.Uint64N(500) << (8 * random.IntN(7))
		switch random.IntN(1000) {
		case 0:
			got.Clear()
			clear(want)
		case 1, 2:
			got.Keep(func(value int) bool { return value%2 == 0 })
			maps.DeleteFunc(want, func(_ uint64, value int) bool { return value%2 != 0 })
		default:
			if got.Get(key) != want[key] {
				t.Fatalf("step %d: key %d has %d, want %d", i, key, got.Get(key), want[key])
			}
			*got.At(key), want[key] = i, i
		}
	}
	if got.Len() != len(want) || !maps.Equal(maps.Collect(got.All), want) {
		t.Errorf("it ends with %d keys that differ from the map's %d", got.Len(), len(want))
	}
}

func TestAddressesThatShareTheirBytesStayApart(t *testing.T) {
	addrs := []netip.Addr{{}}
	for _, text := range []string{"0.0.0.0", "::", "10.0.0.1", "::ffff:10.0.0.1", "::ffff:10.0.0.1%a", "::ffff:10.0.0.1%b"} {
		addrs = append(addrs, netip.MustParseAddr(text))
	}
	var table ByAddr[int]
	for i, addr := range addrs {
		if table.Get(addr) != 0 {
			t.Errorf("%v has another's value", addr)
		}
		table.Set(addr, i+1)
	}
	for i, addr := range addrs {
		if table.Get(addr) != i+1 {
			t.Errorf("%v has lost its value", addr)
		}
	}
}
