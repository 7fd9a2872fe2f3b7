package solve_test

import (
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/model/evidence"
	"hopscope/internal/solve"
)

// The emulator's hosts refuse nothing by its size, so the replies are taken out of the batches.
func TestATargetThatBeginsToDropPaddedProbesGetsNoVerdict(t *testing.T) {
	t.Parallel()
	var n network
	for _, line := range []string{"agents 1", "targets 4", "path s0,s1,s2 in w0,w1,w2,w3 mid d0,d1,d2,d3"} {
		n.read(t, strings.Fields(line))
	}
	for seed := range *seeds {
		sc := n.scenario(t, 1+seed, 70)
		type ref struct {
			agent string
			evidence.Ref
		}
		dropped, lost := map[ref]bool{}, 0
		run := lab.Virtual{Scenario: sc, Cores: 1, Tap: func(b *evidence.Batch) error {
			for _, def := range b.Flows {
				dropped[ref{b.ID.Agent, def.Ref}] = def.Flow.Size != 0 && def.Flow.Dst == sc.Prefixes[4].Target
			}
			for i := range b.Probes {
				if p := &b.Probes[i]; p.TTL == 0 && dropped[ref{b.ID.Agent, p.Flow}] && p.Time.Sub(lab.VirtualStart).Seconds() > 30 {
					p.RTTs, lost = nil, lost+1
				}
			}
			return nil
		}}
		run.Solver = func() engine.Solver {
			solver := solve.New(solve.Defaults())
			if *looks {
				solver.Log = func(line string) { t.Log(line) }
			}
			return solver
		}
		result, err := run.Run(t.Context())
		if err != nil || lost == 0 {
			t.Fatal(lost, err)
		}
		for _, line := range result.History.Lines {
			for _, v := range line.Verdicts {
				t.Errorf("seed %d, at %.0f s: %s %s", sc.Seed, line.AtS, v.State, v.Reason)
			}
		}
	}
}
