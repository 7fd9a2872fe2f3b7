//go:build long

package accuracy

import "testing"

func TestLossThatNarrowsKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	events := []object{lossy(40, 90, "m1-n1", 0.5, 0), lossy(90, 200, "m1-n1", 0.5, 0.1)}
	check(t, ending{links: plain, events: events, from: 60, to: 200, want: someOpen, repaired: true}.run(t))
}

// The first spell is long enough to clear in its pause. The next must bring the verdict back, for good.
func TestLossThatComesBackIsShownAndWaitedFor(t *testing.T) {
	t.Parallel()
	var events []object
	for at := 30.0; at < 110; at += 20 {
		events = append(events, lossy(at, at+10, "m1-n1", 0.3, 0))
	}
	check(t, ending{links: plain, events: events, from: 62, to: 100, want: someOpen, repaired: true}.run(t))
}

// The last burst ends at 104 s. Dating a calm, tracing its flows and two looks add up to 7 s to any wait.
func TestRegularBurstsClearInThePromisedTime(t *testing.T) {
	t.Parallel()
	check(t, ending{links: plain, events: flaps(104), from: 104 + 25 + 7, to: 140, want: noneOpen}.run(t))
}

// TestLightLossOutlastsItsTrials replays days on which a late trial took the loss for a target that was always lossy, and one of slight bursts,
// and one on which it eased on some of a vigil's flows and left the others. On the last, a target really was always lossy.
func TestLightLossOutlastsItsTrials(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3043, 3063, 5088, 5102, 20, 5068, 7056} {
		runDay(t, seed, mustEndWell)
	}
}
