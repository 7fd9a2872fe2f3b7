package agent

import (
	"fmt"
	"hash/fnv"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// small is a cheap network with two diamonds, four targets and a slow agent.
func small(seed uint64, events ...scenario.Event) *scenario.Scenario {
	sc := chain(seed, 4, 4, 2)
	sc.ProbesPerAgentPerS, sc.Events = 200, events
	return sc
}

// watch runs one agent until the given second.
func watch(t *testing.T, sc *scenario.Scenario, until float64) (*world, *testAgent) {
	w := newWorld(t, sc)
	a := w.start(0)
	w.runUntil(until)
	return w, a
}

// log records every packet that a sends.
func (a *testAgent) log() *[]sentPacket {
	var log []sentPacket
	a.onSend = func(at clock.Time, b []byte) {
		var p packet.Packet
		if p.Parse(b) == nil {
			// No header tells a flow's size, and its traces are sent small.
			for _, f := range a.flows.list {
				if f.key.SrcPort == p.Flow.SrcPort && f.key.Dst == p.Flow.Dst {
					p.Flow.Size = f.key.Size
				}
			}
			log = append(log, sentPacket{at, p.Flow, p.TTL})
		}
	}
	return &log
}

type sentPacket struct {
	at   clock.Time
	flow evidence.Flow
	ttl  uint8
}

func count(log *[]sentPacket, from, to float64, match func(sentPacket) bool) (n int) {
	for _, p := range *log {
		if p.at >= second(from) && p.at < second(to) && match(p) {
			n++
		}
	}
	return n
}

func isHopProbe(p sentPacket) bool { return p.ttl != farTTL }

func anyPacket(sentPacket) bool { return true }

func (a *testAgent) refs() []evidence.Ref { return slices.Sorted(maps.Keys(a.paths)) }

// generous is a coverage that allows more than any agent can send.
func generous() *plan.Coverage {
	return &plan.Coverage{Version: 1, NewFlowRate: 1000, HopRate: 1000, TargetRate: 1e6, SilentRate: 10}
}

func TestKeptFlowsCoverEveryLink(t *testing.T) {
	for seed := range uint64(8) {
		checkKeptFlows(t, loadDiamonds(t, seed))
	}
}

// A link is known by its far address. A pair adds the way into its near router; a rare one may be short of flows.
func checkKeptFlows(t *testing.T, sc *scenario.Scenario) {
	w, a := watch(t, sc, 40)
	pairs, links := map[addrPair]int{}, map[netip.Addr]int{}
	for _, trace := range a.paths {
		for i := range len(trace.Hops) - 2 {
			pairs[addrPair{trace.Hops[i].Addr, trace.Hops[i+1].Addr}]++
			links[trace.Hops[i+1].Addr]++
		}
	}
	short := 0
	for pair := range trueLinks(sc, 8000) {
		if toTarget := pair[1].As4()[1] == 19; toTarget || pairs[pair] >= flowsPerLink {
			continue
		}
		if short++; pairs[pair] == 0 || links[pair[1]] < flowsPerLink {
			t.Errorf("seed %d: %v has %d flows, and its link %d", sc.Seed, pair, pairs[pair], links[pair[1]])
		}
	}
	if short > len(pairs)/50 {
		t.Errorf("seed %d: %d of %d pairs are short of flows", sc.Seed, short, len(pairs))
	}
	if wrong, holes := w.wrongPaths(a), a.holes(); wrong+holes > 0 || len(a.paths) > 600 {
		t.Errorf("%d flows, %d wrong, %d holes", len(a.paths), wrong, holes)
	}
	// Replies near the site are the ones that a whole site competes for.
	if asked := a.asks[sc.Sites[0].Gateway].Asked; int(asked) > len(a.paths)/3 {
		t.Errorf("the gateway was asked %d times for %d flows", asked, len(a.paths))
	}
}

func TestRateIsNeverExceededAndIsUsed(t *testing.T) {
	for _, rate := range []float64{1, 20, 667} {
		sc := loadDiamonds(t, 1)
		sc.ProbesPerAgentPerS, sc.Events = rate, []scenario.Event{{AtS: 70, Kind: scenario.Rehash, Router: "in"}}
		w := newWorld(t, sc)
		a := w.start(0)
		log := a.log()
		a.Apply(w.now, plan.Update{Coverage: generous()})
		w.runUntil(130)
		first := 0
		for last, p := range *log {
			for p.at.Sub((*log)[first].at) > 10*time.Second {
				first++
			}
			if sent := last - first + 1; float64(sent) > 10*rate {
				t.Fatalf("%d packets in 10 s at a rate of %v", sent, rate)
			}
		}
		warm, mapping := count(log, 65, 125, anyPacket), count(log, 65, 125, isHopProbe)
		if int(a.Sent()) != len(*log) || float64(warm) < 0.8*60*rate || float64(mapping) > 0.15*60*rate+1 {
			t.Errorf("rate %v: Sent is %d of %d; a warm minute has %d packets, %d for mapping", rate, a.Sent(), len(*log), warm, mapping)
		}
	}
}

func TestRunsRepeat(t *testing.T) {
	digest := func() uint64 {
		w := newWorld(t, small(4, scenario.Event{AtS: 10, Kind: scenario.Rehash, Router: "j0"}))
		h := fnv.New64a()
		w.start(0).onSend = func(at clock.Time, b []byte) { fmt.Fprintf(h, "%d %x", at, b) }
		w.runUntil(30)
		return h.Sum64()
	}
	if one, other := digest(), digest(); one != other {
		t.Error("two runs sent different packets")
	}
}

func TestLossIsMeasuredWithoutBias(t *testing.T) {
	w := newWorld(t, small(1, scenario.Event{AtS: 10, Kind: scenario.RouterLoss, Router: "j1", Loss: 0.2}))
	a := w.start(0)
	a.Apply(w.now, plan.Update{Coverage: generous()})
	var sent, lost int
	for s := 15.0; s < 60; s++ {
		w.runUntil(s)
		// Only the newest results, which would look clean if replies were reported sooner than losses.
		n, m := a.tally(s-1.5, s)
		sent, lost = sent+n, lost+m
	}
	// The router forwards both the probe and its reply.
	if share := float64(lost) / float64(sent); share < 0.32 || share > 0.40 {
		t.Errorf("lost %d of %d, want 36%%", lost, sent)
	}
}

func TestPlannedRatesAndLeasesAreObeyed(t *testing.T) {
	w, a := watch(t, small(2), 10)
	refs, log := a.refs(), a.log()
	fast := a.defs[refs[0]]
	leased := a.defs[refs[slices.IndexFunc(refs, func(r evidence.Ref) bool { return a.defs[r].Dst != fast.Dst })]].Dst
	router := w.sc.Sites[0].Gateway
	a.Apply(w.now, plan.Update{
		Coverage: &plan.Coverage{
			Version: 1, NewFlowRate: 1, HopRate: 50, TargetRate: 200, Rates: []plan.FlowRate{{Flow: refs[0], Rate: 30}},
			Leases: []plan.Lease{{Addr: leased, Rate: 4}, {Addr: router, Rate: 2}},
		},
		Focus: &plan.Focus{Version: 1, Orders: []plan.Order{{Flow: refs[0], Rate: 10}, {Flow: refs[0], Rate: 40, TTL: 1}}, Extra: []plan.Lease{{Addr: router, Rate: 3}}},
	})
	w.runUntil(35)
	for name, c := range map[string]struct {
		match func(sentPacket) bool
		rate  int
	}{
		"planned and ordered": {func(p sentPacket) bool { return p.flow == fast && !isHopProbe(p) }, 40},
		"leased target":       {func(p sentPacket) bool { return p.flow.Dst == leased && p.ttl >= 6 }, 4},
		"leased router":       {func(p sentPacket) bool { return p.ttl == 1 }, 5},
	} {
		if got := count(log, 15, 35, c.match); got > 20*c.rate+4 || got < 18*c.rate {
			t.Errorf("%s: %d packets in 20 s, want %d a second", name, got, c.rate)
		}
	}
}

func TestPlanLapsesWithoutTheCluster(t *testing.T) {
	w, a := watch(t, small(2), 10)
	coverage, log := generous(), a.log()
	coverage.NewFlowRate = 1
	a.Apply(w.now, plan.Update{Coverage: coverage, Focus: &plan.Focus{Version: 1, Orders: []plan.Order{{Flow: 0, Rate: 50, TTL: 1}}}})
	a.cutOff = true
	w.runUntil(100)
	if focused := count(log, 25, 35, func(p sentPacket) bool { return p.ttl == 1 }); focused > 20 {
		t.Errorf("%d ordered probes after the order lapsed", focused)
	}
	if alone := count(log, 80, 100, func(p sentPacket) bool { return !isHopProbe(p) }); alone == 0 || alone > 20*4*aloneTargetRate+20 {
		t.Errorf("%d probes to 4 targets in 20 s alone", alone)
	}
	a.cutOff = false
	w.runUntil(110)
	if focused := count(log, 105, 110, func(p sentPacket) bool { return p.ttl == 1 }); focused < 200 {
		t.Errorf("%d ordered probes once the cluster confirmed the plan again", focused)
	}
}

func TestOrdersRetraceAddSiblingsAndRestate(t *testing.T) {
	w, a := watch(t, small(3), 20)
	dst, known := a.defs[0].Dst, len(a.traces)
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 1, Orders: []plan.Order{{Flow: 0, Retrace: 1, Siblings: 40}}}})
	w.runUntil(20.5)
	if trace := a.paths[0]; trace.Time < second(20) || slices.ContainsFunc(trace.Hops, func(h evidence.Hop) bool { return h.Flags != 0 || h.ReplyTTL == 0 }) {
		t.Errorf("the ordered trace is %+v", trace)
	}
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 2, Orders: []plan.Order{{Flow: 0, Retrace: 1}}}})
	w.runUntil(25)
	retraces := slices.DeleteFunc(slices.Clone(a.traces[known:]), func(tr evidence.Trace) bool { return tr.Flow != 0 })
	siblings := slices.DeleteFunc(a.refs(), func(r evidence.Ref) bool { return a.defs[r].Dst != dst })
	if len(retraces) != 1 || len(siblings) != 40 {
		t.Errorf("%d retraces and %d siblings", len(retraces), len(siblings))
	}
	before := a.refs()
	clear(a.defs)
	clear(a.paths)
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 3, Restate: 1}})
	w.runUntil(26)
	if !slices.Equal(a.refs(), before) || w.wrongPaths(a) > 0 {
		t.Errorf("restated %v of %v", a.refs(), before)
	}
}

