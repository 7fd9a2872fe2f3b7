package incident

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

// The map is rebuilt with the delay in every usual round trip, on paths that agents restate as old.
func TestADelayFromTheFirstReleaseClearsOnlyWithItsRepair(t *testing.T) {
	const added, upgrade, repair = 60 * time.Millisecond, 30, 150
	for seed := range uint64(20) {
		b := newBench(seed, 1, added, during(repair, 1))
		old := verdict.Verdict{
			ID: "v-1", State: verdict.Named, Symptom: verdict.Delay, Since: start, Watermark: at(upgrade), AddedDelayMs: 60,
			Place: verdict.Place{Scope: verdict.ScopeReturnPath, Sites: []string{"site"}}, Evidence: &verdict.Evidence{To: at(upgrade - 1)},
		}
		for _, w := range b.Incidents[0].Groups[0].Members {
			f := w.Flow
			f.Since, f.Usual = at(-600), 20*time.Millisecond+added
			old.Evidence.Flows = append(old.Evidence.Flows, verdict.FlowEvidence{
				Agent: f.Agent, Site: f.Site, Proto: "tcp", Crosses: true, Path: verdict.Hops{near, far}, PathSince: f.Since, Sent: 10, Bad: 10,
				Src: netip.AddrPortFrom(f.Tuple.Src, f.Tuple.SrcPort), Dst: netip.AddrPortFrom(f.Tuple.Dst, f.Tuple.DstPort),
			})
		}
		if b.Adopt([]verdict.Verdict{old}, at(upgrade)); b.Incidents[0].Verdict.Measured != old.Evidence.To {
			t.Fatal("it does not say when it was last measured")
		}
		if v := b.until(repair); !v.Open() {
			t.Fatalf("seed %d: it is %s at %v", seed, v.State, b.Now.Sub(start))
		}
		if v := b.until(repair + 60); v.State != verdict.Cleared {
			t.Fatalf("seed %d: it is %s a minute after the repair", seed, v.State)
		}
	}
}
