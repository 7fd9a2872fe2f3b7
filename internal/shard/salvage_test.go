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
