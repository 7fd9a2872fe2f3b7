package incident

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

func TestADelayIsOnItsOldWaysUntilTracesShowOthers(t *testing.T) {
	for name, c := range map[string]struct {
		// timed is 0 if the hop that differs in so many of two witnesses' new traces had been a guess.
		timed  time.Duration
		differ int
		want   bool
	}{
		"no trace differs":      {time.Millisecond, 0, true},
		"guesses are put right": {0, 2, true},
		"one flow moves":        {time.Millisecond, 1, true},
		"both move":             {time.Millisecond, 2, false},
	} {
		b := newBench(1, 1, 150*time.Millisecond, during(1e6, 1))
		g := b.unplace()
		g.Members = g.Members[:2]
		for _, w := range g.Members {
			w.HopRTTsMs = nil // The bench serves one pin for each flow.
		}
		b.until(30)
		for _, w := range g.Members[:c.differ] {
			w.Flow.Hops[0].RTT = c.timed
			f := *w.Flow
			f.Since, f.Moved, f.Hops = b.Now, true, []seam.Hop{{Addr: netip.MustParseAddr("192.0.2.9"), Fresh: true}, f.Hops[1]}
			b.flows[f.Key()] = &f
		}
		if b.until(120); b.Incidents[0].OnOldWays() != c.want {
			t.Errorf("%s: it is on its old ways: %v", name, !c.want)
		}
	}
}
