package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/tally"
)

func (a *absence) crashAtCut() (err error) {
	defer func() {
		if recover() == nil {
			a.Fatal("it did not crash")
		}
		a.Shard, err = a.Salvage()
	}()
	a.Cut(a.now)
	return nil
}

func (a *absence) probe() {
	a.Add(&evidence.Batch{ID: a.first.ID, Probes: []evidence.Probes{{Time: a.now, Sent: 1, RTTs: []time.Duration{time.Millisecond}}}}, 0, 1)
	a.owed++
}

func TestACrashInACutLosesOnlyTheResultThatCausedIt(t *testing.T) {
	a := newAbsence(t)
	for crashes := 1; ; crashes++ {
		a.probe()
		a.tally.Queue.Results = append(a.tally.Queue.Results, tally.Result{At: a.now, Flow: 1, Agent: 1, Sent: 1, Whole: 99})
		a.probe()
		if err := a.crashAtCut(); (err != nil) != (crashes > mostSalvages) {
			t.Fatalf("after %d crashes: %v", crashes, err)
		} else if err != nil {
			return
		}
		a.wait(time.Second, time.Second, func() {})
		a.check()
	}
}

func TestWhatACrashDropsIsUnplaced(t *testing.T) {
	a := newAbsence(t)
	before := a.Cut(a.now).Unplaced
	// It crashes as it settles the result whose agent is not on the map.
	a.Sums = []Orphan{{Agent: 1, Incarnation: 99, Probes: evidence.Probes{Sent: 3}}}
	a.Waiting = []Orphan{a.Sums[0], {Agent: 99, Probes: evidence.Probes{Sent: 5}}, a.Sums[0]}
	if err := a.crashAtCut(); err != nil {
		t.Fatal(err)
	}
	func() {
		names := a.topo.Agents
		defer func() { _, a.topo.Agents = recover(), names }()
		a.topo.Agents = nil
		a.probe()
	}()
	kept, err := a.Salvage()
	if err != nil {
		t.Fatal(err)
	}
	if got := kept.Cut(a.now).Unplaced - before; got != 3+5+3+1 {
		t.Errorf("%d probes are unplaced", got)
	}
}
