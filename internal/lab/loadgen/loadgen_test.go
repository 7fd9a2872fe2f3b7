package loadgen

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/planner"
)

var start = clock.FromSeconds(1.8e9)

// fly runs a scenario's drones against an engine, and shows tap each batch as a node would read it.
func fly(t *testing.T, sc *scenario.Scenario, tap func(second int, b *evidence.Batch)) (history verdict.History) {
	e, oracle := engine.New(engine.Config{}), NewWorld(sc, start).Oracle()
	e.SetTargets(sc.Targets())
	var drones []*Drone
	for i, who := range Roster(sc, 667, 0, 0) {
		drones = append(drones, NewDrone(who.Name, uint64(i+1), who.Hello, start))
	}
	var made, read evidence.Batch
	for at := time.Second / 4; at < sc.Duration(); at += time.Second / 4 {
		for _, d := range drones {
			d.Step(start.Add(at), oracle, &made)
			if err := evidence.Decode(evidence.Append(nil, &made), &read); err != nil {
				t.Fatal(err)
			}
			tap(int(at.Seconds()), &read)
			e.Add(&read, 0)
			d.Apply(e.Plan(d.id.Agent, d.id.Incarnation, plan.Versions{}))
		}
		history.Observe(e.Cut(start.Add(at)), at.Seconds())
	}
	return history
}

func TestTheSolverNamesAFaultFromDrones(t *testing.T) {
	sc := gen.Demo(4, 20)
	sc.DurationS = 45
	history := fly(t, sc, func(int, *evidence.Batch) {})
	report := score.NewJudge(sc).Score(history.Lines)
	if s := report.Summary(); s.InTime != 1 || s.FalseBlame != 0 {
		t.Error(report.Problems())
	}
}

// ordered returns a drone that has traced its flows to a target which answers only ping, behind a firewall.
func ordered(t *testing.T) (d *Drone, step func() *evidence.Batch) {
	sc := gen.Demo(1, 100)
	sc.Prefixes[0].Answers, sc.Prefixes[0].Responds, sc.Sites[0].ResetPorts = scenario.Echo, true, []uint16{targetPort}
	who, oracle, now := Roster(sc, 667, 0, 0)[0], NewWorld(sc, start).Oracle(), start
	d = NewDrone(who.Name, 1, who.Hello, start)
	d.Flat = true
	d.Apply(plan.Update{Assignment: &plan.Assignment{Targets: []plan.Target{{Addr: sc.Prefixes[0].Target}}}})
	step = func() *evidence.Batch {
		b := new(evidence.Batch)
		now = now.Add(time.Second / 4)
		d.Step(now, oracle, b)
		for _, trace := range b.Traces {
			if !trace.Reached || len(trace.Hops) < 3 {
				t.Fatalf("a trace gave %+v", trace)
			}
		}
		return b
	}
	for range 40 {
		step()
	}
	return d, step
}

func TestEachOrderToTraceIsObeyedOnce(t *testing.T) {
	d, step := ordered(t)
	traces := 0
	for range 8 {
		d.Apply(plan.Update{Focus: &plan.Focus{Orders: []plan.Order{{Flow: 3, TTL: 2, Retrace: 1}, {Flow: 3, TTL: 4, Retrace: 2}}}})
		for _, trace := range step().Traces {
			if trace.Flow == 3 {
				traces++
			}
		}
	}
	if traces != 1 {
		t.Errorf("the flow was traced %d times", traces)
	}
}

func TestSiblingsComeAtOnceAndGoAfterwards(t *testing.T) {
	d, step := ordered(t)
	d.Apply(plan.Update{Focus: &plan.Focus{Orders: []plan.Order{{Flow: 3, Siblings: maxFlowsPerTarget + 4}}}})
	if b := step(); len(b.Flows) != 4 {
		t.Fatalf("the next batch defines %d flows", len(b.Flows))
	}
	d.Apply(plan.Update{Focus: &plan.Focus{}})
	retired := 0
	for range 4 * 40 {
		retired += len(step().Retired)
	}
	if retired != 4 {
		t.Errorf("%d flows were retired", retired)
	}
}

