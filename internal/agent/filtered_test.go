package agent

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestOnlyAFilterOnTheProbePortEndsPinnedFlows(t *testing.T) {
	t.Parallel()
	var pinned []evidence.Flow
	probePort := func(f evidence.Flow) bool { return methodOf(f) == int(resetMethod) }
	for _, c := range []struct {
		name  string
		drops func(*packet.Packet) bool
		ends  bool
	}{
		{"the probe port", func(p *packet.Packet) bool { return probePort(p.Flow) }, true},
		{"the probe port, before hosts that ignore 443", func(p *packet.Packet) bool { return probePort(p.Flow) || p.Flow.Proto == evidence.TCP && p.TTL > 7 }, true},
		{"all TCP", func(p *packet.Packet) bool { return p.Flow.Proto == evidence.TCP }, false},
		{"most flows", func(p *packet.Packet) bool {
			return p.Flow.SrcPort%4 != 0 || slices.ContainsFunc(pinned, func(f evidence.Flow) bool { return f.SrcPort == p.Flow.SrcPort })
		}, false},
	} {
		sc, _, _, _ := line(1)
		w, a := watch(t, sc, 20)
		w.pin(a, func(f *evidence.Flow) bool { pinned = append(pinned, *f); return true })
		send := a.send
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			return p.Parse(b) == nil && c.drops(&p) || send(at, b)
		}
		// A trial goes on asking for siblings, which die later than the first flows.
		for siblings := uint8(17); w.now < second(150); siblings++ {
			focus := a.orders.focus
			for _, target := range a.targets.list {
				if len(target.flows) > 0 && probePort(target.flows[0].key) && c.name == "the probe port" {
					focus.Orders = append(focus.Orders, plan.Order{Flow: target.flows[0].ref, Siblings: siblings})
				}
			}
			a.Apply(w.now, plan.Update{Focus: &focus})
			w.runUntil(w.now.Sub(epoch).Seconds() + 10)
		}
		if sent, lost := a.tally(135, 150); sent == 0 || (lost == 0) != c.ends {
			t.Errorf("%s: lost %d of %d at the end", c.name, lost, sent)
		}
	}
}

// A search may start again, or be moved on by a filter, while one of its traces runs.
func TestEveryTargetBehindAFilterEndsOnPort443(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(t, chain(seed, 32, 1, 4))
		cfg := w.config(0)
		cfg.Rate = 100
		a := w.add(NewCore(cfg, w.now))
		send := a.send
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			return at > second(30) && p.Parse(b) == nil && methodOf(p.Flow) == int(resetMethod) || send(at, b)
		}
		w.runUntil(220)
		if i := slices.IndexFunc(a.flows.list, func(f *flow) bool { return !f.usesMethod(listenMethod) }); i >= 0 {
			t.Errorf("seed %d: %+v is kept", seed, a.flows.list[i].key)
		}
	}
}

// filterProbePort has j1 drop the probe port from second 45, before three sites.
func filterProbePort(t *testing.T, seed uint64) *testCluster {
	sc := chain(seed, 16, 1, 4, 1)
	for _, edge := range []string{"e1", "e2"} {
		sc.Routers = append(sc.Routers, scenario.NewRouter(edge))
		connect(sc, edge, "j1")
		addSite(sc, edge, 1)
	}
	w := newWorld(t, sc)
	cluster := w.reportToEngine(3, 200)
	for i, a := range w.agents {
		send, filterAt := a.send, uint8(3-min(i, 1))
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			return at > second(45) && p.Parse(b) == nil && p.TTL > filterAt && methodOf(p.Flow) == int(resetMethod) || send(at, b)
		}
	}
	return cluster
}

func TestTheVerdictOnAFilterOfTheProbePortEndsSoon(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		cluster := filterProbePort(t, seed)
		if cluster.runUntil(120); len(cluster.open()) > 0 {
			t.Errorf("seed %d: %+v", seed, cluster.open())
		}
	}
}

