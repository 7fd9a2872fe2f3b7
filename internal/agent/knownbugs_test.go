package agent

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/plan"
)

// Other askers take the router's errors for 15 s. Until the first comes, a hole would look the same.
func TestKnownATunnelPassesForAHoleUntilItsFirstTooBig(t *testing.T) {
	t.Parallel()
	sc := fourBranches(4)
	dropLarge(sc, 45)
	w := newWorld(t, sc)
	cluster := w.reportToEngine(1, 400)
	w.narrow(w.agents[0], tunnel{far: findLink(sc, "b0.2-j1").BAddr, from: 60, until: 999})
	cluster.runUntil(70)
	knownbug.Shows(t, `a verdict was open for`, cluster.falseAlarm())
}

func TestKnownAGatewayThatStartsToKeepStateMakesLossAtFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, distant(1))
	a := w.start(0)
	g := w.behindConntrack(a)
	g.from = second(40)
	g.runUntil(25)
	w.order(a, plan.Order{Flow: 0, Rate: 40})
	g.runUntil(50)
	var wrong error
	if _, lost := a.tally(40, 50); lost > 0 {
		wrong = fmt.Errorf("%d probes that arrived count as lost", lost)
	}
	knownbug.Shows(t, `\d+ probes that arrived count as lost`, wrong)
}
