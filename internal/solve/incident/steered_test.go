package incident

import (
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Most witnesses are steered away at once. The rest get four probes a second, too few to give the loss a size, but show that it goes on.
func TestAFewProbesThatOutlastASteeringShowTheRepair(t *testing.T) {
	const stay, repairS = 20, 60
	for seed := range uint64(20) {
		b := newBench(seed, 0.1, 0, func(second float64, flow int) float64 {
			if flow >= stay {
				return 0
			}
			return during(repairS, 0.1)(second, flow)
		})
		b.bend = func(second float64, flow int, c *seam.Count) {
			if second < repairS+20 {
				c.Sent = b.lose(1, 0.1)
				c.Lost = b.lose(c.Sent, b.bad(second, flow))
			}
		}
		b.steered = func(flow int) bool { return flow >= stay }
		for key, f := range b.flows {
			if b.steered(int(key.Tuple.SrcPort)) {
				moved := *f
				moved.Since, moved.Hops = at(0.5), []seam.Hop{f.Hops[0], {Addr: detour, Fresh: true}}
				b.flows[key] = &moved
			}
		}
		if v := b.until(repairS + 90); v.State != verdict.Cleared || b.Now < at(repairS) {
			t.Errorf("seed %d, after %v: %s %s", seed, b.Now.Sub(start), v.State, v.ReasonCode)
		}
	}
}
