package server

import (
	"net/http"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// postUnproven sends a first batch as an agent of c4e8eda does, with no Hopscope-Not-Before, and returns why reads are then stale.
func (c cluster) postUnproven() string {
	request := post(testBatch("ams", 1, 0))
	request.Header = func(h http.Header) { api.Sender{Clock: clock.Now(), Have: &plan.Versions{}}.SetHeaders(h) }
	c.do(request, nil)
	return c.settle().Stale
}

func TestAFirstBatchWithNoProofOfItsAgeOpensReads(t *testing.T) {
	eventually(t, "a try without a stall", func() bool {
		c := startCluster(t, 1, Config{})
		c.settle()
		began := clock.Now()
		held, stale := c[0].clocks.stalled(began), c.postUnproven()
		// Only a stall that can be shown excuses stale reads.
		if stale != "" && (held || clock.Now().Sub(began) > time.Second || c[0].clocks.woke.Load() > int64(began.Add(-drainTime))) {
			return false
		}
		if stale != "" {
			t.Error(stale)
		}
		return true
	})
}

func TestAFirstBatchWithNoProofOfItsAgeIsOldAtANodeThatHasJustWoken(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.settle()
	c[0].clocks.woke.Store(int64(clock.Now().Add(time.Hour)))
	if c.postUnproven() == "" {
		t.Error("reads are fresh")
	}
}
