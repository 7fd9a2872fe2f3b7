package tally

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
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
