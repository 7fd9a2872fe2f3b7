package host

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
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

func TestAShardsAgentsAreDealtEvenlyAndStayWithAHostThatStays(t *testing.T) {
	before := []tier.Host{{Addr: "a:1"}, {Addr: "b:1"}}
	after := []tier.Host{{Addr: "b:1", Leaving: true}, {Addr: "a:1"}}
	homes := map[string]int{}
	for i := range 1000 {
		agent := fmt.Sprint("ams-", i)
		homes[homeOf(agent, before)]++
		if home := homeOf(agent, after); home != "a:1" {
			t.Fatalf("%s is sent to %s", agent, home)
		}
	}
	if homes["a:1"] < 440 || homes["b:1"] < 440 {
		t.Error(homes)
	}
}

func TestTheTwinIsAskedForAPlanWhileThisCopyTrails(t *testing.T) {
	for trail, asked := range map[time.Duration]bool{askTwinAfter: false, 2 * askTwinAfter: true} {
		h, twin := New(Config{}), &planner{asked: time.Now().Add(time.Hour)}
		h.planners.Store("twin", twin)
		line := &h.book.Shards[0]
		line.Hosts = []tier.Host{{Addr: "twin"}}
		line.Seq, line.Cut = 5, clock.Time(trail)
		h.runners[0] = newRunner(t.Context(), h, 0)
		h.runners[0].current.Store(true)
		h.runners[0].sound.Store(tier.NewCopy(0, h.Shop))
		h.findPlan(planAsk{agent: "a"}, "")
		if (twin.next != nil) != asked {
			t.Errorf("%v behind, it asked: %v", trail, !asked)
		}
	}
}
