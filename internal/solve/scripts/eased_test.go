//go:build long

package scripts

import (
	"testing"
	"time"

	"hopscope/internal/lab"
)

func TestADelayThatEasesFarKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	for name, ms := range map[string][2]float64{"400 to 35": {400, 35}, "150 to 8": {150, 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newLife(150, between(35, 75, delay("m1-n1", "m1", ms[0])), between(75, 120, delay("m1-n1", "m1", ms[1]))).run(t, func(t *testing.T, d diary) {
				lasts(60, 120)(t, d)
				if got := d.only(t, 115).AddedDelayMs; got < 0.8*ms[1] || got > 1.2*ms[1] {
					t.Errorf("it shows %v ms", got)
				}
			})
		})
	}
}

func oneClassAfterAnMTUHole() *life {
	l := newLife(235, between(35, 70, with(loss("m1-n1", "m1", 1), "min_bytes", 1400)), between(90, 170, with(loss("m1-n1", "m1", 0.3), "dscp", 18)))
	for _, site := range l.sites {
		site["also_probe"] = []string{"af21"}
	}
	return l
}

func TestLossOfOneClassAfterAnMTUHoleKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	oneClassAfterAnMTUHole().run(t, lasts(120, 170))
}

// The silent router keeps the claim wide, so it waits. With such cuts, that wait ends between two of its trial's looks.
func TestAVerdictReopensOnlyWithTheWitnessesOfItsNewHarm(t *testing.T) {
	t.Parallel()
	l := oneClassAfterAnMTUHole()
	l.upset = func(run *lab.Virtual) { run.Lag = 750 * time.Millisecond }
	l.events = append(l.events, between(85, 115, object{"kind": "icmp_limit", "router": "n1", "silent": true}))
	l.run(t, lasts(120, 170))
}
