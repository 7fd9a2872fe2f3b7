package planner

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/evidence"
)

func TestKnownTwoAgentsUnderOneNameTakeTurnsAtBeingPlanned(t *testing.T) {
	w := newWorld(1, 1, 8)
	w.run(2*time.Second, nil)
	m, turns := w.agents[0], 0
	p := w.plannerOf(m.name)
	for i := range 10 {
		before := p.Incarnation(m.name)
		p.Observe(&evidence.Batch{
			ID:     evidence.BatchID{Agent: m.name, Incarnation: m.incarnation + uint64(i%2)},
			Probes: []evidence.Probes{{Time: w.now.Add(time.Duration(i+1) * time.Millisecond), Sent: 1}},
		}, 0)
		if p.Incarnation(m.name) != before {
			turns++
		}
	}
	var wrong error
	if turns > 2 {
		wrong = fmt.Errorf("the plan changed hands %d times", turns)
	}
	knownbug.Shows(t, `the plan changed hands`, wrong)
}
