package server

import (
	"time"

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

// thinning finds the share of their steady probes that one shard's agents must leave unsent, so that their batches are not refused.
// A refused batch is late with its trials' results too, and fetches no orders.
//
// One part follows the pressure, and is whole before a fresh batch is refused. The other makes room for what was refused all the same.
type thinning struct {
	room  float64
	began clock.Time
	// refused holds each agent that has offered a batch in this round.
	refused    map[string]bool
	calmRounds int
	// last is the share that was last given out, at lastAt.
	last   float64
	lastAt clock.Time
}

// note counts an agent that offers a batch.
func (t *thinning) note(agent string, now clock.Time) {
	t.advance(now)
	if t.refused == nil {
		t.refused = map[string]bool{}
	}
	if !t.refused[agent] {
		t.refused[agent] = false
	}
}

// refuse notes that its batch found no room. A backlog needs room too: until it is in, its agent's
// results name nothing, and shards keep a journal for each of its flows.
func (t *thinning) refuse(agent string) { t.refused[agent] = true }

// share is what to tell an agent.
func (t *thinning) share(pressure float64, now clock.Time) float64 {
	t.advance(now)
	pressed := api.MaxThin * max(0, pressure-backlogPressure) / (sharePressure - backlogPressure)
	t.last = min(api.MaxThin, pressed+t.room*max(0, 1-pressed))
	t.lastAt = now
	return t.last
}

// told is 0 once the shard's agents have left this node.
func (t *thinning) told(now clock.Time) float64 {
	if now.Sub(t.lastAt) > 2*maxRetry {
		t.advance(now)
		return t.room
	}
	return t.last
}

// advance ends the rounds that are over.
func (t *thinning) advance(now clock.Time) {
	for ; now.Sub(t.began) >= thinningRound; t.began = t.began.Add(thinningRound) {
		var refused float64
		for _, was := range t.refused {
			refused += oneIf(was)
		}
		agents := float64(len(t.refused))
		clear(t.refused)
		// One agent's long backlog must cost the rest nothing.
		if refused < agents {
			refused--
		}
		if refused > 0 {
			t.room = min(api.MaxThin, t.room+(1-t.room)*thinningCut*refused/agents)
			t.calmRounds = 0
			continue
		}
		t.calmRounds++
		t.room = max(0, t.room-thinningEase*float64(t.calmRounds))
		if t.room == 0 {
			t.began = now
			return
		}
	}
}
