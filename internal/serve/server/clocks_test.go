package server

import (
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

// Of five voters one is dead and two have fast clocks. Only the log can tell a wiped node which two.
func TestDisputedClocksWaitForTheLog(t *testing.T) {
	const fast = 9 * time.Minute
	members := []ledger.Member{{Addr: "dead", Voter: true}}
	for addr, offset := range map[string]time.Duration{"wiped": 0, "sound": 0, "fast-1": fast, "fast-2": fast} {
		members = append(members, ledger.Member{Addr: addr, Voter: true, ClockKnown: true, ClockOffset: offset})
	}
	var c clocks
	for second := range 60 {
		c.hear(members, nil, false, clock.Now().Add(time.Duration(second)*time.Second))
	}
	if now, timed := c.now(); timed {
		t.Fatalf("without the log, the time was taken to be %v ahead", now.Sub(clock.Now()))
	}
	c.hear(members, map[string]time.Duration{"fast-1": fast, "fast-2": fast}, true, clock.Now())
	if now, timed := c.now(); !timed || now.Sub(clock.Now()).Abs() > time.Minute {
		t.Errorf("with the log, the time is known (%v) to be %v ahead", timed, now.Sub(clock.Now()))
	}
}

// Only one clock is wrong at a time: the first voter's is put right while it is down.
func TestASilentVotersOldClockHasNoVote(t *testing.T) {
	var c clocks
	voter := func(addr string, offset time.Duration) ledger.Member {
		return ledger.Member{Addr: addr, Voter: true, ClockKnown: true, ClockOffset: offset}
	}
	c.sawCut(clock.Now())
	logged := map[string]time.Duration{"a": time.Hour, "b": 0, "c": 0}
	c.hear([]ledger.Member{voter("a", time.Hour), voter("b", 0), voter("c", 0)}, logged, true, clock.Now())
	for second := range 5 {
		c.hear([]ledger.Member{{Addr: "a", Voter: true}, voter("b", time.Hour), voter("c", 0)}, logged, true, clock.Now().Add(time.Duration(second)*time.Second))
	}
	if now, timed := c.now(); !timed || now.Sub(clock.Now()).Abs() > time.Minute {
		t.Errorf("the time is known (%v) to be %v ahead", timed, now.Sub(clock.Now()))
	}
}

// The node leads, and one voter of three is dead. A daemon slews a machine's monotonic clock along with its wall clock.
func TestOneDriftingClockDoesNotMoveClusterTime(t *testing.T) {
	for name, rate := range map[string]struct{ own, ownWall, other float64 }{
		"the other is fast": {other: 0.08}, "the other is slow": {other: -0.08}, "the other creeps": {other: 0.003},
		"it is slewed fast": {own: 0.08}, "it is slewed slow": {own: -0.08}, "its wall clock is fast": {ownWall: 0.08},
	} {
		synctest.Test(t, func(t *testing.T) {
			var c clocks
			began, voters := clock.Now(), []string{"dead", "other", "own"}
			logged := map[string]time.Duration{"dead": 0, "other": 0, "own": 0}
			for range 4000 {
				passed := float64(clock.Now().Sub(began)) / (1 + rate.own)
				gained := func(rate float64) time.Duration { return time.Duration(rate * passed) }
				c.noteSlew(time.Hour + gained(rate.own))
				c.hear([]ledger.Member{
					{Addr: "dead", Voter: true},
					{Addr: "other", Voter: true, ClockKnown: true, ClockOffset: 5*time.Millisecond + gained(rate.other) - gained(rate.own)},
					{Addr: "own", Voter: true, ClockKnown: true, ClockOffset: gained(rate.ownWall)},
				}, logged, true, clock.Now())
				if drifted := c.keeper.Drifted(voters, logged); drifted != nil {
					logged = drifted
				}
				now, _ := c.now()
				if wrong := now.Sub(began) - gained(1); wrong.Abs() > 50*time.Millisecond {
					t.Fatalf("%s: after %v, cluster time is off by %v", name, gained(1), wrong)
				}
				c.sawCut(now)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

// The other voter has kept time, and is about to say that this one's clock is the wrong one.
func TestAStallUsesUpNoPatienceInATie(t *testing.T) {
	members := []ledger.Member{{Addr: "own", Voter: true, ClockKnown: true, ClockOffset: time.Hour}, {Addr: "other", Voter: true, ClockKnown: true}}
	var c clocks
	at := clock.Now()
	c.sawCut(at)
	timedAfter := func(d time.Duration) bool {
		at = at.Add(d)
		c.tick(at)
		c.hear(members, map[string]time.Duration{"own": 0, "other": 0}, true, at)
		_, timed := c.now()
		return timed
	}
	if timedAfter(0) || timedAfter(2*tiePatience) {
		t.Fatal("it broke the tie as it woke")
	}
	for began := at; !timedAfter(state.CutInterval / ticksPerCut); {
		if at.Sub(began) > tiePatience {
			t.Fatal("it never broke the tie")
		}
	}
}

// Three voters of five are heard, and no leader logs the step. Two clocks are a minority, and three are not.
func TestTwoClocksOfFiveDoNotMoveClusterTime(t *testing.T) {
	const h = time.Hour
	for steps, want := range map[[3]time.Duration]time.Duration{{h, h, 0}: 0, {-h, -h, 0}: 0, {h, 2 * h, 0}: 0, {h, -h, 0}: 0, {h, h, h}: h} {
		var c clocks
		began := clock.Now()
		c.sawCut(began)
		members := []ledger.Member{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}, {Addr: "d"}, {Addr: "e"}}
		logged := map[string]time.Duration{"a": 0, "b": 0, "c": 0, "d": 0, "e": 0}
		for second := range 60 {
			for i := range members {
				m := &members[i]
				m.Voter, m.ClockKnown = true, second < 5 || i < len(steps)
				if second >= 10 && i < len(steps) {
					m.ClockOffset = steps[i]
				}
			}
			c.hear(members, logged, true, began.Add(time.Duration(second)*time.Second))
		}
		if now, _ := c.keeper.Median(began); (now.Sub(began) - want).Abs() > time.Second {
			t.Errorf("steps of %v moved the time by %v", steps, now.Sub(began))
		}
	}
}

func TestAGuessFromASlowClockKeepsRunning(t *testing.T) {
	var c clocks
	logged := clock.Now()
	slow := logged.Add(-time.Hour)
	for _, since := range []time.Duration{0, 10 * time.Second, 2 * time.Hour} {
		if got := c.notBefore(slow.Add(since), logged).Sub(logged); got != since {
			t.Errorf("after %v, the guess is %v past the log", since, got)
		}
	}
}
