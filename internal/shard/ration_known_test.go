package shard

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
)

func TestKnownATableOfFlowsDoesNotShrink(t *testing.T) {
	a := newAbsence(t)
	a.sendAs("gone", 1, 0, 3000)
	a.wait(20*time.Minute, 10*time.Second, func() {})
	a.restore()
	if flows := a.topo.FlowCount(); flows > 0 {
		t.Fatalf("%d flows are left", flows)
	}
	var wrong error
	if rows := len(a.topo.Flows); rows > leastReserve {
		wrong = fmt.Errorf("an empty map keeps %d rows", rows)
	}
	knownbug.Shows(t, "an empty map keeps", wrong)
}
