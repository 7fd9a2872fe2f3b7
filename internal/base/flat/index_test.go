package flat_test

import (
	"math/rand/v2"
	"testing"

	"hopscope/internal/base/flat"
)

func TestIndexFindsWhatItHoldsThoughHashesCollide(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	// These crowd around the end of the slots, so that runs wrap.
	hash := func(id uint32) uint32 { return id%24 - 12 }
	var x flat.Index[uint32]
	held := map[uint32]bool{}
	for step := range 20_000 {
		id := uint32(1 + rng.IntN(100))
		if found := x.Find(hash(id), func(other uint32) bool { return other == id }); (found == id) != held[id] {
			t.Fatalf("step %d: looking for %d gave %d", step, id, found)
		}
		if held[id] = !held[id]; held[id] {
			x.Add(hash(id), id)
		} else {
			x.Remove(hash(id), id)
		}
	}
}
