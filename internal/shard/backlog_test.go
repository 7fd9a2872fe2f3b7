package shard

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// absence is a shard whose one agent has traced a flow, and is then heard no more.
type absence struct {
	*testing.T
	*Shard
	first *evidence.Batch
	now   clock.Time
	// owed counts the probes of that flow.
	owed uint64
}

func newAbsence(t *testing.T) *absence {
	a := &absence{T: t, Shard: New(Config{}, new(Lists)), first: wayBack(), now: boundsEpoch}
	a.first.Flows[0].Flow.SrcPort = 61000
	a.first.Traces = []evidence.Trace{{Time: a.now, Reached: true}}
	for i, addr := range []string{"100.64.0.1", "100.64.1.1", "198.18.1.1"} {
		a.first.Traces[0].Hops = append(a.first.Traces[0].Hops, evidence.Hop{TTL: uint8(i + 1), Addr: netip.MustParseAddr(addr), RTT: time.Millisecond})
	}
	a.Add(a.first, 0, 1)
	a.Cut(a.now)
	return a
}

func (a *absence) wait(d, every time.Duration, each func()) {
	for end := a.now.Add(d); a.now < end; {
		a.now = a.now.Add(every)
		each()
		a.Cut(a.now)
	}
}

// backlog sends more results than may wait for a definition.
func (a *absence) backlog() {
	const results = 2 * maxOrphans
	probes := evidence.Probes{Time: a.now.Add(-time.Minute), Sent: 1, RTTs: []time.Duration{time.Millisecond}}
	a.Add(&evidence.Batch{ID: a.first.ID, Probes: slices.Repeat([]evidence.Probes{probes}, results)}, 0, 1)
	a.owed += results
	a.wait(time.Second, time.Second, func() {})
}

// speak has a later start of the agent probe a flow with no path.
func (a *absence) speak() {
	b := wayBack()
	b.ID.Incarnation++
	b.Traces, b.Probes = nil, []evidence.Probes{{Time: a.now, Sent: 1}}
	a.Add(b, 0, 1)
}

func (a *absence) restore() {
	var file bytes.Buffer
	if err := a.Snapshot().Write(&file); err != nil {
		a.Fatal(err)
	}
	saved, err := Read(&file)
	if err != nil {
		a.Fatal(err)
	}
	a.Shard = saved.Start(Config{}, new(Lists))
}

func (a *absence) check() {
	a.Helper()
	if err := a.miscount(); err != nil {
		a.Error(err)
	}
}

func (a *absence) miscount() error {
	addrs := a.first.Traces[0].Hops
	link := a.topo.FindLink(a.topo.FindAddr(addrs[0].Addr), a.topo.FindAddr(addrs[1].Addr), 0)
	if sent := a.tally.CountLinks()[link].Sent; sent != a.owed {
		return fmt.Errorf("the link counts %d of %d probes", sent, a.owed)
	}
	return nil
}

func TestABacklogCountsAfterALongOutageOfTheCluster(t *testing.T) {
	a := newAbsence(t)
	a.wait(20*time.Minute, 20*time.Minute, func() {})
	a.backlog()
	a.check()
}

func TestABacklogCountsAfterItsAgentWasLongCutOff(t *testing.T) {
	// In three hours the links and the agent leave the map too.
	for _, away := range []time.Duration{20 * time.Minute, 3 * time.Hour} {
		a := newAbsence(t)
		a.wait(away, 30*time.Second, func() {})
		a.restore()
		a.wait(5*time.Minute, 10*time.Second, a.speak)
		a.backlog()
		a.check()
	}
}

// Fresh batches overtake a backlog, and so does the news that a flow is retired.
func TestASlowBacklogCountsAfterItsFlowWasRetired(t *testing.T) {
	a := newAbsence(t)
	a.wait(5*time.Minute, 10*time.Second, func() {})
	a.Add(&evidence.Batch{ID: a.first.ID, Retired: []evidence.Ref{0}}, 0, 1)
	for range 3 {
		a.wait(8*time.Minute, 10*time.Second, a.speak)
		a.backlog()
	}
	a.check()
}

func TestABacklogThatIsHeldBackCountsAfterItsFlowWasRetired(t *testing.T) {
	a := newAbsence(t)
	fresh := wayBack()
	fresh.Flows[0].Ref, fresh.Traces, fresh.ID.Seq = 1, nil, 1
	a.Add(fresh, 0, 1)
	fresh.Retired, fresh.ID.Seq = []evidence.Ref{0}, 100
	a.wait(30*time.Minute, 10*time.Second, func() {
		fresh.Probes = []evidence.Probes{{Flow: 1, Time: a.now, Sent: 1}}
		fresh.ID.Seq++
		a.Add(fresh, 0, 1)
	})
	a.backlog()
	a.check()
}

func TestNothingIsKeptForAnAgentThatIsBackOrLongGone(t *testing.T) {
	back, gone := newAbsence(t), newAbsence(t)
	back.wait(20*time.Minute, 30*time.Second, func() {})
	back.wait(20*time.Minute, 10*time.Second, back.speak)
	gone.wait(keepShelved+time.Hour, 2*time.Minute, func() {})
	for _, a := range []*absence{back, gone} {
		if len(a.Shelf.Flows)+len(a.Shelf.Behind) > 0 {
			t.Errorf("at %v the shelf holds %+v", a.now.Sub(boundsEpoch), a.Shelf)
		}
	}
}

// A flow's earlier path is shelved for a day. After that nothing tells which path its backlog took.
func TestABacklogAfterADayIsUnplacedAndNotOnThePresentPath(t *testing.T) {
	elsewhere := netip.MustParseAddr("100.64.2.1")
	returnsAfter := func(away time.Duration) *absence {
		a := newAbsence(t)
		a.wait(away, 2*time.Minute, func() {})
		moved := *a.first
		moved.Traces = []evidence.Trace{{Time: a.now, Reached: true, Hops: slices.Clone(a.first.Traces[0].Hops)}}
		moved.Traces[0].Hops[1].Addr = elsewhere
		a.Add(&moved, 0, 1)
		a.backlog()
		return a
	}
	a := returnsAfter(3 * time.Hour)
	if a.check(); a.tally.Unplaced > 0 {
		t.Errorf("%d are unplaced after three hours", a.tally.Unplaced)
	}
	a = returnsAfter(keepShelved + time.Hour)
	if wrong := a.totals(elsewhere, 0, 0); wrong != nil || a.Cut(a.now).Unplaced != a.owed {
		t.Errorf("%v; %d of %d are unplaced", wrong, a.tally.Unplaced, a.owed)
	}
}
