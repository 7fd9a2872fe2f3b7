package steer

import (
	"fmt"
	"maps"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestAMoveThatOnlyTrafficSuffersIsWithdrawnAndNotSoonRepeated(t *testing.T) {
	for _, loss := range []float64{0.4, 1} {
		play(t, onlyToB(), func(w *world) {
			w.dropsTraffic["b"] = loss
			w.lose("a", 0.1)
			w.until(20, "a move", func() bool { return w.on("b") > 0 })
			w.reaches("a", all, 16)
			w.stays("a", all, 240)
			w.dropsTraffic["b"] = 0
			w.reaches("b", all, 90)
		})
	}
}

func TestTrafficThatDiesByOneEgressTriesTheNext(t *testing.T) {
	play(t, toEach(), func(w *world) {
		w.dropsTraffic["b"] = 1
		w.lose("a", 1)
		w.reaches("c", all, 22)
		w.stays("c", all, 120)
	})
}

// A dead way's flows are given up, so its windows have few probes from the fault and many from the calm.
func TestTheCalmBeforeAFaultSendsNoTrafficBackToADeadWay(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 1)
		w.run(2)
		w.silent = "a"
		w.reaches("b", all, 12)
		w.lose("b", 0.3)
		w.stays("b", all, 40)
	})
}

func TestAMoveThatLosesGoesStraightToABetterThirdWay(t *testing.T) {
	play(t, toEach(), func(w *world) {
		w.lose("a", 1)
		w.reaches("b", all, 12)
		w.lose("b", 0.3)
		w.reaches("c", all, 5)
		if w.count(Withdraw) > 0 {
			w.t.Errorf("%d prefixes went back to the dead way first", w.count(Withdraw))
		}
	})
}

// failOver has the router leave a dead a for c, which has no next hop. Then b, which has the moves, turns lossy.
func failOver(w *world, moved int) {
	w.lose("a", 1)
	w.reaches("b", moved, 12)
	w.ownChoice = "c"
	w.stays("b", moved, 200)
	w.lose("b", 0.3)
	w.run(5)
}

func TestAMoveIsJudgedAgainstTheRoutersNewChoice(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.prefixes[0].noRoute = []string{"b"}
		failOver(w, all-1)
		w.stays("c", all, 60)
	})
}

func TestKnownAFailoverIsUnseenWhileEveryPrefixIsMoved(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	failOver(w, all)
	var err error
	if w.on("b") > 0 {
		err = fmt.Errorf("%d prefixes stay on the lossy way", w.on("b"))
	}
	knownbug.Shows(t, "24 prefixes stay", err)
}

func TestDoubtAboutAnEgressSendsNoTrafficBackToADeadWay(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 1)
		w.reaches("b", all, 12)
		w.run(10)
		w.astray = []string{"b"}
		w.stays("b", all, 60)
		w.lose("b", 1)
		w.reaches("a", all, 6)
	})
}

func TestADryRunTakesNoWordFromTraffic(t *testing.T) {
	w := newWorld(t, 1, toEach(), 12)
	w.controller.SetReach(0, NoRouter)
	w.dropsTraffic["b"] = 1
	w.lose("a", 1)
	w.reaches("b", all, 12)
	routes := maps.Clone(w.routes)
	if w.run(60); !maps.Equal(routes, w.routes) {
		t.Errorf("%v became %v", routes, w.routes)
	}
}

func TestNothingIsMovedWhileOnlySomeRoutersListen(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	moved(w)
	w.controller.SetReach(0, SomeRouters)
	w.reaches("a", all, 1)
	w.stays("a", all, 60)
	w.controller.SetReach(0, AllRouters)
	w.reaches("b", all, 1)
}

func TestNoTrafficStaysOnANamedHoleThatProbesPass(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	w.lose("a", 0.1)
	w.reaches("b", all, 12)
	w.faults = []api.Fault{{ID: "v-2", Named: true, Loss: 1, Only: evidence.Large}}
	w.each(func(p *truth) { p.crosses["b"] = []string{"v-2"} })
	w.reaches("a", all, 1)
	w.faults[0].Named = false
	w.stays("a", all, 400)
	// Small packets at least get through.
	w.lose("a", 1)
	w.reaches("b", all, 12)
}
