package agent

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestAFirewallThatPassesAChallengeMakesLoss(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, router        string
		answers             scenario.Answers
		shorter, leastBytes int
		rejecter
	}{
		{name: "only padded SYNs", router: "j2", shorter: 3, leastBytes: 200},
		{name: "mute, and no trace shows it", router: "j2", answers: pingless, rejecter: rejecter{early: true, mute: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20) {
				w := firewallWorld(t, seed, c.answers, c.shorter)
				a := w.start(0)
				pass := a.send
				c.from, c.until = 20, 61
				w.rejectIn(a, c.router, c.rejecter)
				reject := a.send
				a.send = func(at clock.Time, b []byte) bool { return len(b) > c.leastBytes && reject(at, b) || pass(at, b) }
				w.runUntil(80)
				_, early := a.tally(0, 20)
				after, late := a.tally(67, 80)
				if sent, lost := a.tallyOf(45, 60, evidence.Large.Has); sent == 0 || lost < sent || after == 0 || early+late > 0 {
					t.Errorf("seed %d: %d of %d rejected probes count as answered; %d were lost before, and %d of %d after", seed, sent-lost, sent, early, late, after)
				}
			}
		})
	}
}

func TestATargetThatMayBeItsLastRouterIsNotWatchedAndSaysSo(t *testing.T) {
	t.Parallel()
	// A host that begins to drop all but TCP sends just what a mute firewall does, if it seems as near as its last router.
	for shorter, watched := range []bool{true, false} {
		for _, answers := range []scenario.Answers{0, pingless} {
			w := firewallWorld(t, 1, answers, shorter)
			a := w.start(0)
			send := a.send
			a.send = func(at clock.Time, b []byte) bool {
				var p packet.Packet
				return at > second(20) && at < second(60) && p.Parse(b) == nil && p.Flow.Proto != evidence.TCP || send(at, b)
			}
			w.runUntil(60)
			said := slices.ContainsFunc(a.Caveats(), func(s string) bool { return strings.Contains(s, "not watched") })
			w.runUntil(80)
			during, _ := a.tally(45, 59)
			after, _ := a.tally(65, 80)
			if _, lost := a.tally(0, 80); lost > 0 || after == 0 || (during > 0) != watched || said == watched {
				t.Errorf("back %d shorter, answers %v: %d lost, %d results meanwhile and %d after; it said so: %v", shorter, answers, lost, during, after, said)
			}
			a.requireAccounted(t)
		}
	}
}

func TestAuditsAreASmallPartOfATargetsLease(t *testing.T) {
	t.Parallel()
	w := firewallWorld(t, 1, 0, 1)
	a := w.start(0)
	w.runUntil(20)
	coverage := generous()
	coverage.TargetRate = 0.1
	a.Apply(w.now, plan.Update{Coverage: coverage})
	log := a.log()
	w.runUntil(420)
	leased := int(400*coverage.TargetRate) * len(w.sc.Prefixes)
	if pings := count(log, 20, 420, func(p sentPacket) bool { return p.flow.Proto == evidence.ICMP }); pings == 0 || pings > leased/8 {
		t.Errorf("%d pings beside %d leased probes", pings, leased)
	}
}

func TestAHostThatFiltersPingsShowsLossOnlyOnceItIsDead(t *testing.T) {
	t.Parallel()
	for _, rejects := range []bool{true, false} {
		w := firewallWorld(t, 1, 0, 1)
		a := w.start(0)
		send := a.send
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			if at > second(60) || at < second(20) || p.Parse(b) != nil || p.Flow.Proto == evidence.TCP {
				return at > second(60) || send(at, b)
			}
			if rejects {
				w.deliver(at.Add(testTick), packet.AppendError(nil, packet.PortUnreachable, p.Flow.Dst, a.flows.list[0].usualReplyTTL, p.Raw, nil))
			}
			return true
		}
		w.runUntil(80)
		_, early := a.tally(0, 60)
		if sent, lost := a.tally(70, 80); early > 0 || sent == 0 || lost < sent {
			t.Errorf("rejects is %v: %d were lost while it lived, and %d of %d after", rejects, early, lost, sent)
		}
	}
}

// It sends just what a host that rejects pings does.
func TestKnownALastRouterThatForgesErrorsAtTheTargetsDistanceIsBelieved(t *testing.T) {
	t.Parallel()
	w := firewallWorld(t, 1, 0, 1)
	a := w.start(0)
	w.rejectIn(a, "j3", rejecter{from: 20, forges: true})
	w.runUntil(60)
	var wrong error
	if sent, lost := a.tally(45, 60); lost < sent {
		wrong = fmt.Errorf("%d rejected probes count as answered", sent-lost)
	}
	knownbug.Shows(t, `\d+ rejected probes count as answered`, wrong)
}

// One that passes TCP to a host as near as itself gives the same replies as one that resets it.
func TestALastRouterThatRejectsPingsLeavesItsTargetsUnwatched(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		passesTCP, further := seed%2 == 0, seed/2%2
		w := firewallWorld(t, seed, []scenario.Answers{0, pingless}[further], 1+int(further))
		a := w.start(0)
		pass := a.send
		w.rejectIn(a, "j3", rejecter{from: 20, until: 61})
		reject := a.send
		a.send = func(at clock.Time, b []byte) bool {
			return passesTCP && evidence.Proto(b[9]) == evidence.TCP && pass(at, b) || reject(at, b)
		}
		w.runUntil(80)
		during, _ := a.tally(45, 60)
		after, _ := a.tally(67, 80)
		if _, lost := a.tally(0, 80); during+lost > 0 || after == 0 {
			t.Errorf("seed %d: %d lost, %d results meanwhile and %d after", seed, lost, during, after)
		}
	}
}

func TestAFirewallWhoseWayBackGrowsIsNotTakenForTheHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, router string
		answers      scenario.Answers
		rejecter
	}{
		{"mute, and no trace shows it", "j2", pingless, rejecter{early: true, mute: true}},
		{"in transit", "j2", 0, rejecter{}},
		{"the last router", "j3", 0, rejecter{}},
		{"a mute last router", "j3", pingless, rejecter{mute: true}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				w, longer := firewallWorld(t, seed, c.answers, 0), 1+int(seed%3)
				a, r := w.start(0), c.rejecter
				r.from, r.until = 20, 60
				w.rejectIn(a, c.router, r)
				r.from, r.until, r.initialTTL = 60, 100, uint8(64-longer)
				w.rejectIn(a, c.router, r)
				w.runUntil(60)
				w.changeWaysBack(0, longer)
				w.runUntil(120)
				after, late := a.tally(108, 120)
				if sent, lost := a.tally(85, 99); sent == 0 || lost < sent || after == 0 || late > 0 {
					t.Errorf("seed %d: %d of %d rejected probes count as answered, and %d of %d were lost after", seed, sent-lost, sent, late, after)
				}
			}
		})
	}
}
