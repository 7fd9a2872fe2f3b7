package shard

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
)

const wholeFleet, ownAgents = 3000, 10

// newPartOfKestrel is a small shard of a large fleet.
func newPartOfKestrel() *fleet {
	f, terms := newFleet(ownAgents), planner.Terms{Fleet: wholeFleet}
	for _, agent := range f.topo.Agents[1:] {
		part := &terms.Parts[f.config.Index]
		part.Deals = append(part.Deals, planner.Deal{Agent: agent.Name})
	}
	f.Obey(&Directive{Terms: terms})
	return f
}

func TestAShortBeatBringsALargeFleetNoMoreRoundsOfPlans(t *testing.T) {
	for _, beat := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 330 * time.Millisecond, 500 * time.Millisecond} {
		f, rounds := newPartOfKestrel(), 0
		for end := f.now.Add(time.Minute); f.now < end; f.now = f.now.Add(beat) {
			for agent := range ownAgents {
				f.send(agent, evidence.Batch{})
			}
			if f.Cut(f.now).Plans.Loads != nil {
				rounds++
			}
		}
		if turns := f.planner.Agents[0].Turns; rounds != 4 || turns < 4 || turns > 5 {
			t.Errorf("with cuts %v apart, a minute has %d rounds, and an agent has had %d turns", beat, rounds, turns)
		}
	}
}

// looksIn has some agents probe each flow once a second, and returns how long after the start each look came.
func (f *fleet) looksIn(span time.Duration, agents int) (looks []time.Duration) {
	for start, last := f.now, f.desk.Rates.Looked; f.now.Sub(start) < span; f.cut() {
		if f.now/clock.Time(fleetCut)%4 == 0 {
			f.probe(agents)
		}
		if looked := f.desk.Rates.Looked; looked != last {
			looks, last = append(looks, looked.Sub(start)), looked
		}
	}
	return looks
}

func TestALargeFleetsRatesAreMeasuredLessOftenOnlyWhileTheyHold(t *testing.T) {
	reroute := func(f *fleet) {
		var b evidence.Batch
		for i := range fleetFlows / 25 {
			hop := evidence.Hop{TTL: 1, Addr: fleetAddr(6, 0, 0), RTT: time.Millisecond, ReplyTTL: 60}
			b.Traces = append(b.Traces, evidence.Trace{Flow: evidence.Ref(i), Time: f.now, Hops: []evidence.Hop{hop}})
		}
		f.send(0, b)
	}
	for name, c := range map[string]struct {
		change func(*fleet)
		agents int
	}{
		"an agent stops":    {func(*fleet) {}, ownAgents - 1},
		"a few flows move":  {reroute, ownAgents},
		"a solver is fresh": {func(f *fleet) { f.desk.Retell() }, ownAgents},
	} {
		f := newPartOfKestrel()
		f.looksIn(time.Minute, ownAgents)
		if looks := f.looksIn(32*time.Second, ownAgents); len(looks) != 4 {
			t.Errorf("while all is calm, the looks are at %v", looks)
		}
		for f.looksIn(fleetCut, ownAgents); f.now.Sub(f.desk.Rates.Looked) > 2*fleetCut; {
			f.looksIn(fleetCut, ownAgents)
		}
		c.change(f)
		if looks := f.looksIn(5*time.Second/2, c.agents); len(looks) == 0 {
			t.Errorf("%s just after a look, and none follows in time", name)
		}
		f.looksIn(time.Minute, c.agents)
		if rate := f.desk.Flows[fleetFlows].Rate; rate < 0.95 || rate > 1.05 {
			t.Errorf("%s, and a flow with one probe a second has a rate of %v", name, rate)
		}
	}
}

func TestALargeFleetsOrdersAreRenewedWhileTheSolverIsBusy(t *testing.T) {
	f := newPartOfKestrel()
	f.looksIn(time.Second, ownAgents)
	draw := seam.Draw{Count: 1, Rate: 5}
	f.Obey(&Directive{Solved: true, Terms: planner.Terms{Fleet: wholeFleet}, Orders: seam.Orders{Trials: []seam.Order{{Trial: 1, Draws: []seam.Draw{draw}}}}})
	boosted := &f.desk.Flows[f.desk.Trials[0].Flows[0]]
	var renewals []clock.Time
	for range 24 {
		f.looksIn(fleetCut, ownAgents)
		renewals = append(renewals, boosted.Until)
		if boosted.Until <= f.now {
			t.Fatalf("the extra probes lapsed %v ago", f.now.Sub(boosted.Until))
		}
	}
	if n := len(slices.Compact(renewals)); n > 9 {
		t.Errorf("they were renewed %d times in 6 s", n)
	}
}

func TestALargeFleetsShardThatIsRestoredReportsTheSame(t *testing.T) {
	steady, restored := newPartOfKestrel(), newPartOfKestrel()
	steady.looksIn(20*time.Second, ownAgents)
	restored.looksIn(20*time.Second, ownAgents)
	restoreAmidChores(t, steady, restored)
}
