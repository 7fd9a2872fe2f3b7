package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// sendAs has an agent define flows, and probe each once.
func (a *absence) sendAs(agent string, seq uint64, from, to int) {
	b := a.flowsAndProbes(from, to)
	b.ID = evidence.BatchID{Agent: agent, Incarnation: 1, Seq: seq}
	for i := range b.Flows {
		b.Flows[i].Agent = agent
		b.Traces = append(b.Traces, evidence.Trace{Flow: b.Flows[i].Ref, Time: a.now, Hops: a.first.Traces[0].Hops})
	}
	a.Add(&b, 0, 1)
	a.wait(time.Second, time.Second, func() {})
}

func (a *absence) flowsOf(agent string) int {
	return int(a.topo.AgentFlows(a.topo.FindAgent(agent)).GetCardinality())
}

func TestShortMemoryRefusesAFloodsFlowsAndNothingElse(t *testing.T) {
	a := newAbsence(t)
	a.sendAs("modest", 1, 0, 10)
	a.sendAs("flood", 1, 0, 100)
	a.Ration(true)
	a.restore()

	a.sendAs("flood", 2, 0, 3000)
	if r := a.Cut(a.now); a.flowsOf("flood") > 101 || !a.Full() || r.Unplaced != uint64(3000-a.flowsOf("flood")) {
		t.Errorf("the flood has %d flows, %d probes are unplaced, and Full is %v", a.flowsOf("flood"), r.Unplaced, a.Full())
	}
	if waiting := len(a.Waiting) + len(a.Strays); waiting > 0 {
		t.Errorf("%d results of refused flows take memory", waiting)
	}
	if a.sendAs("modest", 2, 10, 30); a.flowsOf("modest") != 30 {
		t.Errorf("an agent with few flows got %d of 30", a.flowsOf("modest"))
	}
	a.Ration(false)
	if a.sendAs("flood", 3, 0, 3000); a.flowsOf("flood") != 3000 {
		t.Errorf("with memory to spare, the flood got %d of 3000 flows", a.flowsOf("flood"))
	}
}

func TestShortMemoryBoundsTheFlowsOfAnyNumberOfAgents(t *testing.T) {
	a := newAbsence(t)
	a.sendAs("first", 1, 0, 1000)
	a.Ration(true)
	for i := range 100 {
		a.sendAs(string(rune('A'+i)), 1, 0, 100)
	}
	if flows := a.topo.FlowCount(); flows > 1002+1002/reserveParts+leastReserve {
		t.Errorf("the map has grown to %d flows", flows)
	}
}

func TestShortMemoryUsesTheRowsThatHaveFallenFree(t *testing.T) {
	a := newAbsence(t)
	a.sendAs("gone", 1, 0, 3000)
	a.Ration(true)
	a.wait(20*time.Minute, 10*time.Second, func() {})
	if a.sendAs("new", 1, 0, 3000); a.flowsOf("new") != 3000 {
		t.Errorf("a new agent got %d of the 3000 free rows", a.flowsOf("new"))
	}
}

func TestAFewWatchedFlowsAmongManyRefusedKeepNoSiteFresh(t *testing.T) {
	a := newAbsence(t)
	a.topo.MostFlows, a.config.Index = 8, Of("ams")
	var seq uint64
	ageWith := func(flows int) time.Duration {
		a.wait(time.Minute, time.Second, func() {
			b := a.flowsAndProbes(0, flows)
			seq++
			a.send(seq, b)
		})
		return a.now.Sub(a.Cut(a.now).Sites[0].Newest)
	}
	if age := ageWith(12); age > time.Second {
		t.Errorf("with 8 flows of 12 on the map, the site is %v old", age)
	}
	if age := ageWith(20); age < time.Minute {
		t.Errorf("with 8 flows of 20 on the map, the site is %v old", age)
	}
	if age := ageWith(8); age > time.Second {
		t.Errorf("with all on the map again, the site is %v old", age)
	}
}

func TestShortMemoryGivesARestartedAgentTheRowsOfItsLastStart(t *testing.T) {
	a := newAbsence(t)
	a.sendAs("a", 1, 0, 3000)
	a.Ration(true)
	restated := func(seq uint64) {
		b := a.flowsAndProbes(3000, 6000)
		b.ID, b.Hello = evidence.BatchID{Agent: "a", Incarnation: 2, Seq: seq}, a.first.Hello
		a.Add(&b, 0, 1)
	}
	restated(1)
	a.wait(10*time.Second, time.Second, func() {})
	restated(2)
	if refs := a.topo.Refs(a.topo.FindAgent("a"), 2); refs.Get(5999) == 0 || len(a.topo.Flows) > 3002+3002/reserveParts+leastReserve {
		t.Errorf("its last flow is %d, in a table of %d", refs.Get(5999), len(a.topo.Flows))
	}
}

func TestASiteIsCrowdedWhileItProbesRefusedFlows(t *testing.T) {
	a := newAbsence(t)
	a.topo.MostFlows = 8
	var seq uint64
	crowdedAfter := func(span time.Duration, flows int, stated bool) bool {
		a.wait(span, time.Second, func() {
			b := a.flowsAndProbes(0, flows)
			if seq++; !stated {
				b.Flows = nil
			}
			a.send(seq, b)
		})
		return len(a.Crowded()) > 0
	}
	if crowdedAfter(5*time.Second, 8, true) {
		t.Error("it is crowded though all fit")
	}
	if !crowdedAfter(5*time.Second, 9, true) {
		t.Error("it is not crowded though a flow was refused")
	}
	a.restore()
	a.topo.MostFlows = 8
	if !crowdedAfter(2*fullFor, 9, false) {
		t.Error("it is not crowded though it still probes that flow")
	}
	a.topo.MostFlows = 16
	if crowdedAfter(fullFor+5*time.Second, 9, true) {
		t.Error("it is still crowded though there is room")
	}
}
