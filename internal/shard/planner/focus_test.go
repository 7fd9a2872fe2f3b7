package planner

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/plan"
)

func TestFocusIsPublishedAtTheSameCutAndWithdrawn(t *testing.T) {
	w := newWorld(2, 2, 200)
	w.run(3*time.Second, nil)
	m := w.agents[1]
	id := m.flowID(target(100))
	w.Cut(w.now, w, []Request{
		{Probes: []Probe{{Flow: id, Rate: 8, Retrace: 5}}},
		{Probes: []Probe{{Flow: id, Rate: 16, Siblings: 4}}},
	})
	got := w.Plan(m.name, 1, plan.Versions{}).Focus
	want := plan.Order{Flow: m.refs[target(100)], Rate: 16, Retrace: 5, Siblings: 4}
	if len(got.Orders) != 1 || got.Orders[0] != want || got.Extra[0].Addr != target(100) {
		t.Errorf("got %+v; want %+v", got, want)
	}
	cover := w.Plan(m.name, 1, plan.Versions{}).Coverage
	lease := cover.Leases[slices.IndexFunc(cover.Leases, func(l plan.Lease) bool { return l.Addr == target(100) })]
	if has, needs := lease.Rate+got.Extra[0].Rate, cover.Rates[want.Flow].Rate/steadyOfLease+16+2*traceCost; has < 0.99*needs || has > 1.01*needs {
		t.Errorf("the leases allow %.1f/s; want %.1f/s", has, needs)
	}
	w.Cut(w.now, w, nil)
	if got := w.Plan(m.name, 1, plan.Versions{}).Focus; got.Orders != nil {
		t.Errorf("the orders stay: %+v", got)
	}
}

func TestAStormStarvesNeitherTheStrongestNorTheWeakest(t *testing.T) {
	w := newWorld(2, 2, 300)
	w.run(3*time.Second, nil)
	m := w.agents[0]
	var requests []Request
	for i := range 40 {
		r := Request{Priority: float64(i)}
		for j := range 5 {
			r.Probes = append(r.Probes, Probe{Flow: m.flowID(target(100 + 5*i + j)), Rate: 16})
		}
		requests = append(requests, r)
	}
	w.Cut(w.now, w, requests)
	var total float32
	granted := make([]float32, len(requests))
	for _, o := range w.Plan(m.name, 1, plan.Versions{}).Focus.Orders {
		total += o.Rate
		granted[(int(m.flows[o.Flow].Dst.As4()[2])<<8+int(m.flows[o.Flow].Dst.As4()[3])-100)/5] += o.Rate
	}
	if total > focusShare*agentRate || granted[39] != 80 || granted[0] < 1 {
		t.Errorf("granted %.0f/s in all: %v", total, granted)
	}
}

func TestFocusOnAHopStaysBelowItsLimit(t *testing.T) {
	w := newWorld(4, 4, 10)
	w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
	router := w.host(hop)
	router.limit = 100
	w.run(30*time.Second, nil)
	for _, m := range w.agents {
		w.requests = append(w.requests, Request{Probes: []Probe{{Flow: m.flowID(target(0)), TTL: 1, Rate: 50}}})
	}
	w.run(time.Second, nil)
	var extra float64
	for _, m := range w.agents {
		for _, o := range m.plan.Focus.Orders {
			extra += float64(o.Rate)
		}
	}
	if extra < 5 || router.offered+extra > 100 {
		t.Errorf("leases take %.0f/s and focus %.0f/s", router.offered, extra)
	}
}

// A fault makes replies go missing, and so starts a test at the few probes a second that the router was getting.
func TestATestOfALimitDoesNotStarveTheTrialOfItsFault(t *testing.T) {
	w := newWorld(1, largeFleet, 10)
	w.hops = func(m *model) []netip.Addr { return []netip.Addr{address(100, 1+m.index)} }
	w.run(4*time.Second, nil)
	g := &w.Gauges.All[w.Gauges.find(hop)]
	g.Limiter.Trial, g.Limiter.Strained, g.Limiter.Lost = 8, 8.3, 0.03
	g.Limiter.enter(trying, w.Age)
	m := w.agents[0]
	w.requests = []Request{{Probes: []Probe{{Flow: m.flowID(target(0)), TTL: 1, Rate: 80}}}}
	w.run(5*time.Second, nil)
	steady, extra := w.host(hop).offered, float64(m.plan.Focus.Orders[0].Rate)
	if steady > 8 || extra < 30 || steady+extra > 50 {
		t.Errorf("leases take %.0f/s and focus %.0f/s", steady, extra)
	}
}

func TestSteadyLeasesMakeWayAndEveryFlowGetsAPart(t *testing.T) {
	w := newWorld(4, 4, 10)
	w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
	router := w.host(hop)
	router.limit = 100
	w.run(30*time.Second, nil)
	var r Request
	for _, m := range w.agents {
		r.Probes = append(r.Probes, Probe{Flow: m.flowID(target(0)), TTL: 1, Rate: 25})
	}
	w.requests = []Request{r}
	w.run(3*time.Second, nil)
	var extra float64
	for _, m := range w.agents {
		rate := float64(m.plan.Focus.Orders[0].Rate)
		if extra += rate; rate < 12 {
			t.Errorf("%s gets %.1f/s", m.name, rate)
		}
	}
	if extra < 65 || router.offered+extra > 100 {
		t.Errorf("leases take %.0f/s and focus %.0f/s", router.offered, extra)
	}
}
