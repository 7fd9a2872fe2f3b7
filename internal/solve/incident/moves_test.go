package incident

import (
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// crash leaves nothing but the logged verdict.
func (b *bench) crash(t *testing.T) {
	t.Helper()
	var logged []verdict.Verdict
	text, err := json.Marshal([]verdict.Verdict{b.Incidents[0].Verdict})
	if err = errors.Join(err, json.Unmarshal(text, &logged)); err != nil {
		t.Fatal(err)
	}
	now := b.Now
	b.Book = Book{}
	b.Adopt(logged, now)
}

func (b *bench) first() *group { return b.Incidents[0].Groups[0] }

// change alters each flow, as its shard tells of it from now on.
func (b *bench) change(alter func(*seam.Flow)) {
	for key, f := range b.flows {
		b.flows[key] = new(*f)
		alter(b.flows[key])
	}
}

func (b *bench) mustBeOpenAt(t *testing.T, second float64) {
	t.Helper()
	if v := b.until(second); !v.Open() {
		t.Fatalf("%s at %v", v.State, b.Now.Sub(start))
	}
}

func (b *bench) mustClearBy(t *testing.T, second float64) {
	t.Helper()
	if v := b.until(second); v.State != verdict.Cleared {
		t.Fatalf("%s %s at %v", v.State, v.ReasonCode, b.Now.Sub(start))
	}
}

// drainedUnseen has harm with no place drained from 40 to 150 s, which shows only in the round trips.
func drainedUnseen(added, longer time.Duration) *bench {
	b := newBench(1, 0.9, added, during(40, 0.9))
	b.first().Placed = false
	b.bend = func(second float64, _ int, c *seam.Count) {
		if second >= 40 && second < 150 {
			c.RTT += longer
		}
	}
	return b
}

func TestADrainThatOnlyRoundTripsShowOutlastsACrash(t *testing.T) {
	b := drainedUnseen(0, 3*time.Millisecond)
	b.mustBeOpenAt(t, 80)
	b.crash(t)
	b.mustBeOpenAt(t, 149)
	b.mustClearBy(t, 190)
}

func TestADelayThatEndsAtAnotherRoundTripWasDrained(t *testing.T) {
	b := drainedUnseen(50*time.Millisecond, 2*time.Millisecond)
	for _, w := range b.first().Members {
		w.Reverse.UsualMs = 20
	}
	b.mustBeOpenAt(t, 149)
	b.mustClearBy(t, 190)
}

func TestADrainedDelayOutlastsACrash(t *testing.T) {
	b := newBench(1, 1, 15*time.Millisecond, during(44, 1))
	b.first().Placed = false
	for _, w := range b.first().Members {
		w.Back = 5
	}
	b.until(40)
	b.change(func(f *seam.Flow) { f.Back = 6 })
	b.bend = func(_ float64, flow int, c *seam.Count) {
		// Only a few of the new ways back happen to get quicker.
		if flow%7 != 0 {
			c.RTT = 22 * time.Millisecond
		}
	}
	b.mustBeOpenAt(t, 80)
	b.crash(t)
	b.mustBeOpenAt(t, 150)
	b.bend = nil
	b.change(func(f *seam.Flow) { f.Back = 5 })
	b.mustClearBy(t, 190)
}

func TestADelayOnOldWaysIsNoLongerWayAfterACrash(t *testing.T) {
	b := newBench(1, 1, 15*time.Millisecond, during(200, 1))
	b.until(120)
	if b.crash(t); !b.Incidents[0].OnOldWays() {
		t.Error("it would be closed as a longer way")
	}
}

func TestTheJitterThatAMoveCausesDoesNotHideIt(t *testing.T) {
	b := drainedUnseen(0, 2*time.Millisecond)
	b.change(func(f *seam.Flow) { f.Jitter = 100 * time.Microsecond })
	b.until(40)
	b.change(func(f *seam.Flow) { f.Jitter = 600 * time.Microsecond })
	b.mustBeOpenAt(t, 149)
	b.mustClearBy(t, 190)
}

func TestAHostThatFallsSickDoesNotUndoADrain(t *testing.T) {
	b := newBench(1, 0.25, 0, during(200, 0.25))
	b.first().Placed = false
	b.drained = func(second float64) bool { return second > 20 }
	b.bend = func(second float64, flow int, c *seam.Count) {
		if second > 60 && second < 100 && flow%8 == 0 {
			c.Lost = c.Sent
		}
	}
	b.mustBeOpenAt(t, 190)
}

func TestAnAgentThatFallsSickDoesNotUndoADrainThatOnlyRoundTripsShow(t *testing.T) {
	b := newBench(1, 0.25, 0, during(40, 0.25))
	b.first().Placed = false
	b.until(40)
	b.bend = func(second float64, flow int, c *seam.Count) {
		if c.RTT += 3 * time.Millisecond; second > 60 && second < 100 && flow%8 == 0 {
			c.Lost = c.Sent
		}
	}
	b.mustBeOpenAt(t, 190)
}

func TestWitnessesAreBackThoughTheirTracesHaveHolesElsewhere(t *testing.T) {
	f := &seam.Flow{Hops: []seam.Hop{{Addr: detour}, {Addr: near}, {Addr: far}}}
	w := newWitness(f, 2, 3)
	for ttl, want := range []bool{true, false, false} {
		w.Flow = &seam.Flow{Hops: slices.Clone(f.Hops)}
		if w.Flow.Hops[ttl] = (seam.Hop{}); w.sameStretch() != want {
			t.Errorf("with a hole at %d it is not %v", ttl+1, want)
		}
	}
}

func TestAHoleBeforeTheStretchIsNoDrainIfTheRoundTripIsTheSame(t *testing.T) {
	const trip = 20 * time.Millisecond
	w := newWitness(&seam.Flow{Hops: []seam.Hop{{Addr: near}, {}, {Addr: far}}, Usual: trip}, 1, 3)
	w.Suffered = true
	for usual, want := range map[time.Duration]position{trip: onStretch, trip + time.Millisecond: offStretch} {
		f := &seam.Flow{Hops: []seam.Hop{{}, {}, {Addr: far, Fresh: true}}, Reached: true, Moved: true, Since: start, Usual: usual}
		if got := w.locate(f, &newBench(1, 1, 0, nil).world); got != want {
			t.Errorf("at %v its position is %d", usual, got)
		}
	}
}

func TestAFewRoundTripsThatFallToAnEstimateShowNoRepair(t *testing.T) {
	b := newBench(1, 1, 10*time.Millisecond, func(second float64, flow int) float64 {
		return max(during(40, 1)(second, 0), during(120, float64(min(1, flow%7)))(second, 0))
	})
	b.until(20)
	for _, w := range b.first().Members {
		w.Estimated = true
	}
	b.mustBeOpenAt(t, 120)
	b.mustClearBy(t, 160)
}

func TestACalmIsTracedOnTheWitnessesThatShowIt(t *testing.T) {
	b := newBench(1, 1, 50*time.Millisecond, during(40, 1))
	for _, w := range b.first().Members[:3*tracedAtOnce] {
		w.Estimated = true
	}
	b.mustBeOpenAt(t, 40)
	b.mustClearBy(t, 60)
}

func TestFlowsThatLeftALinkDoNotOutlastItsRepair(t *testing.T) {
	for _, shared := range []bool{true, false} {
		b := newBench(1, 0.1, 0, during(60, 0.1))
		hops := []seam.Hop{{Addr: near}, {Addr: far}, {Addr: netip.MustParseAddr("192.0.2.4")}}
		panel := &Panel{ID: 1, Placed: true, Baseline: 0.003, Rate: 0.1, Share: 1}
		for _, w := range b.first().Members[48:] {
			then, from := *w.Flow, 1
			if then.Hops = hops; shared {
				from = 0
			}
			panel.Flows = append(panel.Flows, Candidate{Flow: &then, From: from + 1, To: 3, Suffered: true})
		}
		b.first().Members = b.first().Members[:48]
		b.Incidents[0].Watch(panel, start)
		b.mustBeOpenAt(t, 60)
		if v := b.until(110); v.Open() == shared {
			t.Errorf("with a shared link %v, it is %s %s", shared, v.State, v.ReasonCode)
		}
	}
}

func TestAHostThatLosesMoreThanTheFaultDidHoldsNoLinkOpen(t *testing.T) {
	b := newBench(1, 0.03, 0, during(40, 0.03))
	g := b.first()
	g.Members = g.Members[:11]
	for _, w := range g.Members[:4] {
		w.Tuple.Dst = g.Members[0].Tuple.Dst
		w.Flow.Tuple.Dst, b.flows[w.key()] = w.Tuple.Dst, w.Flow
	}
	b.bend = func(_ float64, flow int, c *seam.Count) {
		c.Lost += b.lose(c.Sent-c.Lost, during(4, 0.1)(float64(flow), 0))
	}
	b.mustBeOpenAt(t, 40)
	b.mustClearBy(t, 100)
}

func TestARepairedRoutingLoopClears(t *testing.T) {
	b := newBench(1, 1, 0, during(40, 1))
	g := b.first()
	g.Placed = false
	loop := slices.Repeat([]seam.Hop{{Addr: detour, Fresh: true}, {Addr: far, Fresh: true}}, 3)
	b.change(func(f *seam.Flow) { f.Hops, f.Reached = slices.Concat(f.Hops, loop), false })
	for i, w := range g.Members {
		g.Members[i] = newWitness(b.flows[w.key()], 0, 2+len(loop))
		g.Members[i].Suffered = true
	}
	b.mustBeOpenAt(t, 40)
	b.change(func(f *seam.Flow) { f.Hops, f.Reached, f.Moved, f.Since = f.Hops[:2], true, true, b.Now })
	b.mustClearBy(t, 70)
}

func TestCrashesKeepNoNamePastItsRepair(t *testing.T) {
	b := newBench(1, 0.5, 0, during(10, 0.5))
	b.Incidents[0].paused(20 * time.Second)
	for _, second := range []float64{5, 35} {
		b.until(second)
		b.crash(t)
	}
	if v := b.until(69); v.State == verdict.Named {
		t.Error("it is named a minute after its repair")
	}
}

func TestADrainOfADelayThatFewTracesShowIsNoRepair(t *testing.T) {
	b := newBench(1, 1, 10*time.Millisecond, during(200, 1))
	b.drained = func(second float64) bool { return second > 40 && second < 150 }
	b.unseenMove = func(flow int) bool { return flow%3 != 0 }
	b.mustBeOpenAt(t, 200)
	b.mustClearBy(t, 260)
}

func TestAFewLongerDetoursDoNotUndoTheDrainOfADelay(t *testing.T) {
	const sufferers = 40
	b := newBench(1, 1, 10*time.Millisecond, func(second float64, flow int) float64 {
		return during(200, during(sufferers, 1)(float64(flow), 0))(second, 0)
	})
	g := b.first()
	g.Placed, g.Share = false, 0.5
	for _, w := range g.Members[sufferers:] {
		w.Suffered = false
	}
	b.drained = func(second float64) bool { return second > 40 && second < 150 }
	b.unseenMove = func(flow int) bool { return flow >= sufferers }
	b.bend = func(second float64, flow int, c *seam.Count) {
		switch {
		case !b.drained(second) || flow >= sufferers:
		case flow%7 == 0:
			c.RTT += 8 * time.Millisecond
		default:
			c.RTT -= 8 * time.Millisecond
		}
	}
	b.until(40)
	b.change(func(f *seam.Flow) {
		if f.Tuple.SrcPort < sufferers {
			f.Hops, f.Moved, f.Since = []seam.Hop{f.Hops[0], {Addr: detour, Fresh: true}}, true, b.Now.Add(slotLength)
		}
	})
	if v := b.until(149); v.ReasonCode != verdict.Drained {
		t.Fatalf("at %v it is %s %s", b.Now.Sub(start), v.State, v.ReasonCode)
	}
	b.mustBeOpenAt(t, 200)
	b.mustClearBy(t, 260)
}

func TestANewGuessAboutRoutersMakesNoRepairOfADetoursCalm(t *testing.T) {
	b := newBench(1, 0.03, 0, func(second float64, _ int) float64 {
		return during(200, 0.03)(second, 0) - during(150, 0.03)(second, 0) + during(40, 0.03)(second, 0)
	})
	b.until(40)
	b.change(func(f *seam.Flow) {
		f.Hops, f.Moved, f.Since = []seam.Hop{{Addr: detour, Fresh: true}, f.Hops[1]}, true, b.Now
	})
	b.mustBeOpenAt(t, 150)
	// The flows are back, which no trace shows yet, and their old traces now seem to cross the link.
	b.world.Router = func(a netip.Addr) seam.Router { return seam.Router{ID: a, Kin: a, Answers: seam.ByLinkIn} }
	b.mustBeOpenAt(t, 200)
	b.mustClearBy(t, 260)
}

func TestTheJitterOfADeadFlowsFirstRepliesDoesNotHideItsMove(t *testing.T) {
	b := drainedUnseen(0, 2*time.Millisecond)
	for _, w := range b.first().Members {
		w.Reverse.UsualMs = 20
	}
	longer := b.bend
	b.bend = func(second float64, flow int, c *seam.Count) {
		if longer(second, flow, c); second < 40 {
			c.Lost, c.RTT = c.Sent, 0
		}
	}
	b.until(39)
	b.change(func(f *seam.Flow) { f.Jitter = 600 * time.Microsecond })
	b.mustBeOpenAt(t, 149)
	b.mustClearBy(t, 190)
}