func TestAssignmentsComeAndGo(t *testing.T) {
	w := newWorld(t, small(5))
	cfg := w.config(0)
	all := cfg.Targets
	cfg.Targets, cfg.Forbidden = all[:1], []netip.Prefix{all[3].Prefix}
	a := w.add(NewCore(cfg, w.now))
	log := a.log()
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Targets: all}})
	w.runUntil(10)
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 2, Targets: all[2:], Forbidden: []netip.Prefix{all[0].Prefix}}})
	w.runUntil(20)
	for i, want := range [][2]bool{{true, false}, {true, false}, {true, true}, {false, false}} {
		to := func(p sentPacket) bool { return p.flow.Dst == all[i].Addr }
		if got := [2]bool{count(log, 0, 10.01, to) > 0, count(log, 10.01, 20, to) > 0}; got != want {
			t.Errorf("target %d was probed: %v, want %v", i, got, want)
		}
	}
	for ref := range a.paths {
		if a.defs[ref].Dst != all[2].Addr {
			t.Errorf("%v was not retired", a.defs[ref])
		}
	}
}

func TestSampleFavoursWeightAndDiffersBetweenAgents(t *testing.T) {
	var targets []plan.Target
	targets = append(targets, chain(1, 5000).Targets()...)
	targets[4321].Weight = 1e6
	one, other := sample(targets, 100, "one"), sample(targets, 100, "other")
	shared := slices.DeleteFunc(slices.Clone(one), func(t plan.Target) bool { return !slices.Contains(other, t) })
	if len(one) != 100 || !slices.Contains(shared, targets[4321]) || len(shared) > 20 {
		t.Errorf("two agents share %v", shared)
	}
}

