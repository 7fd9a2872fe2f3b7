package lab

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestEgressesMakeNoLossAtHostsThatRationTheirErrors(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "")
	sc.DurationS = 80
	for i := range sc.Prefixes {
		sc.Prefixes[i].Answers, sc.Prefixes[i].AskerRate = scenario.Prohibited, 1
	}
	var sent, lost int
	_, err := Virtual{Scenario: sc, Tap: func(b *evidence.Batch) error {
		for _, p := range b.Probes {
			sent += int(p.Sent)
			lost += int(p.Sent) - len(p.RTTs)
		}
		return nil
	}}.Run(t.Context())
	if err != nil || sent < len(sc.Prefixes)*int(sc.DurationS) || lost > sent/200 {
		t.Errorf("%d of %d probes count as lost: %v", lost, sent, err)
	}
}

func TestAnAgentWithNoClusterKeepsToItsRateForATargetByAllItsWaysOut(t *testing.T) {
	t.Parallel()
	const from, until, promised = 100, 130, 2
	sc := twoProviders(t, "")
	sc.DurationS = until
	var sent atomic.Int64
	_, err := Virtual{Scenario: sc, Down: func(second float64) bool { return second > 20 }, Sent: func(agent int, at clock.Time, packet []byte) {
		const reaches = 32 // Traces have lower TTLs.
		if agent == 0 && at.Sub(VirtualStart).Seconds() > from && packet[8] >= reaches && netip.AddrFrom4([4]byte(packet[16:])) == sc.Prefixes[0].Target {
			sent.Add(1)
		}
	}}.Run(t.Context())
	if rate := float64(sent.Load()) / (until - from); err != nil || rate == 0 || rate > 1.1*promised {
		t.Errorf("it sends %.1f a second: %v", rate, err)
	}
}
