package shard

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// send adds the agent's batch of that number.
func (a *absence) send(seq uint64, b evidence.Batch) {
	b.ID, b.ID.Seq = a.first.ID, seq
	a.Add(&b, 0, 1)
}

// totals compares the counts of the link after the first hop with what they should be.
func (a *absence) totals(to netip.Addr, sent, lost uint64) error {
	link := a.topo.FindLink(a.topo.FindAddr(a.first.Traces[0].Hops[0].Addr), a.topo.FindAddr(to), 0)
	if got := a.tally.CountLinks()[link]; got.Sent != sent || got.Lost != lost {
		return fmt.Errorf("the link to %v has lost %d of %d, not %d of %d", to, got.Lost, got.Sent, lost, sent)
	}
	return nil
}

// backlogAfterReroute holds back a batch from before a reroute, while later ones come and then none does.
func backlogAfterReroute(t *testing.T, held, silent time.Duration) (*absence, error) {
	a, reply := newAbsence(t), []time.Duration{time.Millisecond}
	a.send(1, evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 1, RTTs: reply}}})
	late := evidence.Batch{Probes: []evidence.Probes{{Time: a.now.Add(time.Second), Sent: 10, RTTs: slices.Repeat(reply, 7)}}}
	a.wait(10*time.Second, time.Second, func() {})
	old, seq := a.first.Traces[0].Hops, uint64(2)
	hops := slices.Clone(old)
	hops[1].Addr = netip.MustParseAddr("100.64.2.1")
	fresh := func() {
		seq++
		a.send(seq, evidence.Batch{Traces: []evidence.Trace{{Time: a.now, Hops: hops, Reached: true}}, Probes: []evidence.Probes{{Time: a.now, Sent: 1, RTTs: reply}}})
	}
	a.wait(held, 10*time.Second, fresh)
	a.wait(silent, 10*time.Second, func() {})
	a.restore()
	a.send(2, late)
	a.wait(time.Second, time.Second, func() {})
	wrong := a.totals(old[1].Addr, 11, 3)
	if wrong == nil {
		wrong = a.totals(hops[1].Addr, seq-2, 0)
	}
	a.wait(caughtUpAfter+3*time.Minute, 10*time.Second, fresh)
	return a, wrong
}

func TestABacklogFromBeforeARerouteCountsOnTheOldPath(t *testing.T) {
	for _, held := range []time.Duration{20 * time.Second, 3 * time.Minute, 70 * time.Minute} {
		if a, wrong := backlogAfterReroute(t, held, 5*time.Minute); wrong != nil || len(a.tally.Pasts) > 0 {
			t.Errorf("held for %v: %v; %d old paths are still kept", held, wrong, len(a.tally.Pasts))
		}
	}
}

func TestABacklogFromBeforeARerouteCountsOnTheOldPathAfterItsFlowWasShelved(t *testing.T) {
	if _, wrong := backlogAfterReroute(t, time.Minute, 20*time.Minute); wrong != nil {
		t.Error(wrong)
	}
}

// overtake sends results of a flow before its definition, and after those of so many flows that are never defined.
func overtake(t *testing.T, others int) (*absence, error) {
	a, reply := newAbsence(t), []time.Duration{time.Millisecond}
	var crowd evidence.Batch
	for i := range others {
		crowd.Probes = append(crowd.Probes, evidence.Probes{Flow: evidence.Ref(2 + i%1000), Time: a.now - sumSpan*clock.Time(i/1000), Sent: 1})
	}
	a.send(2, crowd)
	seq, traced := uint64(2), a.now
	a.wait(4*time.Second, time.Second, func() {
		seq++
		a.restore()
		a.send(seq, evidence.Batch{Probes: slices.Repeat([]evidence.Probes{{Flow: 1, Time: a.now, Sent: 3, RTTs: slices.Repeat(reply, 2)}}, maxOrphans/2)})
	})
	def, hops := a.first.Flows[0], a.first.Traces[0].Hops
	def.Ref, def.Flow.SrcPort = 1, 61001
	a.send(1, evidence.Batch{Flows: []evidence.FlowDef{def}, Traces: []evidence.Trace{{Flow: 1, Time: traced, Hops: hops, Reached: true}}})
	a.wait(time.Second, time.Second, func() {})
	return a, a.totals(hops[1].Addr, 3*2*maxOrphans, 2*maxOrphans)
}