func TestPrefixIsSearchedAndDeadTargetsCostLittle(t *testing.T) {
	sc := small(6)
	sc.Prefixes[0].Target, sc.Prefixes[1].Responds = netip.MustParseAddr("10.0.0.100"), false
	w := newWorld(t, sc)
	cfg := w.config(0)
	cfg.Targets[0].Addr = netip.Addr{}
	a := w.add(NewCore(cfg, w.now))
	log := a.log()
	w.runUntil(120)
	found := count(log, 60, 120, func(p sentPacket) bool { return p.flow.Dst == sc.Prefixes[0].Target })
	wasted := count(log, 0, 120, func(p sentPacket) bool { return p.flow.Dst == sc.Prefixes[1].Target })
	if found < 1000 || wasted > 30 {
		t.Errorf("%d probes to the address that answers, and %d to a dead target", found, wasted)
	}
}

// dropFrom makes the agent miss every packet that a host sends, if it matches.
func (w *world) dropFrom(match func(at clock.Time, p *packet.Packet) bool) {
	w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
		var p packet.Packet
		if p.Parse(b) != nil || !match(at, &p) {
			deliver(at, b)
		}
	}
}

func TestMovesOnWhenAnAddressDies(t *testing.T) {
	sc := small(7, scenario.Event{AtS: 20, Kind: scenario.TargetLoss, Prefix: netip.MustParsePrefix("10.0.0.0/24"), Loss: 1})
	spare := netip.MustParseAddr("10.0.0.254")
	sc.Prefixes = append(sc.Prefixes[:1], scenario.NewPrefix(netip.PrefixFrom(spare, 32), "j2", spare))
	w := newWorld(t, sc)
	cfg := w.config(0)
	cfg.Targets = []plan.Target{{Prefix: sc.Prefixes[0].Prefix}}
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(130)
	sent, lost := a.tally(120, 130)
	if sent == 0 || lost > 0 || a.defs[a.refs()[0]].Dst != spare {
		t.Errorf("lost %d of %d; the first flow is %v", lost, sent, a.defs[a.refs()[0]])
	}
}

