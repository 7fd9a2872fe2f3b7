package host

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/plan"
	"hopscope/internal/tier"
)

func TestAnAnswerHoldsFewLongLists(t *testing.T) {
	long := plan.Update{Assignment: new(plan.Assignment)}
	for i := range 100_000 {
		long.Assignment.Forbidden = append(long.Assignment.Forbidden, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32))
	}
	one := len(plan.Append(nil, long))
	if size := len(packPlans(slices.Repeat([]func() plan.Update{func() plan.Update { return long }}, 50))); size < one || size > bundleBytes+2*one {
		t.Errorf("the answer has %d bytes, and one plan %d", size, one)
	}
}

func TestALatePlanGoesWithTheNextAcknowledgement(t *testing.T) {
	h, ask, b := New(Config{}), planAsk{agent: "a"}, &bundle{done: make(chan struct{})}
	if u := (&ticket{host: h, ask: ask, bundle: b, asked: time.Now()}).await(); u.Focus != nil {
		t.Fatal("a plan came from nowhere")
	}
	b.updates = []plan.Update{{Focus: &plan.Focus{Version: 7}}}
	close(b.done)
	if u := h.findPlan(ask, "")(); u.Focus == nil {
		t.Error("the plan was thrown away")
	}
}

func TestTheLeaderIsAskedForAPlanIfNoHostAnswers(t *testing.T) {
	h, leader := New(Config{}), &planner{asked: time.Now().Add(time.Hour)}
	h.book.Shards[0].Hosts = []tier.Host{{Addr: "cut off"}}
	h.planners.Store("cut off", &planner{failed: time.Now().Add(time.Hour)})
	h.planners.Store("leader", leader)
	h.latePlans.Store(planAsk{agent: "a"}, &ticket{bundle: new(bundle)})
	if h.findPlan(planAsk{agent: "a"}, "leader"); leader.next == nil {
		t.Error("nobody was asked")
	}
}
