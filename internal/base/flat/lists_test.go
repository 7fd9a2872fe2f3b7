package flat_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"hopscope/internal/base/flat"
)

func TestListsHoldWhatSlicesWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var lists flat.Lists[uint32]
	lists.Reserve([]uint32{0, 5, 64})
	want := make([][]uint32, 8)
	lists.Grow(len(want))
	for step := range 20_000 {
		i, id := rng.Uint32N(8), rng.Uint32N(100)
		at, found := slices.BinarySearch(want[i], id)
		// The lists fill and drain in turn, so that they take each other's room.
		switch fills := (step/2000+int(i))%2 == 0; {
		case step%500 == 0:
			want[i] = slices.Clone(want[id%8])
			lists.Set(i, want[i])
		case fills && !found:
			want[i] = slices.Insert(want[i], at, id)
			lists.Add(i, id)
		case !fills:
			want[i] = slices.DeleteFunc(want[i], func(other uint32) bool { return other <= id && other+8 > id })
			for other := max(id, 7) - 7; other <= id; other++ {
				lists.Remove(i, other)
			}
		}
		for i, list := range want {
			if got := lists.At(uint32(i)); !slices.Equal(got, list) {
				t.Fatalf("step %d: list %d is %v, and not %v", step, i, got, list)
			}
		}
	}
}
