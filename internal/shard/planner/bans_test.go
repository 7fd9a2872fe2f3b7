package planner

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/plan"
)

func TestEveryStartUnderANameGetsANewForbiddenListAtOnce(t *testing.T) {
	w := newWorld(1, 1, 8)
	w.run(2*time.Second, nil)
	m := w.agents[0]
	planned := w.plannerOf(m.name).Incarnation(m.name)
	held := map[uint64]uint64{planned: m.plan.Assignment.Version, planned + 1: m.plan.Assignment.Version}
	for _, list := range [][]netip.Prefix{{netip.PrefixFrom(target(4), 30)}, nil, {netip.PrefixFrom(target(1), 32)}} {
		w.SetForbidden(list)
		for start, version := range held {
			got := w.Plan(m.name, start, plan.Versions{Assignment: version}).Assignment
			if got == nil || !slices.Equal(got.Forbidden, list) || len(got.Targets) == 0 {
				t.Fatalf("start %d gets %+v for %v", start, got, list)
			}
			if held[start] = got.Version; w.Plan(m.name, start, plan.Versions{Assignment: got.Version}).Assignment != nil {
				t.Errorf("start %d is sent it again", start)
			}
		}
	}
	if got := w.Plan(m.name, planned+2, plan.Versions{Assignment: plan.Outdated}).Assignment; got == nil || len(got.Forbidden) != 1 {
		t.Errorf("a start that has given up waiting gets %+v", got)
	}
	if got := w.Plan(m.name, planned+2, plan.Versions{}).Assignment; got != nil {
		t.Errorf("a start that has had no plan gets %+v, and would drop its kept flows", got)
	}
}
