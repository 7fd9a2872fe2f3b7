package server

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/base/memory"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

func TestAnAuditEndsBeforeItFillsTheNode(t *testing.T) {
	for limit, problems := range map[memory.Size]int{1: 1, 1 << 40: 0} {
		t.Run(limit.String(), func(t *testing.T) {
			c := startCluster(t, 1, Config{Memory: memory.New(limit)})
			c.settle()
			var report api.Audit
			c[0].auditLog(t.Context(), &report, func() {})
			if len(report.Problems) != problems || problems > 0 && !strings.Contains(report.Problems[0], "--memory-limit") {
				t.Errorf("with a limit of %v it found %q", limit, report.Problems)
			}
		})
	}
}

// A node forgets at a restart which links it has seen, and nearly every batch has a trace.
func TestAFullNodeTakesResultsOnKnownFlowsThoughTheyComeWithATrace(t *testing.T) {
	c := startCluster(t, 1, Config{})
	traced := func(seq uint64) *evidence.Batch {
		b := testBatch("ams", seq, 0)
		b.Traces = []evidence.Trace{{Time: clock.Now(), Hops: []evidence.Hop{{TTL: 1, Addr: netip.MustParseAddr("198.18.5.1")}}}}
		return b
	}
	c.do(post(traced(1)), nil)
	c[0].stop()
	c[0].settings.Memory = memory.New(1)
	c.start().settle()

	known := traced(2)
	known.Flows = nil
	if err := c.try(post(known), nil); err != nil {
		t.Errorf("results on a known flow: %v", err)
	}
	other := traced(3)
	other.Flows[0].Flow.SrcPort++
	if err := c.try(post(other), nil); codeOf(err) != api.Throttled {
		t.Errorf("a new flow: %v", err)
	}
}
