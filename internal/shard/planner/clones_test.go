package planner

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestOfTwoAgentsUnderOneNameTheLaterKeepsThePlanUntilItStops(t *testing.T) {
	w := newWorld(1, 1, 8)
	w.run(2*time.Second, nil)
	m := w.agents[0]
	w.requests = []Request{{Probes: []Probe{{Flow: m.flowID(target(0)), Rate: 10}}}}
	w.run(2*time.Second, nil)
	p, first, ordered := w.plannerOf(m.name), m.incarnation, m.plan.Focus
	if len(ordered.Orders) == 0 {
		t.Fatal("the first has no orders")
	}
	firstReports := func() {
		p.Observe(&evidence.Batch{
			ID: evidence.BatchID{Agent: m.name, Incarnation: first}, Probes: []evidence.Probes{{Time: w.now.Add(time.Millisecond), Sent: 1}},
		}, 0)
	}
	m.restart()
	w.requests = nil
	w.run(20*time.Second, func() {
		if firstReports(); p.Incarnation(m.name) == first {
			t.Fatal("the plan went back to the first")
		}
	})
	if m.plan.Coverage == nil {
		t.Error("the second has no plan")
	}
	if focus := w.Plan(m.name, first, plan.Versions{Focus: ordered.Version}).Focus; focus == nil || len(focus.Orders) > 0 {
		t.Errorf("the first keeps its orders: %+v", focus)
	}
	m.down = true
	if w.run(7*time.Second, firstReports); w.Plan(m.name, first, plan.Versions{}).Coverage == nil {
		t.Error("the first has no plan after the second has stopped")
	}
}