func TestDronesObeyThePlan(t *testing.T) {
	sc := gen.Demo(1, 100)
	sc.DurationS, sc.Prefixes = 20, sc.Prefixes[:10]
	type flowKey struct {
		agent string
		ref   evidence.Ref
	}
	dst, byAgent, byTarget := map[flowKey]netip.Addr{}, map[string]uint64{}, map[netip.Addr]uint32{}
	fly(t, sc, func(second int, b *evidence.Batch) {
		for _, def := range b.Flows {
			dst[flowKey{b.ID.Agent, def.Ref}] = def.Flow.Dst
		}
		if second >= 10 {
			byAgent[b.ID.Agent] += b.Results()
			for _, p := range b.Probes {
				if p.TTL == 0 { // A probe aimed at a hop ends there.
					byTarget[dst[flowKey{b.ID.Agent, p.Flow}]] += p.Sent
				}
			}
		}
	})
	for name, sent := range byAgent {
		if sent > 6670 || sent < 5500 {
			t.Errorf("%s sent %d in 10 s", name, sent)
		}
	}
	for _, p := range sc.Prefixes {
		if sent := byTarget[p.Target]; sent > 10*planner.DestinationCap || sent == 0 {
			t.Errorf("%v got %d in 10 s", p.Target, sent)
		}
	}
}

func TestAFaultShowsOnItsLinkWhileItLasts(t *testing.T) {
	sc := gen.Demo(2, 10)
	sc.DurationS, sc.Events[0].UntilS, sc.Events[0].Loss = 30, 20, 0.3
	var far netip.Addr
	for _, l := range sc.Links {
		if l.ID == sc.Events[0].Link {
			far = l.BAddr
		}
	}
	crosses := map[string]map[evidence.Ref]bool{}
	var sent, lost [3]float64
	fly(t, sc, func(second int, b *evidence.Batch) {
		if crosses[b.ID.Agent] == nil {
			crosses[b.ID.Agent] = map[evidence.Ref]bool{}
		}
		for _, trace := range b.Traces {
			for _, hop := range trace.Hops {
				crosses[b.ID.Agent][trace.Flow] = crosses[b.ID.Agent][trace.Flow] || hop.Addr == far
			}
		}
		for _, p := range b.Probes {
			if crosses[b.ID.Agent][p.Flow] && p.TTL == 0 && second%10 != 0 {
				sent[second/10] += float64(p.Sent)
				lost[second/10] += float64(int(p.Sent) - len(p.RTTs))
			}
		}
	})
	for i, want := range []float64{0, 0.3, 0} {
		if got := lost[i] / sent[i]; !(math.Abs(got-want) < 0.05) {
			t.Errorf("from %d s the link loses %.3f of %.0f; want %v", 10*i, got, sent[i], want)
		}
	}
}

func TestOutlookAgreesWithTheEmulator(t *testing.T) {
	sc := gen.Demo(3, 100)
	for i := range sc.Links {
		sc.Links[i].Loss, sc.Links[i].JitterMs = 0.01, 2
	}
	oracle := NewWorld(sc, start).Oracle()
	f := evidence.Flow{Src: sc.Sites[0].Agents[0], Dst: sc.Sites[1].Agents[0], SrcPort: peerPort, DstPort: reflectPort, Proto: evidence.UDP}
	const n = 20000
	var arrives, returns, ms float64
	for i := range n {
		out := oracle.walker.Probe(start.Add(time.Duration(i)*time.Millisecond), f, 0)
		if out.Arrived {
			arrives++
		}
		if out.Reached {
			returns, ms = returns+1, ms+out.RTT.Seconds()*1000
		}
	}
	look := oracle.foresee(start, f)
	off := func(got float32, want float64) bool { return math.Abs(float64(got)/want-1) > 0.01 }
	if look.walk || off(look.arrives, arrives/n) || off(look.returns, returns/n) || off(look.rtt, ms/returns) {
		t.Errorf("foresaw %+v; the emulator gave %v, %v and %v ms", look, arrives/n, returns/n, ms/returns)
	}
}

func TestRosterDealsAgentsUnevenly(t *testing.T) {
	sc := gen.Demo(1, 100)
	names, sites := map[string]bool{}, map[string]int{}
	for _, who := range Roster(sc, 667, 1000, 1) {
		names[who.Name] = true
		sites[who.Hello.Site]++
	}
	if first, last := sites[sc.Sites[0].ID], sites[sc.Sites[7].ID]; len(names) != 1000 || first < 7*last || last == 0 {
		t.Errorf("%d agents: %v", len(names), sites)
	}
}
