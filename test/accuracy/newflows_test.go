//go:build long

package accuracy

import (
	"net/netip"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

func TestLossSoonAfterAnAgentReplacesItsFlowsIsShown(t *testing.T) {
	t.Parallel()
	const replacedAt, lossAt, dueAt = 50, 58, 90
	for name, renumbered := range map[string]bool{"it restarts": false, "its host is renumbered": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := ending{links: plain, events: []object{lossy(lossAt, 0, "s0-a", 0.3, 0)}, to: 110}.scenario(t)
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
				t.Errorf("30%% loss since %d s has no verdict after %d s:%s", lossAt, dueAt, told)
			}
		})
	}
}
