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