func TestBlackHoleStaysInView(t *testing.T) {
	w, a := watch(t, small(8, scenario.Event{AtS: 20, UntilS: 200, Kind: scenario.LinkLoss, Link: "j0-b0.1", From: "j0", Loss: 1}), 200)
	sent, lost := a.tally(180, 198)
	if lost < sent/10 || !slices.ContainsFunc(a.traces, func(tr evidence.Trace) bool { return !tr.Reached && tr.Time < second(30) }) {
		t.Errorf("lost %d of %d, or no trace stops short", lost, sent)
	}
	w.runUntil(230)
	if _, lost := a.tally(201, 230); lost > 0 || a.holes() > 0 {
		t.Errorf("after the repair %d are lost and %d hops missing", lost, a.holes())
	}
}

func TestHolesAreFilledWhenARouterAnswersAgain(t *testing.T) {
	w, a := watch(t, small(9, scenario.Event{UntilS: 15, Kind: scenario.ICMPLimit, Router: "j1", Silent: true}), 15)
	before := a.holes()
	if w.runUntil(240); before == 0 || a.holes() > 0 || w.wrongPaths(a) > 0 {
		t.Errorf("%d holes became %d, with %d wrong paths", before, a.holes(), w.wrongPaths(a))
	}
}

func TestGraphIsRebuiltWhenItOutgrowsItsBound(t *testing.T) {
	w, a := watch(t, small(10, scenario.Event{AtS: 20, Kind: scenario.Rehash, Router: "j0"}), 10)
	for n := range 20_000 {
		a.graph.Host(netip.AddrFrom4([4]byte{172, 16, byte(n >> 8), byte(n)}))
	}
	w.runUntil(60)
	if sent, lost := a.tally(10, 60); a.graph.Size() > 100 || sent < 3000 || lost > 0 || w.wrongPaths(a) > 0 {
		t.Errorf("size %d, lost %d of %d, %d wrong paths", a.graph.Size(), lost, sent, w.wrongPaths(a))
	}
}

func TestNoBranchIsBorrowed(t *testing.T) {
	seeds := []uint64{94, 199, 245, 508, 1337} // These once borrowed.
	for seed := range uint64(30) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		// The branches meet at a router with one address, and one of them is silent.
		sc := chain(seed, 40, 2, 2)
		findRouter(sc, "b0.1").Silent = true
		findRouter(sc, "j1").ReplyAddr = netip.MustParseAddr("100.127.0.1")
		sc.ProbesPerAgentPerS = 200
		if w, a := watch(t, sc, 20); w.wrongPaths(a) > 0 {
			t.Errorf("seed %d: %d of %d paths are wrong", seed, w.wrongPaths(a), len(a.paths))
		}
	}
}

func TestTargetsAreTakenUpWhenARouteAppears(t *testing.T) {
	w := newWorld(t, small(11))
	cfg := w.config(0)
	cfg.Source = func(netip.Addr) (src netip.Addr) {
		if w.now > second(5) {
			src = cfg.Addrs[0]
		}
		return src
	}
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(60)
	requireClean(t, w, a)
}
