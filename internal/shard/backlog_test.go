package shard

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/evidence"
)

// backlogAfter keeps an agent away for 20 minutes, with a cut every so often, and reports what of its backlog the link lacks.
func backlogAfter(every time.Duration) error {
	const results = 2 * maxOrphans
	s, first, now := New(Config{}, new(Lists)), wayBack(), boundsEpoch
	first.Flows[0].Flow.SrcPort = 61000
	first.Traces = []evidence.Trace{{Time: now, Reached: true}}
	for i, addr := range []string{"100.64.0.1", "100.64.1.1", "198.18.1.1"} {
		first.Traces[0].Hops = append(first.Traces[0].Hops, evidence.Hop{TTL: uint8(i + 1), Addr: netip.MustParseAddr(addr), RTT: time.Millisecond})
	}
	s.Add(first, 0, 1)
	for s.Cut(now); now < boundsEpoch.Add(20*time.Minute); s.Cut(now) {
		now = now.Add(every)
	}
	probes := evidence.Probes{Time: now.Add(-time.Minute), Sent: 1, RTTs: []time.Duration{time.Millisecond}}
	s.Add(&evidence.Batch{ID: first.ID, Probes: slices.Repeat([]evidence.Probes{probes}, results)}, 0, 1)
	s.Cut(now.Add(time.Second))
	// The agent restates its flow.
	first.Traces[0].Time = now
	s.Add(first, 0, 1)
	s.Cut(now.Add(5 * time.Second))
	if counts := s.tally.CountLinks(); counts[len(counts)-1].Sent != results {
		return fmt.Errorf("the link counts %d of %d probes", counts[len(counts)-1].Sent, results)
	}
	return nil
}

func TestABacklogCountsAfterALongOutageOfTheCluster(t *testing.T) {
	if err := backlogAfter(20 * time.Minute); err != nil {
		t.Error(err)
	}
}

func TestABacklogCountsAfterItsAgentWasLongCutOff(t *testing.T) {
	knownbug.Shows(t, backlogAfter(10*time.Second))
}
