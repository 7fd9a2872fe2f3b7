package server

import (
	"strings"
	"testing"

	"hopscope/internal/base/memory"
	"hopscope/internal/model/api"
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
