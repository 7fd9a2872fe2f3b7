package shard

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/tally"
)

func (a *absence) flood(results int) {
	lost := slices.Repeat([]evidence.Probes{{Time: a.now, Sent: 1}}, 1000)
	for range results / len(lost) {
		a.Add(&evidence.Batch{ID: a.first.ID, Probes: lost}, 0, 1)
	}
}

func TestAFloodsResultsAreNotCopiedWhileTheyWait(t *testing.T) {
	const results, bytesEach = 2_000_000, 24
	a := newAbsence(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	a.flood(results)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 2*results*bytesEach {
		t.Errorf("%d results took %d MiB", results, took>>20)
	}
	if got := len(a.Snapshot().saved.Tally.Queue.Results); got != results {
		t.Errorf("a snapshot holds %d of %d results", got, results)
	}
}

func TestACrashInAFloodLosesOnlyTheResultThatCausedIt(t *testing.T) {
	a := newAbsence(t)
	for i := range 400_000 {
		if a.probe(); i == 200_000 {
			a.tally.Queue.Results = append(a.tally.Queue.Results, tally.Result{At: a.now, Flow: 1, Agent: 1, Sent: 1, Whole: 99})
		}
	}
	if err := a.crashAtCut(); err != nil {
		t.Fatal(err)
	}
	a.wait(time.Second, time.Second, func() {})
	a.check()
}
