package state

import (
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/plan"
)

// From second 10 on, a sender's batches come 90 s after their stamps, and so do its requests.
// Either its clock stepped back and it sends a backlog at the pace of its making, or its machine stood still.
func TestABacklogThatIsSentAtItsOwnPaceIsOldUnlessItsSenderWouldMarkIt(t *testing.T) {
	for version, want := range map[string]time.Duration{"": 0, "1.0": 90 * time.Second} {
		s := New()
		for second := range 120 {
			stamp, now := at(float64(second)), at(float64(second+90*min(second/10, 1)))
			r := NewReceipt(agentBatch("ams", uint64(second+1), 1, stamp), api.Sender{Clock: stamp, NotBefore: now, Have: &plan.Versions{}, Version: version}, now)
			r.NewVersion = true
			got := s.Apply(BatchEntry(1, r, []byte{byte(second)})).Work.Offset
			if second > 10 && second <= 100 && got != want || second > 100 && got != 90*time.Second {
				t.Fatalf("with version %q, second %d is dated %v later", version, second, got)
			}
		}
	}
}
