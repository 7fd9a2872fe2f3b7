//go:build long

package accuracy

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestARepairClearsBesideASickAgent(t *testing.T) {
	t.Parallel()
	sick := object{"at_s": 55, "kind": "agent_loss", "agent": "198.18.0.1", "loss": 0.4}
	events := []object{lossy(40, 70, "m1-n1", 0.3, 0), sick, lossy(15, 0, "m3-n3", 0.03, 0)}
	check(t, ending{links: plain, events: events, from: 100, to: 102, want: func(vs []verdict.Verdict) bool {
		return slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Cleared && len(v.Links) > 0 })
	}}.run(t))
}

// Replies that crossed the dead link would all be lost, so a tenth is no echo of it.
func TestLossThatEasesBesideADeadLinkKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	events := []object{lossy(15, 0, "m3-n3", 1, 0), lossy(35, 65, "m1-n1", 0.5, 0), lossy(65, 0, "m1-n1", 0.1, 0.25)}
	check(t, ending{links: plain, events: events, from: 64, to: 115, want: func(vs []verdict.Verdict) bool {
		return len(vs) > 1 && someOpen(vs[:1]) && someOpen(vs[1:])
	}}.run(t))
}
