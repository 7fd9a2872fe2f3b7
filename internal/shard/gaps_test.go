package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// An agent's first batch only asks for a plan. A tidying that follows it must not make it a missing one.
func TestAnAgentThatStartsAtATidyingKeepsNoJournals(t *testing.T) {
	a := &absence{T: t, Shard: New(Config{}, new(Lists)), first: wayBack(), now: boundsEpoch}
	a.send(1, evidence.Batch{Hello: a.first.Hello})
	a.Cut(a.now)
	a.send(2, evidence.Batch{Flows: a.first.Flows, Traces: []evidence.Trace{{Time: a.now}}})
	seq := uint64(2)
	a.wait(10*time.Second, time.Second, func() {
		seq++
		a.send(seq, evidence.Batch{Probes: []evidence.Probes{{Time: a.now, Sent: 1}}})
	})
	if run := a.Shelf.Starts[start{"a", 1}]; run.lacks() || a.tally.Journaled > 0 {
		t.Errorf("with no batch missing, %d flows keep journals: %+v", a.tally.Journaled, run)
	}
}
