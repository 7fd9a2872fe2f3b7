package agent

import (
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent/packet"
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
		{name: "the last router", router: "j3", shorter: 1},
		{name: "the last router forges errors", router: "j3", shorter: 1, rejecter: rejecter{forges: true}},
		{name: "the last router seems further", router: "j3", shorter: 2, answers: pingless},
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
