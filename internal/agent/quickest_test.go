package agent

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAChoiceAmongWaysIsNoDelayAndHidesNone(t *testing.T) {
	const base, added, from, until = 50 * time.Millisecond, 40 * time.Millisecond, 1000, 2000
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 5))
		ways := []time.Duration{base}
		for range 1 + rng.IntN(7) {
			ways = append(ways, base+time.Duration(rng.IntN(30))*time.Millisecond)
		}
		var q quickestWay
		slowInCalm := 0
		for n := range 3000 {
			rtt, delayed := ways[rng.IntN(len(ways))]+time.Duration(rng.Int64N(1e6)), n >= from && n < until
			if delayed {
				rtt += added
			}
			if got := q.adjust(rtt); delayed && got < base+added {
				t.Fatalf("seed %d: reply %d took %v, and counts as %v", seed, n, rtt, got)
			} else if settled := n%until > 50; !delayed && settled && got > base+4*time.Millisecond {
				slowInCalm++
			}
		}
		if slowInCalm > 5 {
			t.Errorf("seed %d: %d replies count as slow by the ways %v", seed, slowInCalm, ways)
		}
	}
}
