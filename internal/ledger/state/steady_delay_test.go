package state

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/api"
	"hopscope/internal/model/plan"
)

// The sender's clock is right, it does not say when it last heard the cluster, and every request takes 75 s.
func TestASteadyDelayIsNoClockOffset(t *testing.T) {
	var wrong error
	s := New()
	for seq := range uint64(30) {
		from := api.Sender{Clock: at(float64(seq)), Have: &plan.Versions{}}
		if offset := s.Apply(batchEntry(agentBatch("ams", seq+1, 1, from.Clock), from, at(float64(seq)+75))).Work.Offset; offset > offsetTolerance {
			wrong = fmt.Errorf("evidence was dated %v too late", offset)
		}
	}
	knownbug.Shows(t, wrong)
}
