package agent

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

var demanded = netip.MustParsePrefix("203.0.113.0/24")

// demandRig counts what an agent sends once it has been asked for a trace.
type demandRig struct {
	*rig
	all, traced int
	results     []string
}

func newDemandRig(t *testing.T, answered bool) *demandRig {
	r := &demandRig{rig: newRig(t, 40, 30*time.Second)}
	r.send = func(at clock.Time, b []byte) bool {
		var p packet.Packet
		if r.all++; p.Parse(b) == nil && demanded.Contains(p.Flow.Dst) {
			if r.traced++; !answered {
				return true
			}
		}
		return r.network.Send(at, b)
	}
	r.cluster.update.Assignment = &plan.Assignment{Version: 1}
	r.cluster.stats.Trace = &uplink.Trace{TraceOrder: api.TraceOrder{ID: "t", Target: demanded, Lasts: 15 * time.Second}, Report: func(result any) {
		text, _ := json.Marshal(result)
		r.results = append(r.results, string(text))
	}}
	return r
}

func TestATraceOnDemandRunsOnceWithinTheAgentsRate(t *testing.T) {
	for answered, want := range map[bool]string{true: `"reached"`, false: `"no_answer"`} {
		r := newDemandRig(t, answered)
		if r.run(t, 10*time.Second); r.all > 400 || r.all < 350 || r.traced < 10 {
			t.Errorf("%d packets in 10 s, of which %d were the trace's", r.all, r.traced)
		}
		if r.run(t, 30*time.Second); len(r.results) != 1 || !strings.Contains(r.results[0], want) {
			t.Errorf("got %v", r.results)
		}
		if r.cluster.lost > 0 || slices.ContainsFunc(r.core.flows.list, func(f *flow) bool { return demanded.Contains(f.key.Dst) }) {
			t.Error("the trace has become evidence")
		}
	}
}

func TestATraceOnDemandStopsOnceItsTargetIsForbidden(t *testing.T) {
	r := newDemandRig(t, false)
	r.run(t, time.Second)
	r.core.Apply(r.now, plan.Update{Assignment: &plan.Assignment{Version: 2, Forbidden: []netip.Prefix{demanded}}})
	before := r.traced
	if r.run(t, 20*time.Second); before == 0 || r.traced != before || len(r.results) != 1 || !strings.Contains(r.results[0], `"forbidden"`) {
		t.Errorf("%d packets became %d, with %v", before, r.traced, r.results)
	}
}

func TestATraceOnDemandSparesItsTargetAndEndsWithItsOrder(t *testing.T) {
	r := newDemandRig(t, true)
	r.core.cfg.Rate, r.cluster.stats.Trace.Target = DefaultRate, netip.MustParsePrefix("203.0.113.1/32")
	if r.run(t, 2*time.Second); r.traced == 0 || r.traced > 2*demandTargetRate {
		t.Errorf("%d packets reached the target in 2 s", r.traced)
	}
	r = newDemandRig(t, false)
	r.run(t, time.Second)
	r.cluster.stats.Trace = nil
	if r.run(t, 7*time.Second); r.demand.survey != nil || len(r.results) > 0 {
		t.Errorf("it went on, to %v", r.results)
	}
}
