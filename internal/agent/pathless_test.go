package agent

import "testing"

func TestAnAnswerOnAFlowWithNoPathEndsNoProbation(t *testing.T) {
	const near, far = 60, 55
	id := identity{vouched: near, probation: probation{before: far, limit: 1}}
	id.reviewProbation(&flow{usualReplyTTL: far}, near)
	if id.vouched != near {
		t.Errorf("it vouches for %d", id.vouched)
	}
}
