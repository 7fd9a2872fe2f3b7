//go:build long

package scripts

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

func TestARepairedOutageKeepsItsLoss(t *testing.T) {
	t.Parallel()
	newLife(90, between(35, 60.3, loss("m1-n1", "m1", 1))).run(t, func(t *testing.T, d diary) {
		if v := d.only(t, 90); v.State != verdict.Cleared || v.Loss < 0.999 {
			t.Errorf("it is %s, with a loss of %v", v.State, v.Loss)
		}
	})
}

func TestBurstsShowTheirMeanLoss(t *testing.T) {
	t.Parallel()
	const mean = 0.1
	newLife(150, with(between(35, forGood, loss("m1-n1", "m1", mean)), "burst_ms", 500)).run(t, func(t *testing.T, d diary) {
		var shown []float64
		for _, verdicts := range d[90:] {
			if len(verdicts) > 0 && verdicts[0].Open() {
				shown = append(shown, verdicts[0].Loss)
			}
		}
		if shown == nil {
			t.Fatal("there is no verdict")
		}
		// A minute holds about a dozen bursts, so its true mean varies by half.
		if t.Logf("from %v to %v", slices.Min(shown), slices.Max(shown)); slices.Min(shown) < mean/4 || slices.Max(shown) > 3*mean {
			t.Fail()
		}
	})
}

// stoppedBehindAWayIn stops the agents of a site at 70 s, while the link into it loses 5%.
func stoppedBehindAWayIn() *life {
	l := newLife(130, between(35, forGood, loss("s0-a", "a", 0.05)))
	l.upset = func(run *lab.Virtual) { run.Stopped = func(s float64, agent int) bool { return s >= 70 && agent < 2 } }
	return l
}

func TestAWayInKeepsItsSizeOnceItsSiteIsSilent(t *testing.T) {
	t.Parallel()
	stoppedBehindAWayIn().run(t, func(t *testing.T, d diary) {
		if v := d[130][0]; v.Loss > 0.15 || v.Impact.TrafficShare < 0.08 {
			t.Errorf("it is %s, with a loss of %v for %v of traffic", v.ReasonCode, v.Loss, v.Impact.TrafficShare)
		}
	})
}

func TestAWayInDoesNotReadDeadJustAfterItsSitesAgentsStop(t *testing.T) {
	t.Parallel()
	stoppedBehindAWayIn().run(t, func(t *testing.T, d diary) {
		for s := 70; s < len(d); s++ {
			if v := d[s][0]; v.Loss > 0.5 || v.ReasonCode == verdict.Refuted {
				t.Fatalf("at %d s it is %s, with a loss of %v", s, v.ReasonCode, v.Loss)
			}
		}
	})
}

func TestKnownBurstsCanBeShownWithTheLossOfOne(t *testing.T) {
	t.Parallel()
	l := newLife(110, with(between(35, forGood, loss("m1-n1", "m1", 0.1)), "burst_ms", 500))
	l.upset = func(run *lab.Virtual) { run.Scenario.Seed = 8 }
	l.run(t, func(t *testing.T, d diary) { knownbug.MayShow(t, heavyLoss, d.firstHeavyLoss()) })
}

const heavyLoss = `at \d+ s it shows a loss of \S+`

func (d diary) firstHeavyLoss() error {
	if s := slices.IndexFunc(d, func(all []verdict.Verdict) bool { return len(all) > 0 && all[0].Loss > 0.5 }); s >= 0 {
		return fmt.Errorf("at %d s it shows a loss of %v", s, d[s][0].Loss)
	}
	return nil
}
