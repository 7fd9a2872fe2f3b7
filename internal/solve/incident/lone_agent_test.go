package incident

import (
	"slices"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Every witness's flow ends, as behind a filter on the probe port, and one agent has new ones before the rest.
func TestTheFirstAgentWithNewFlowsDoesNotEndTheSearchForWitnesses(t *testing.T) {
	const newPorts = 1000
	for seed := range uint64(20) {
		b := newBench(seed, 0.3, 0, during(10, 0.3))
		in := b.Incidents[0]
		old, port := slices.Clone(in.Groups[0].Members), uint16(newPorts)
		offer := func(like *witness, count int) {
			var flows []*seam.Flow
			for range count {
				f := *like.Flow
				port++
				f.ID, f.Tuple.SrcPort = seam.FlowID(port), port
				b.flows[f.Key()], flows = &f, append(flows, &f)
			}
			in.Offer(flows, &b.world, b.Now)
		}
		b.bend = func(second float64, flow int, c *seam.Count) {
			if second > 10 && flow < newPorts {
				c.Sent = 0
			}
		}
		b.until(40)
		offer(old[0], MostWitnesses)
		for second := 45.0; second < 150; second += 5 {
			if b.until(second); len(in.Searches(b.Now)) > 0 {
				offer(old[1], 4)
			}
		}
		if v := in.Verdict; v.State != verdict.Cleared {
			t.Errorf("seed %d: it is %s: %s", seed, v.State, v.Reason)
		}
	}
}
