package incident

import (
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

// standIns leaves a delay of 150 ms only witnesses with estimated baselines, none of which has been seen to suffer.
func standIns(seed uint64, bad func(float64, int) float64) *bench {
	b := newBench(seed, 1, 150*time.Millisecond, bad)
	b.until(20)
	for _, w := range b.first().Members {
		w.Estimated, w.Suffered = true, false
	}
	return b
}

// The few are estimated as if they held no delay, as when the router before it answers by way of the slow link.
func TestAFewTimelyStandInsDoNotOutvoteTheLateOnes(t *testing.T) {
	for seed := range uint64(20) {
		b := standIns(seed, during(120, 1))
		for _, w := range b.first().Members[:4+seed] {
			w.RTTMs, w.Counts, w.Runs = 170, nil, runs{}
		}
		if v := b.until(120); !v.Open() {
			t.Errorf("seed %d: cleared at %v", seed, b.Now.Sub(start))
		}
		b.mustClearBy(t, 160)
	}
}

func TestStandInsThatCameAfterARepairDoNotHoldItOpen(t *testing.T) {
	for seed := range uint64(20) {
		b := standIns(seed, during(40, 1))
		g := b.first()
		later := g.Members[8+seed:]
		g.Members = g.Members[:8+seed]
		b.mustBeOpenAt(t, 42)
		for _, w := range later {
			w.RTTMs, w.Counts, w.Runs, w.Pinned = 0, nil, runs{}, b.Now
		}
		g.Members = append(g.Members, later...)
		b.bend = func(_ float64, flow int, c *seam.Count) {
			if flow >= int(8+seed) {
				c.RTT += 200 * time.Millisecond // Their ways are long enough to hold the delay.
			}
		}
		b.mustClearBy(t, 60)
	}
}
