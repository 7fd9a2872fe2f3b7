package server

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// If every voter's machine has restarted and their clocks tie, no voter knows how long it was down. The agents do:
// each request says what time its sender takes it to be. They only choose between the two clocks, so liars cannot set the time.
const (
	// witnessPatience is as long as an agent waits between tries, and leaves a follower time to settle the tie for the leader.
	witnessPatience = 1500 * time.Millisecond
	maxWitnesses    = 1024
)

// witness notes a sender's idea of the time, until the node has its own.
func (c *clocks) witness(r *http.Request, from api.Sender) {
	if c.first.Load() != 0 || from.Clock == 0 {
		return
	}
	said := from.Clock
	if from.NotBefore != 0 && from.NotBefore != api.NotYetHeard {
		said = from.NotBefore
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.witnesses == nil {
		c.witnesses = map[string]time.Duration{}
	}
	if len(c.witnesses) < maxWitnesses {
		c.witnesses[hostOf(r.RemoteAddr)] = said.Sub(c.steady(clock.Now()))
	}
}

// askWitnesses needs mu.
func (c *clocks) askWitnesses(at clock.Time) {
	if said := slices.Sorted(maps.Values(c.witnesses)); len(said) > 0 {
		c.keeper.Recall(c.steady(at).Add(said[len(said)/2]), c.steady(at))
	}
}
