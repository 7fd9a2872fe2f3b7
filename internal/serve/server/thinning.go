package server

import (
	"context"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

const (
	thinningRound = time.Second
	// thinningCut is the share of the steady probes that goes in a round in which every agent is refused.
	thinningCut = 0.2
	// thinningEase times the rounds since the last cut come back in a round. So the
	// fleet stays near the load that was too much, and yet all is back 30 s after a stall.
	thinningEase = 0.002
)

// thinning finds the share of their steady probes that agents must leave unsent, so that their batches are not refused.
// A refused batch is late with its trials' results too, and fetches no orders.
type thinning struct {
	share      float64
	began      clock.Time
	refused    map[string]bool
	calmRounds int
}

// refuse notes that an agent's batch found no room. A backlog needs room too: until it is in, its agent's
// results name nothing, and shards keep a journal for each of its flows.
func (t *thinning) refuse(agent string) {
	if t.refused == nil {
		t.refused = map[string]bool{}
	}
	t.refused[agent] = true
}

// advance ends the rounds that are over. agents is how many send to this node.
func (t *thinning) advance(agents int, now clock.Time) {
	for ; now.Sub(t.began) >= thinningRound; t.began = t.began.Add(thinningRound) {
		// One agent that floods the node is held to its share, and must cost the rest nothing.
		others := len(t.refused) - 1
		clear(t.refused)
		if others > 0 {
			t.share = min(api.MaxThin, t.share+(1-t.share)*thinningCut*float64(others)/float64(max(agents, others)))
			t.calmRounds = 0
			continue
		}
		t.calmRounds++
		if t.share = max(0, t.share-thinningEase*float64(t.calmRounds)); t.share == 0 {
			t.began = now
			return
		}
	}
}

// yieldToEvidence follows optional work in the shards' queues. While agents are told to send less, such work gets a tenth of the time.
func (a *admission) yieldToEvidence(ctx context.Context, took time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, restFactor*took)
	defer cancel()
	for a.thin(clock.Now()) > 0 && wait.Sleep(ctx, thinningRound) {
		continue
	}
}
