package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Batches 3 to 99 are missing. The log that had them was given up, or else they are in a backlog.
func TestAnAgentRestatesItsPathsOnceIfItsBatchesAreLost(t *testing.T) {
	for _, lost := range []bool{true, false} {
		a, asked := newAbsence(t), map[clock.Time]bool{}
		send := func(seq uint64, age time.Duration) {
			b := &evidence.Batch{ID: a.first.ID, Hello: a.first.Hello, Probes: []evidence.Probes{{Time: a.now.Add(-age), Sent: 1}}}
			b.ID.Seq = seq
			a.Add(b, 0, 1)
		}
		send(1, 0)
		send(2, 0)
		// The first batch after a restore can come before the first new cut.
		a.now = a.now.Add(time.Minute)
		fresh, old := uint64(100), uint64(3)
		second := func() {
			if send(fresh, 0); !lost && old < 100 {
				send(old, time.Minute)
			}
			fresh, old = fresh+1, old+1
			if at := a.planner.Agents[0].Restate; at != 0 {
				asked[at] = true
			}
		}
		a.wait(6*time.Second, time.Second, second)
		soon := len(asked)
		if a.wait(3*time.Minute, time.Second, second); (soon == 1) != lost || len(asked) != soon {
			t.Errorf("with the batches lost (%v), it was asked %d times soon, and %d in all", lost, soon, len(asked))
		}
	}
}

func TestResultsAreUnsureUntilTheGapIsFilledOrPathsAreRestated(t *testing.T) {
	for _, restates := range []bool{true, false} {
		a := newAbsence(t)
		a.tally.Flows[1].Followed = true
		send := func(seq uint64, b evidence.Batch) (unsure bool) {
			a.wait(time.Second, time.Second, func() {
				b.ID, b.Probes = a.first.ID, []evidence.Probes{{Time: a.now, Sent: 1}}
				b.ID.Seq = seq
				a.Add(&b, 0, 1)
			})
			return a.tally.News.Items[0].Unsure
		}
		if send(1, evidence.Batch{}) || !send(12, evidence.Batch{}) {
			t.Error("the doubt does not start at the gap")
		}
		for seq := uint64(2); seq < 11; seq++ {
			if !send(seq, evidence.Batch{}) {
				t.Errorf("batch %d of the backlog ends the doubt", seq)
			}
		}
		if a.planner.Agents[0].Restate == 0 {
			t.Error("a trial waits for the backlog, and the agent is not asked for its paths")
		}
		last := uint64(11)
		if restates {
			send(13, *a.first)
			last = 14
		}
		if send(last, evidence.Batch{}) {
			t.Errorf("the doubt outlasts batch %d", last)
		}
	}
}

// numbered is an agent whose first start has a flow that a trial follows.
type numbered struct{ *absence }

func newNumbered(t *testing.T) numbered {
	a := numbered{newAbsence(t)}
	a.tally.Flows[1].Followed = true
	return a
}

// unsure takes a second to send a batch of the first start, and reports how its result is marked.
func (a numbered) unsure(seq uint64) bool {
	a.wait(time.Second, time.Second, func() {
		b := &evidence.Batch{ID: a.first.ID, Probes: []evidence.Probes{{Time: a.now, Sent: 1}}}
		b.ID.Seq = seq
		a.Add(b, 0, 1)
	})
	return a.tally.News.Items[0].Unsure
}

// doubted sends n batches, some numbers apart, and counts those that are unsure.
func (a numbered) doubted(from, apart uint64, n int) (unsure int) {
	for i := range uint64(n) {
		if a.unsure(from + i*apart) {
			unsure++
		}
	}
	return unsure
}

func (a numbered) otherStart(seq uint64) {
	a.Add(&evidence.Batch{ID: evidence.BatchID{Agent: a.first.ID.Agent, Incarnation: a.first.ID.Incarnation + 1, Seq: seq}}, 0, 1)
}

func TestABatchOfAnotherStartHidesNoGap(t *testing.T) {
	for _, before := range []bool{true, false} {
		a := newNumbered(t)
		if a.unsure(1); !before {
			a.unsure(10)
		}
		a.otherStart(1)
		if a.restore(); !a.unsure(11) {
			t.Errorf("a batch that came before the gap showed (%v) has hidden it", before)
		}
	}
}

func TestABacklogFromBeforeTheFirstNumberFillsNoLaterGap(t *testing.T) {
	a := newNumbered(t)
	a.unsure(10)
	a.unsure(15)
	if a.doubted(1, 1, 9) != 9 || a.doubted(11, 1, 4) != 3 {
		t.Error("the doubt does not last just until batches 11 to 14 have come")
	}
	a = newNumbered(t)
	if a.unsure(10) || a.doubted(1, 1, 9) != 8 {
		t.Error("the doubt does not last just while batches 2 to 9 are missing")
	}
}

func TestDoubtOfAStartEndsThoughAnotherSpeaksLast(t *testing.T) {
	a := newNumbered(t)
	a.unsure(1)
	var unsure int
	for seq := range uint64(120) {
		a.wait(time.Second, time.Second, func() {
			b := &evidence.Batch{ID: a.first.ID, Probes: []evidence.Probes{{Time: a.now, Sent: 1}}}
			b.ID.Seq = 10 + seq
			a.Add(b, 0, 1)
			a.otherStart(1 + seq)
		})
		if a.tally.News.Items[0].Unsure {
			unsure++
		}
	}
	if unsure != 90 {
		t.Errorf("its results were unsure for %d s", unsure)
	}
}

func TestAnAgentThatNeverRestatesIsDoubtedAtEachGap(t *testing.T) {
	a := newNumbered(t)
	a.unsure(1)
	for _, from := range []uint64{1000, 2000, 3000} {
		if unsure := a.doubted(from, 1, 200); unsure != 90 {
			t.Errorf("after the gap before %d its results were unsure for %d s", from, unsure)
		}
	}
}

func TestAnAgentThatAlwaysSkipsNumbersIsNotDoubtedForEver(t *testing.T) {
	a := newNumbered(t)
	a.unsure(1)
	if unsure := a.doubted(3, 2, 400); unsure != 90 {
		t.Errorf("its results were unsure for %d s", unsure)
	}
}

func TestStartsThatLeftNoFlowsAreForgotten(t *testing.T) {
	a := newAbsence(t)
	a.wait(40*time.Minute, 10*time.Second, func() {
		a.first.ID.Incarnation++
		a.Add(&evidence.Batch{ID: a.first.ID}, 0, 1)
		a.speak()
	})
	a.wait(keepShelved+time.Hour, time.Minute, a.speak)
	if len(a.Shelf.Starts) > 1 {
		t.Errorf("it follows %d starts", len(a.Shelf.Starts))
	}
}
