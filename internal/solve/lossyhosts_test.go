package solve

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

func TestAHostThatWasAlwaysLossyKeepsNoTrialAndIsExcusedUntilItChanges(t *testing.T) {
	for later, excused := range map[uint32]bool{0: false, 2: true, 3: true, 20: false} {
		s, flow := New(Defaults()), &seam.Flow{Live: true}
		flow.Tuple.Dst = netip.MustParseAddr("192.0.2.1")
		host := place{Kind: target, Far: flow.Tuple.Dst}
		faulty := &trial{Live: true, Suspect: place{Kind: target, Far: host.Far.Next()}, Finding: finding{Kind: atEnd, Final: true}}
		s.Trials = []*trial{faulty, {Live: true, Suspect: host, Finding: finding{Kind: atEnd, Quiet: true, Final: true}}}
		lose := func(each uint32, seconds int) {
			for range seconds {
				s.Now = s.Now.Add(time.Second)
				s.baselineHosts(&seam.Cut{Reports: []seam.Report{{Harm: []seam.Harm{{Flow: flow, Lost: each, Weight: 1}}}}}, 1)
				s.Trials = slices.DeleteFunc(s.Trials, func(t *trial) bool { return t.end != notYet })
			}
		}
		if lose(2, 70); !slices.Equal(s.Trials, []*trial{faulty}) || !s.Lossy.explain(loss, flow) || s.Lossy.explain(delay, flow) {
			t.Fatalf("%d trials and the baselines %+v are left", len(s.Trials), s.Lossy)
		}
		if lose(later, 10); s.Lossy.explain(loss, flow) != excused {
			t.Errorf("after 2 lost probes a second, %d are excused: %v", later, !excused)
		}
	}
}