func TestResultsThatOvertakeTheirDefinitionAllCount(t *testing.T) {
	if a, wrong := overtake(t, 0); wrong != nil || len(a.Waiting)+len(a.Sums) > 0 {
		t.Errorf("%v; %d results and %d sums still wait", wrong, len(a.Waiting), len(a.Sums))
	}
}

func TestResultsAreUnplacedIfTooManyFlowsAwaitTheirDefinitions(t *testing.T) {
	const others = maxOrphans + maxSums + 1
	a, _ := overtake(t, others)
	if len(a.Sums) != maxSums {
		t.Errorf("%d sums wait", len(a.Sums))
	}
	if a.wait(2*orphanWait, orphanWait, func() {}); len(a.Sums) > 0 {
		t.Errorf("%d sums wait for ever", len(a.Sums))
	}
	if wrong := a.totals(a.first.Traces[0].Hops[1].Addr, 0, 0); wrong != nil || a.tally.Unplaced != others+3*2*maxOrphans {
		t.Errorf("%v; %d are unplaced", wrong, a.tally.Unplaced)
	}
}

// definedLate sends a flow's results for a minute, and its definition in a batch of that number after a wait.
func definedLate(t *testing.T, seq uint64, wait time.Duration) (*absence, error) {
	a, traced, next := newAbsence(t), boundsEpoch, uint64(2)
	if seq != 1 {
		a.send(1, evidence.Batch{})
	}
	a.wait(time.Minute, time.Second, func() {
		next++
		a.send(next, evidence.Batch{Probes: []evidence.Probes{{Flow: 1, Time: a.now, Sent: 3, RTTs: []time.Duration{1, 1}}}})
	})
	a.wait(wait, 10*time.Second, func() {})
	a.restore()
	def, hops := a.first.Flows[0], a.first.Traces[0].Hops
	def.Ref, def.Flow.SrcPort = 1, 61001
	a.send(seq, evidence.Batch{Flows: []evidence.FlowDef{def}, Traces: []evidence.Trace{{Flow: 1, Time: traced, Hops: hops, Reached: true}}})
	a.wait(time.Second, time.Second, func() {})
	return a, a.totals(hops[1].Addr, 180, 60)
}

func TestResultsCountThoughTheirDefinitionIsLongInABacklog(t *testing.T) {
	for _, seq := range []uint64{1, 2} {
		for _, wait := range []time.Duration{30 * time.Second, 5 * time.Minute, 45 * time.Minute} {
			if a, wrong := definedLate(t, seq, wait); wrong != nil || len(a.Waiting)+len(a.Sums) > 0 {
				t.Errorf("with batch %d held for %v: %v; %d results and %d sums still wait", seq, wait, wrong, len(a.Waiting), len(a.Sums))
			}
		}
	}
}

func TestResultsDoNotWaitForEverForAMissingBatch(t *testing.T) {
	a := newAbsence(t)
	a.send(5, evidence.Batch{Probes: []evidence.Probes{{Flow: 1, Time: a.now, Sent: 1}}})
	if a.wait(time.Hour, 30*time.Second, func() {}); len(a.Waiting)+len(a.Sums) > 0 || a.tally.Unplaced != 1 {
		t.Errorf("%d results and %d sums still wait, and %d are unplaced", len(a.Waiting), len(a.Sums), a.tally.Unplaced)
	}
}

