package flat_test

import (
	"math/rand/v2"
	"testing"

	"hopscope/internal/base/flat"
)

func TestNotesHoldWhatAMapWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var notes flat.Notes[int32, int]
	want := map[int32]int{}
	for step := range 20_000 {
		id := rng.Int32N(30)
		value, found := notes.Get(id)
		if wanted, held := want[id]; value != wanted || found != held {
			t.Fatalf("step %d: %d has %d, %v, and not %d, %v", step, id, value, found, wanted, held)
		}
		switch n := rng.IntN(20); {
		case n == 0:
			notes.Clear()
			clear(want)
		case n < 5:
			notes.Delete(id)
			delete(want, id)
		default:
			notes.Set(id, step)
			want[id] = step
		}
	}
}