// threeSites has them share j1, a diamond of four and j3.
func threeSites(seed uint64) *scenario.Scenario {
	sc := chain(seed, 16, 1, 4, 1)
	for _, edge := range []string{"e1", "e2"} {
		sc.Routers = append(sc.Routers, scenario.NewRouter(edge))
		connect(sc, edge, "j0")
		addSite(sc, edge, 1)
	}
	return sc
}

func TestAVerdictLastsAsLongAsItsFaultThoughTheProbePortIsClosed(t *testing.T) {
	t.Parallel()
	for seed, loss := range []float64{0.2, 1, 0.2, 1} {
		sc := threeSites(uint64(seed))
		sc.Events = []scenario.Event{{AtS: 35, UntilS: 150, Kind: scenario.LinkLoss, Link: "b1.1-j2", From: "b1.1", Loss: loss}}
		w := newWorld(t, sc)
		cluster := w.reportToEngine(3, 200)
		for _, a := range w.agents {
			w.rejectIn(a, "j1", rejecter{from: 80, port: methods[resetMethod].port})
		}
		cluster.runUntil(80)
		before := cluster.alarmed
		if cluster.runUntil(150); cluster.alarmed-before < 70*time.Second {
			t.Errorf("seed %d: a verdict was open for %v of the fault's last 70 s", seed, cluster.alarmed-before)
		}
		if cluster.runUntil(300); len(cluster.open()) > 0 {
			t.Errorf("seed %d: %q, long after the repair", seed, cluster.open()[0].Reason)
		}
	}
}

func TestOnlyAFirewallThatPassesPort443EndsPinnedFlows(t *testing.T) {
	t.Parallel()
	for _, ports := range [][]uint16{{33434}, {33434, 443}, {0}} {
		sc, _, _, _ := line(1)
		w, a := watch(t, sc, 20)
		w.pin(a, func(*evidence.Flow) bool { return true })
		for _, port := range ports {
			w.rejectIn(a, "j1", rejecter{from: 25, port: port})
		}
		focus := a.orders.focus
		for w.now < second(90) {
			a.Apply(w.now, plan.Update{Focus: &focus})
			w.runUntil(w.now.Sub(epoch).Seconds() + 5)
		}
		if sent, lost := a.tally(75, 90); sent == 0 || (lost == 0) != slices.Equal(ports, []uint16{33434}) {
			t.Errorf("ports %v: lost %d of %d at the end", ports, lost, sent)
		}
	}
}

// filterAmongLimits has j1 drop the probe port from second 45, where routers answer each asker once a second.
func filterAmongLimits(t *testing.T, seed uint64) *testCluster {
	sc := threeSites(seed)
	for i := range sc.Routers {
		sc.Routers[i].AskerRate, sc.Routers[i].AskerBurst = 1, scenario.DefaultAskerBurst
	}
	w := newWorld(t, sc)
	cluster := w.reportToEngine(3, 200)
	for i, a := range w.agents {
		send, filterAt := a.send, uint8(4+min(i, 1))
		a.send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			return at > second(45) && p.Parse(b) == nil && p.TTL > filterAt && methodOf(p.Flow) == int(resetMethod) || send(at, b)
		}
	}
	return cluster
}

func TestAFilterIsGoneRoundSoonWhereRoutersRationTheirReplies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster := filterAmongLimits(t, seed)
		cluster.runUntil(95)
		for _, a := range cluster.w.agents {
			if slices.ContainsFunc(a.flows.list, func(f *flow) bool { return f.usesMethod(resetMethod) }) {
				t.Errorf("seed %d: %s still uses the port", seed, a.cfg.Name)
			}
		}
		if cluster.runUntil(200); len(cluster.open()) > 0 {
			t.Errorf("seed %d: %q", seed, cluster.open()[0].Reason)
		}
	}
}

func TestKnownAFilterOnTheProbePortGetsAVerdictAtFirst(t *testing.T) {
	t.Parallel()
	cluster := filterProbePort(t, 0)
	cluster.runUntil(70)
	knownbug.Shows(t, `a verdict was open for`, cluster.falseAlarm())
}