func TestAShelvedFlowsBacklogCountsOnEachOfItsPaths(t *testing.T) {
	a, reply := newAbsence(t), []time.Duration{time.Millisecond}
	var late evidence.Batch
	var seconds []netip.Addr
	a.send(1, evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 1, RTTs: reply}}})
	for i, second := range []string{"100.64.2.1", "100.64.3.1", "100.64.4.1", "100.64.4.1"} {
		a.wait(10*time.Second, time.Second, func() {})
		hops := slices.Clone(a.first.Traces[0].Hops)
		hops[1].Addr = netip.MustParseAddr(second)
		a.send(uint64(3+i), evidence.Batch{Traces: []evidence.Trace{{Time: a.now, Hops: hops, Reached: true}}})
		late.Probes, seconds = append(late.Probes, evidence.Probes{Time: a.now.Add(time.Second), Sent: 1 << i}), append(seconds, hops[1].Addr)
	}
	a.wait(20*time.Minute, 10*time.Second, func() {})
	if len(a.Shelf.Flows) != 1 {
		t.Fatal("the flow was not shelved")
	}
	a.send(2, late)
	a.wait(time.Second, time.Second, func() {})
	for i, want := range []uint64{1, 2, 4 + 8} {
		if wrong := a.totals(seconds[i], want, want); wrong != nil {
			t.Error(wrong)
		}
	}
}

func TestAnOutageJustAfterAGapKeepsTheOldPaths(t *testing.T) {
	a, reply := newAbsence(t), []time.Duration{time.Millisecond}
	a.send(1, evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 1, RTTs: reply}}})
	late := evidence.Batch{Probes: []evidence.Probes{{Time: a.now.Add(time.Second), Sent: 10}}}
	old := a.first.Traces[0].Hops
	hops := slices.Clone(old)
	hops[1].Addr = netip.MustParseAddr("100.64.2.1")
	a.wait(5*time.Second, 5*time.Second, func() {
		a.send(3, evidence.Batch{Traces: []evidence.Trace{{Time: a.now, Hops: hops, Reached: true}}})
	})
	a.wait(130*time.Second, 130*time.Second, func() {})
	a.wait(time.Second, time.Second, func() { a.send(2, late) })
	if wrong := a.totals(old[1].Addr, 11, 10); wrong != nil {
		t.Error(wrong)
	}
}

// The flow's second hop is 100.64.1.1 at first. A trace that has none stops at the gateway, as at a dead link.
func TestAnOvertakenTraceMovesItsFlowUnlessALaterOneShowsThoseHops(t *testing.T) {
	const first, other = "100.64.1.1", "100.64.2.1"
	type trace struct {
		second int
		hop    string
	}
	for _, c := range []struct {
		traces []trace
		want   string
	}{
		{[]trace{{50, ""}, {20, other}}, other},
		{[]trace{{40, ""}, {50, ""}, {20, other}}, other},
		{[]trace{{50, ""}, {20, other}, {30, first}}, first},
		{[]trace{{50, ""}, {30, first}, {20, other}}, first},
		{[]trace{{30, first}, {50, ""}, {20, other}}, first},
		{[]trace{{40, ""}, {50, first}, {20, other}}, first},
	} {
		a := newAbsence(t)
		a.wait(time.Minute, time.Second, func() {})
		for i, next := range c.traces {
			trace := evidence.Trace{Time: boundsEpoch.Add(time.Duration(next.second) * time.Second), Hops: slices.Clone(a.first.Traces[0].Hops)}
			if trace.Reached = next.hop != ""; trace.Reached {
				trace.Hops[1].Addr = netip.MustParseAddr(next.hop)
			} else {
				trace.Hops = trace.Hops[:1]
			}
			a.wait(time.Second, time.Second, func() { a.send(uint64(i+1), evidence.Batch{Traces: []evidence.Trace{trace}}) })
			a.restore()
		}
		if got := a.topo.Addrs[a.topo.LastRouter(&a.topo.Flows[1].Path)].IP.Addr(); got.String() != c.want {
			t.Errorf("after %v it goes by %v, not %v", c.traces, got, c.want)
		}
	}
}
