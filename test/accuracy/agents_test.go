//go:build long

package accuracy

import (
	"net/netip"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/agent/packet"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestAPeerOnAnAgentsOwnListGetsNoPacketAndNoVerdict(t *testing.T) {
	t.Parallel()
	const strict, restartAt, settledAt = 0, 40, 60
	sc := ending{links: plain, to: 130}.scenario(t)
	agents := sc.Agents()
	own, others := agents[strict].Addrs[0], netip.MustParsePrefix("198.18.0.0/16")
	var calledBefore, calledAfter, forbidden int
	run := lab.Virtual{Scenario: sc, Cores: 1, Restart: func(second float64, i int, config *agent.Config) bool {
		config.Forbidden = []netip.Prefix{others}
		return i == strict && second == restartAt
	}}
	run.Sent = func(i int, at clock.Time, b []byte) {
		var p packet.Packet
		check(t, p.Parse(b))
		switch second := at.Sub(lab.VirtualStart).Seconds(); {
		case i == strict && second > restartAt+1 && others.Contains(p.Flow.Dst):
			forbidden++
		case p.Flow.Dst != own || p.Flow.DstPort != agent.DefaultReflectPort:
		case second < restartAt:
			calledBefore++
		case second > settledAt:
			calledAfter++
		}
	}
	var opened bool
	run.Answered = func(a verdict.Answer) { opened = opened || len(a.Verdicts) > 0 }
	told := narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); opened {
		t.Errorf("a well network got a verdict:%s", told)
	}
	if forbidden > 0 || calledBefore == 0 || calledAfter > 0 {
		t.Errorf(pooled.Broken+": it sent %d forbidden packets, and was called %d times before and %d after", forbidden, calledBefore, calledAfter)
	}
}
