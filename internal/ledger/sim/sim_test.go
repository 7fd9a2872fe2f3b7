package sim

import (
	"flag"
	"io"
	"slices"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Int("seeds", 48, "how many seeds to run; 1 prints a trace")
)

func TestChaos(t *testing.T) {
	var kinds []string
	for _, fault := range faults {
		kinds = append(kinds, fault.name)
	}
	sweep(t, ChaosWorld, Chaos, *seeds, kinds...)
}

func TestUpheaval(t *testing.T) {
	sweep(t, UpheavalWorld, Upheaval, (*seeds+1)/2, "growth", "growth from one", "stale membership", "late starter", "wipe", "old disk")
}

func TestRecoveries(t *testing.T) {
	sweep(t, RecoveriesWorld, Recoveries, (*seeds+1)/2,
		"non-member", "harmless recovery", "failed recovery", "accepted loss", "late return past a trimmed log", "gap that was filled")
}

func sweep(t *testing.T, world func(uint64, io.Writer) *World, script func(*World), seeds int, kinds ...string) {
	if seeds == 1 {
		if err := world(*firstSeed, t.Output()).Play(script); err != nil {
			t.Fatal(err)
		}
		return
	}
	totals, err := Sweep(world, script, *firstSeed, seeds)
	t.Log(totals)
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range kinds {
		if totals[kind] == 0 {
			t.Errorf("no run had the fault %q", kind)
		}
	}
}

func TestSeedsRepeat(t *testing.T) {
	for seed := range uint64(4) {
		a, b := ChaosWorld(seed, nil), ChaosWorld(seed, nil)
		if errA, errB := a.Play(Chaos), b.Play(Chaos); errA != nil || errB != nil || a.Acks == 0 || a.Digest != b.Digest {
			t.Errorf("seed %d gave %x (%v), then %x (%v)", seed, a.Digest, errA, b.Digest, errB)
		}
	}
}

// The times are simulated, so they do not depend on the machine.
func TestCommitsResumeWithinThreeSeconds(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 200 * time.Millisecond} {
		for _, loss := range Losses {
			var times []time.Duration
			for i := range uint64(max(*seeds/16, 3)) {
				seed := *firstSeed + i
				err := NewWorld(seed, 3+2*int(seed%3), 0, nil).Play(func(w *World) { times = append(times, Failover(w, loss, roundTrip)) })
				if err != nil || times[i] > 3*time.Second {
					t.Errorf("%s, round trip %v, seed %d: took %v: %v", loss, roundTrip, seed, times[i], err)
				}
			}
			slices.Sort(times)
			t.Logf("%s, round trip %v: median %v, worst %v", loss, roundTrip, times[len(times)/2], times[len(times)-1])
		}
	}
}
