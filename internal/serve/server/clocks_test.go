package server

import (
	"testing"
	"time"

	"hopscope/internal/ledger"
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
