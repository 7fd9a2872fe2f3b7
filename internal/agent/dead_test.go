package agent

import (
	"testing"
	"time"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestADeadFlowIsKeptWhileOrdersNameIt(t *testing.T) {
	sc := small(3, scenario.Event{AtS: 20, Kind: scenario.LinkLoss, Link: "j0-b0.0", From: "j0", Loss: 1})
	sc.ProbesPerAgentPerS, sc.DurationS = 50, 800
	w, a := watch(t, sc, 90)
	var dead []evidence.Ref
	for _, f := range a.flows.list {
		if f.dead() {
			dead = append(dead, f.ref)
		}
	}
	if len(dead) < 2 {
		t.Fatalf("%d flows are dead", len(dead))
	}
	for w.now.Sub(second(0)) < 13*time.Minute {
		w.order(a, plan.Order{Flow: dead[0], Rate: 1})
		w.runUntil(w.now.Sub(second(0)).Seconds() + 2)
	}
	kept := map[evidence.Ref]bool{}
	for _, f := range a.flows.list {
		kept[f.ref] = true
	}
	if !kept[dead[0]] || kept[dead[1]] {
		t.Errorf("the ordered flow is kept: %v, and the other: %v", kept[dead[0]], kept[dead[1]])
	}
}
