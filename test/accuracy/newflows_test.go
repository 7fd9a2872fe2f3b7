//go:build long

package accuracy

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// missedAfterNewFlows has a site's only agent replace its flows at 50 s, shortly before its uplink loses 30%.
func missedAfterNewFlows(t *testing.T, renumbered bool, lossAt float64, later uint64) error {
	t.Helper()
	const replacedAt, dueAt = 50, 90
	sc := ending{links: plain, events: []object{lossy(lossAt, 0, "s0-a", 0.3, 0)}, to: 110, later: later}.scenario(t)
	sc.Sites = sc.Sites[:3]
	for i := range sc.Sites {
		sc.Sites[i].Agents = sc.Sites[i].Agents[:1]
	}
	old, next := sc.Sites[0].Agents[0], netip.MustParseAddr("198.18.0.77")
	// The emulator takes these for an agent's second addresses, of either version.
	sc.Sites[0].Agents6 = []netip.Addr{next}
	held, missed := old, false
	run := lab.Virtual{Scenario: sc, Cores: 1, Restart: func(second float64, i int, config *agent.Config) bool {
		if renumbered && second == replacedAt {
			held = next
		}
		config.Addrs = []netip.Addr{old}
		config.Source, config.Holds = func(netip.Addr) netip.Addr { return held }, func(addr netip.Addr) bool { return addr == held }
		return i == 0 && (second == 0 || !renumbered && second == replacedAt)
	}}
	run.Answered = func(a verdict.Answer) {
		missed = missed || a.Watermark.Sub(lab.VirtualStart).Seconds() >= dueAt && !someOpen(a.Verdicts)
	}
	told := narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); missed {
		return fmt.Errorf("30%% loss since %.0f s has no verdict after %d s:%s", lossAt, dueAt, told)
	}
	return nil
}

func TestLossSoonAfterAnAgentReplacesItsFlowsIsShown(t *testing.T) {
	t.Parallel()
	for name, renumbered := range map[string]bool{"it restarts": false, "its host is renumbered": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, missedAfterNewFlows(t, renumbered, 58, 0))
		})
	}
}

// About 1 seed in 16 shows it, and any change to the solver's probing moves which.
func TestKnownLossJustAfterARestartHasNoVerdict(t *testing.T) {
	t.Parallel()
	var wrong error
	for _, later := range []uint64{16, 32, 33} {
		wrong = errors.Join(wrong, missedAfterNewFlows(t, false, 52, later))
	}
	knownbug.MayShow(t, `30% loss since 52 s has no verdict`, wrong)
}
