package server

import (
	"strings"
	"testing"

	"hopscope/internal/base/memory"
	"hopscope/internal/model/api"
	"hopscope/internal/tier"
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

func TestAFullNodeTakesEveryBatchAndSaysThatItIsShort(t *testing.T) {
	c := startCluster(t, 1, Config{Memory: memory.New(1)})
	eventually(t, "the log to hold the shortage", func() (short bool) {
		c[0].host.Inspect(func(b *tier.Book) { short = b.Short() != 0 })
		return short
	})
	c.do(post(testBatch("ams", 1, 0)), nil)
	mixed := testBatch("ams", 2, 0)
	mixed.Flows[0].Ref, mixed.Flows[0].Flow.SrcPort = 1, 1
	c.do(post(mixed), nil)
	if status := c.settle(); status.ResultsCounted != 20 || status.ResultsUnplaced != 0 {
		t.Errorf("%d results are counted, and %d unplaced", status.ResultsCounted, status.ResultsUnplaced)
	}
	var metrics []byte
	if c.do(get("/metrics"), &metrics); !strings.Contains(string(metrics), "hopscope_memory_short 1") {
		t.Error("its metrics do not say that it is short")
	}
	if err := c[0].memoryForImports(); codeOf(err) != api.Throttled {
		t.Errorf("an import gets %v", err)
	}
}

func TestWorkThatWasOnlyAskedForEndsAt75PercentOfMemory(t *testing.T) {
	for _, share := range []float64{0.73, 0.77} {
		budget := memory.New(memory.Size(float64(memory.New(1).Use().Kept()) / share))
		n := &Node{config: Config{Memory: budget}}
		ctx, done := n.whileMemoryLasts(t.Context())
		// The heap may have changed between the two measurements.
		if ended := ctx.Err() != nil; ended != (budget.Share() >= 0.75) {
			t.Errorf("at %.3f, ended is %v", budget.Share(), ended)
		}
		done()
	}
}
