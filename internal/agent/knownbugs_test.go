package agent

import (
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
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

// The next router has one address, so no reply contradicts the old path.
func TestKnownAMoveOntoASilentRouterGoesUnseen(t *testing.T) {
	t.Parallel()
	sc := chain(1, 8, 2)
	findRouter(sc, "b0.1").Silent, findRouter(sc, "j1").ReplyAddr = true, netip.MustParseAddr("100.65.0.1")
	findLink(sc, "j0-b0.1").CostAB = 5
	sc.Events = []scenario.Event{{AtS: 30, Kind: scenario.LinkCost, Link: "j0-b0.0", CostAB: 9}}
	w := newWorld(t, sc)
	w.reportToEngine(1, 200).runUntil(150)
	var wrong error
	if n := w.wrongPaths(w.agents[0]); n > 0 {
		wrong = fmt.Errorf("%d paths still have the old router", n)
	}
	knownbug.Shows(t, `\d+ paths still have the old router`, wrong)
}
