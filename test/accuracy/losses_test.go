//go:build long

package accuracy

import (
	"math"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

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
func TestRegularBurstsClearWithin32Seconds(t *testing.T) {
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

// slowing takes a link down for 2 s in every 10 until a time, and then three times more, 30 s apart. A verdict must be open from one time to the last.
func slowing(begins, slows, from float64) ending {
	var events []object
	for at := begins; at <= slows; at += 10 {
		events = append(events, lossy(at, at+2, "m1-n1", 1, 0))
	}
	for _, after := range []float64{32, 62, 92} {
		events = append(events, lossy(slows+after, slows+after+2, "m1-n1", 1, 0))
	}
	return ending{links: plain, events: events, from: from, to: slows + 94, want: someOpen, repaired: true}
}

// On the first day the long pause must be learnt. On the second, the short ones are seen to be even.
func TestFlapsThatSlowDownKeepTheirVerdict(t *testing.T) {
	t.Parallel()
	check(t, slowing(30, 100, 70).run(t))
	check(t, slowing(35, 125, 95).run(t))
}

// On the first day a trial took its second outage for the onset. On the second, the trial that had ruled out a limit was dropped as a double.
func TestFlapsHaveAVerdictWithinAMinute(t *testing.T) {
	t.Parallel()
	check(t, slowing(34, 124, 94).run(t))
	e := slowing(38, 128, 98)
	e.to, e.repaired = e.from+10, false
	check(t, e.run(t))
}

// narrowsBeside has a link's loss narrow to a tenth of its flows, while another link loses a part of all.
func narrowsBeside(loss float64) ending {
	events := []object{lossy(35, 0, "m3-n3", loss, 0), lossy(40, 90, "m1-n1", 0.5, 0), lossy(90, 0, "m1-n1", 0.5, 0.1)}
	return ending{links: plain, events: events, from: 70, to: 130, want: func(vs []verdict.Verdict) bool { return len(vs) > 1 && someOpen(vs[:1]) && someOpen(vs[1:]) }}
}

func TestLossThatNarrowsBesideALighterFaultKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	check(t, narrowsBeside(0.05).run(t))
}

func TestLossThatNarrowsBesideAsHeavyAFaultKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	check(t, narrowsBeside(0.5).run(t))
}

// repairedBeside repairs a link at 90 s, while the replies of some of its flows cross another that is lossy.
func repairedBeside(more ...object) ending {
	back := lossy(20, 0, "m3-n3", 0.05, 0)
	back["from"] = "n3"
	return ending{links: plain, events: append(more, back, lossy(40, 90, "m1-n1", 0.3, 0)), from: 130, to: 135, want: func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Cleared && len(v.Links) > 0 })
	}}
}

func TestARepairClearsBesideANamedFault(t *testing.T) {
	t.Parallel()
	check(t, repairedBeside(lossy(20, 0, "m3-n3", 0.05, 0)).run(t))
}

func TestLossWithNoNameThatEasesKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	events := []object{lossy(40, 90, "z-e1", 0.3, 0), lossy(90, 160, "z-e1", 0.04, 0.25)}
	check(t, ending{links: plain, events: events, from: 65, to: 160, want: someOpen, repaired: true}.run(t))
}

// On these days loss on some flows eased and moved to others, or came in clumps of 20 and 100 ms.
func TestLightOrClumpedLossIsNoRepair(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{20325, 20061, 20271, 20139} {
		runDay(t, seed, mustEndWell)
	}
}

func TestKnownALinkRepairedBesideALossyWayBackStaysOpen(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `at 13[0-5] s the verdicts are not as wanted.* named loss`, repairedBeside().run(t))
}

// Until the fault is back, no probe tells these days from ones on which it has been repaired.
func TestALongPauseClearsOnlyWhileTheLinkIsWellAndKeepsTheID(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		events       []object
		paused, back float64
	}{
		"a first pause follows a long spell":      {[]object{lossy(30, 40, "m1-n1", 1, 0), lossy(50, 60, "m1-n1", 1, 0)}, 40, 50},
		"a pause is far longer than those before": {append(flaps(70), lossy(120, 122, "m1-n1", 1, 0), lossy(124, 0, "m1-n1", 1, 0)), 64, 124},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const leastHold, noticed = 4, 10
			check(t, ending{links: plain, events: c.events, from: c.paused, to: c.back + noticed + 2, want: func(vs []verdict.Verdict) bool {
				if len(vs) != 1 || vs[0].ID != "v-1" {
					return false
				}
				at := vs[0].Watermark.Sub(lab.VirtualStart).Seconds()
				return vs[0].Open() || at >= c.paused+leastHold && at < c.back+noticed
			}}.run(t))
		})
	}
}

// The second fault hurts the same flows as the first, so it passes for a relapse until it is placed.
func TestAFaultElsewhereTakesNoClearedVerdict(t *testing.T) {
	t.Parallel()
	near := func(at clock.Time, s float64) bool { return math.Abs(at.Sub(lab.VirtualStart).Seconds()-s) <= 4 }
	apart := func(vs []verdict.Verdict) bool {
		return len(vs) == 2 && vs[0].State == verdict.Cleared && near(vs[0].Since, 40) && near(vs[0].Ended, 70) && len(vs[0].Links) > 0 &&
			vs[1].State == verdict.Named && near(vs[1].Since, 82)
	}
	for _, link := range []string{"n1-z", "a-m1"} {
		events := []object{lossy(40, 70, "m1-n1", 0.3, 0), lossy(82, 0, link, 0.3, 0)}
		check(t, ending{links: plain, events: events, from: 110, to: 120, want: apart}.run(t))
	}
}
