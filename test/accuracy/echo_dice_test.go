//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/sweep"
)

// Only replies cross the faulty link, and a policer lies beside it. Each case is the same network with other dice.
func TestALossyWayBackBesideAPolicerGetsNoLinkNamed(t *testing.T) {
	t.Parallel()
	for cause, dice := range map[string]uint64{"many trials of one echo": 3, "the echo's proof covers the policer": 10} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			net, err := gen.Realistic.New("chain", "tiny", 43020)
			check(t, err)
			net.Seed += 7919 * dice
			var results []*sweep.Result
			check(t, sweep.Run(t.Context(), sweep.Config{
				Network: func(int) (*scenario.Scenario, error) { return net.Scenario, nil }, Networks: 1,
				Where: []string{"links"}, Kind: "loss", Only: "link:l50:r27", WarmS: 30, AfterS: 20, Jobs: 1,
			}, func(r *sweep.Result) { results = append(results, r) }))
			check(t, wrongClaims(results[0].Problems()))
		})
	}
}
