package incident

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestADrainThatTheFirstTracesMissIsNoRepair(t *testing.T) {
	const drain = 40
	for name, arrange := range map[string]func(*bench){
		"the first to be traced seem to stay": func(b *bench) {
			b.unseenMove = func(flow int) bool { return flow > 0 && flow < tracedAtOnce }
			b.slowTrace = func(second float64, flow int) bool { return second < drain+15 && flow >= tracedAtOnce }
		},
		"a parallel link into one address is longer": func(b *bench) {
			b.unseenMove = func(int) bool { return true }
			b.world.Router = func(a netip.Addr) seam.Router { return seam.Router{ID: a, Kin: a, Answers: seam.ByOneAddress} }
			b.bend = func(second float64, _ int, c *seam.Count) {
				if second > drain {
					c.RTT += 2 * time.Millisecond
				}
			}
		},
	} {
		for seed := range uint64(20) {
			b := newBench(seed, 0.1, 0, during(1e6, 0.1))
			b.drained = func(second float64) bool { return second > drain }
			arrange(b)
			if v := b.until(drain + 30); v.ReasonCode != verdict.Drained {
				t.Errorf("%s, seed %d: it is %s %s", name, seed, v.State, v.ReasonCode)
			}
		}
	}
}
