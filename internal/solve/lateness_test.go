package solve

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestATraceFromJustBeforeADelayMakesNoLateReplyTimely(t *testing.T) {
	const ms = time.Millisecond
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }
	// The delay is 150 ms, on the second link. Without it the far router is 20 ms away, and the target 30.
	flow := func(since float64, first byte, far time.Duration) *seam.Flow {
		return &seam.Flow{Site: "site", Since: clock.FromSeconds(since), Usual: 30 * ms, Hops: []seam.Hop{
			{Addr: addr(first), RTT: 5 * ms, Fresh: true}, {Addr: addr(2), RTT: 10 * ms, Fresh: true}, {Addr: addr(3), RTT: far, Fresh: true},
		}}
	}
	for name, c := range map[string]struct {
		since    float64
		far, rtt time.Duration
		want     count
	}{
		"traced just before, and late":   {102, 20 * ms, 180 * ms, count{}},
		"traced under it, and late":      {102, 170 * ms, 180 * ms, count{1, 1}},
		"traced just before, and spared": {102, 20 * ms, 30 * ms, count{1, 0}},
		"a far target, after the repair": {200, 20 * ms, 180 * ms, count{1, 0}},
	} {
		for way, first := range map[string]byte{"an old way": 1, "a new way": 7} {
			tr := &trial{Symptom: delay, Excess: 150 * ms, Onset: clock.FromSeconds(92), Began: period{clock.FromSeconds(92), clock.FromSeconds(100), clock.FromSeconds(104)}}
			tr.Finding = finding{Kind: inNetwork, Place: verdict.Place{Links: []verdict.Link{{Near: addr(2), Far: addr(3)}}}}
			tr.usual(flow(10, 1, 20*ms))
			m := &member{Flow: flow(c.since, first, c.far)}
			if got := tr.lateness(m, &seam.Count{At: m.Flow.Since.Add(time.Second), Sent: 1, RTT: c.rtt}); got != c.want {
				t.Errorf("%s, on %s: %v", name, way, got)
			}
		}
	}
}
