package tally

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/evidence"
)

// A flow keeps its counts by time for only two minutes, so older ones cannot be moved.
func TestKnownProbesLongBeforeTheirTraceStayOnTheOldPath(t *testing.T) {
	f := newFork()
	f.trace(10, 1)
	f.probe(20, 400)
	f.probe(310, 200)
	f.probe(590, 200)
	f.Cut(second(600))
	f.trace(300, 2)
	f.Cut(second(601))
	var wrong error
	if a, b := f.into(1), f.into(2); a != b {
		wrong = fmt.Errorf("two branches that carried as much show %v and %v", a, b)
	}
	knownbug.Shows(t, wrong)
}

// A flow's counts are kept by the second, so those of the trace's own second cannot be divided.
func TestKnownProbesInTheSecondOfALateTraceStayOnTheOldPath(t *testing.T) {
	f := newFork()
	f.trace(10, 1)
	f.probe(11, 100)
	f.Cut(second(12))
	f.AddProbes(f.m.Flows[f.flow].Agent, f.flow, &evidence.Probes{Sent: 100, RTTs: make([]time.Duration, 90)}, second(12).Add(700*time.Millisecond))
	f.Cut(second(13))
	f.trace(12, 2)
	f.Cut(second(14))
	var wrong error
	if a, b := f.into(1), f.into(2); a != b {
		wrong = fmt.Errorf("two branches that carried as much show %v and %v", a, b)
	}
	knownbug.Shows(t, wrong)
}
