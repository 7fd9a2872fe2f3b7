package shard

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// redefinition is the first batch of a later start, which has the same flow under another ref and remembers its path.
func (a *absence) redefinition(incarnation uint64, ref evidence.Ref) *evidence.Batch {
	b := *a.first
	b.ID.Incarnation, b.ID.Seq = incarnation, 1
	b.Flows, b.Traces = slices.Clone(b.Flows), slices.Clone(b.Traces)
	b.Flows[0].Ref, b.Traces[0].Flow, b.Traces[0].Hops = ref, ref, slices.Clone(b.Traces[0].Hops)
	for i := range b.Traces[0].Hops {
		b.Traces[0].Hops[i].Flags, b.Traces[0].Hops[i].RTT = evidence.Inferred, 0
	}
	return &b
}

func (a *absence) theFlow() topo.FlowID {
	return a.topo.Find(a.topo.FindAgent(a.first.ID.Agent), topo.TupleOf(a.first.Flows[0].Flow))
}

// The flow leaves the map after 15 minutes, and its agent after an hour.
func TestAFlowThatIsDefinedAgainKeepsItsBaseline(t *testing.T) {
	const usual = 7 * time.Millisecond
	for _, away := range []time.Duration{time.Second, 20 * time.Minute, 3 * time.Hour} {
		a := newAbsence(t)
		a.send(1, evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 8, RTTs: slices.Repeat([]time.Duration{usual}, 8)}}})
		a.wait(away, min(away, 30*time.Second), func() {})
		a.restore()
		b := a.redefinition(77, 5)
		b.Probes = []evidence.Probes{{Flow: 5, Time: a.now, Sent: 8, RTTs: slices.Repeat([]time.Duration{10 * usual}, 8)}}
		a.Add(b, 0, 1)
		a.wait(time.Second, time.Second, func() {})
		id := a.theFlow()
		f, timing := &a.topo.Flows[id], a.tally.Timing(id)
		if !f.Leads(77, 5) || !f.Steerable() || f.Since != boundsEpoch || timing.Usual != 7 || timing.Run == 0 || len(a.topo.Flows)-len(a.topo.Free) != 2 {
			t.Errorf("after %v it is %+v with %+v, of %d flows", away, a.topo.Names(id), timing, len(a.topo.Flows)-1)
		}
	}
}

// Each start defines the flow, probes it, and may retire it. The spools of the earlier ones come in any order, after the last has spoken.
func TestSpoolsOfEarlierStartsCountOnTheFlowAndLeaveItToTheLast(t *testing.T) {
	const starts = 5
	for seed := range uint64(100) {
		a, random := newAbsence(t), rand.New(rand.NewPCG(seed, 0))
		a.wait(time.Minute, time.Second, func() {})
		var spools []*evidence.Batch
		for n := range starts {
			ref, at := evidence.Ref(random.IntN(3)), boundsEpoch.Add(time.Duration(n+1)*time.Second)
			defines := a.redefinition(uint64(100+n), ref)
			probes := &evidence.Batch{ID: defines.ID, Probes: []evidence.Probes{{Flow: ref, Time: at, Sent: 1 << n, RTTs: []time.Duration{1}}}}
			if probes.ID.Seq++; random.IntN(2) == 0 {
				probes.Retired = []evidence.Ref{ref}
			}
			spools, a.owed = append(spools, defines, probes), a.owed+1<<n
		}
		random.Shuffle(len(spools), func(i, j int) { spools[i], spools[j] = spools[j], spools[i] })
		last := a.redefinition(99, 1)
		a.Add(last, 0, 1)
		for _, b := range spools {
			a.Add(b, 0, 1)
			if a.wait(time.Second, time.Second, func() {}); random.IntN(8) == 0 {
				a.restore()
			}
		}
		a.Add(&evidence.Batch{ID: evidence.BatchID{Agent: last.ID.Agent, Incarnation: 99, Seq: 2}, Probes: []evidence.Probes{{Flow: 1, Time: a.now, Sent: 1}}}, 0, 1)
		a.owed++
		a.wait(time.Second, time.Second, func() {})
		if a.check(); !a.topo.Flows[a.theFlow()].Leads(99, 1) || !a.topo.Flows[a.theFlow()].Steerable() {
			t.Fatalf("seed %d: its names are %+v", seed, a.topo.Names(a.theFlow()))
		}
	}
}

func TestTheNamesOfEarlierStartsAreForgotten(t *testing.T) {
	a := newAbsence(t)
	b := a.redefinition(77, 5)
	a.Add(b, 0, 1)
	a.wait(2*caughtUpAfter, 10*time.Second, func() {
		b.ID.Seq++
		a.Add(&evidence.Batch{ID: b.ID, Probes: []evidence.Probes{{Flow: 5, Time: a.now, Sent: 1}}}, 0, 1)
	})
	if len(a.topo.Former) > 0 || len(a.Shelf.Starts) != 1 || len(a.tally.Journals) > 0 {
		t.Errorf("it keeps the names %v, the starts %v and the journals %v", a.topo.Former, a.Shelf.Starts, a.tally.Journals)
	}
}

// The move is in the spool of the start that crashed, and its file of flows was older.
func TestAMoveInAnEarlierStartsSpoolTakesTheResultsOfTheNext(t *testing.T) {
	a, reply := newAbsence(t), []time.Duration{time.Millisecond}
	moved := evidence.Trace{Time: a.now.Add(10 * time.Second), Reached: true, Hops: slices.Clone(a.first.Traces[0].Hops)}
	moved.Hops[1].Addr = netip.MustParseAddr("100.64.2.1")
	a.wait(time.Minute, time.Second, func() {})
	b := a.redefinition(77, 5)
	a.Add(b, 0, 1)
	a.wait(200*time.Second, time.Second, func() {
		b.ID.Seq++
		a.Add(&evidence.Batch{ID: b.ID, Probes: []evidence.Probes{{Flow: 5, Time: a.now, Sent: 1, RTTs: reply}}}, 0, 1)
	})
	a.send(1, evidence.Batch{Traces: []evidence.Trace{moved}})
	a.wait(time.Second, time.Second, func() {})
	if wrong := a.totals(moved.Hops[1].Addr, 200, 0); wrong != nil {
		t.Error(wrong)
	}
}
