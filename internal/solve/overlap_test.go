package solve

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A host's trial can move to an outage of the link before it, and then heal with that link.
func TestOnlyARepairAtTheHostEndsItsVerdict(t *testing.T) {
	host, link := place{Kind: target, Far: netip.MustParseAddr("10.1.3.1")}, place{Kind: arrival, Far: netip.MustParseAddr("100.64.0.1")}
	for healed, ends := range map[place]bool{host: true, link: false} {
		s, now := New(Defaults()), clock.FromSeconds(1.8e9)
		s.Step(&seam.Cut{Now: now, Globals: new(seam.Globals)})
		in := &incident{ID: 1, Holds: []place{host}, Verdict: verdict.Verdict{State: verdict.Named}}
		healing := &trial{Suspect: healed, Incident: in.ID, Live: true, end: hasHealed}
		healing.Finding.Holds, healing.Finding.Ended, healing.Finding.Measured = []place{healed}, now, now.Add(-time.Second)
		s.Incidents, s.Trials = []*incident{in}, []*trial{healing}
		if s.conclude(); (in.Verdict.Ended != 0) != ends {
			t.Errorf("after a repair of %v, the host's verdict has the end %v", healed, in.Verdict.Ended)
		}
	}
}
