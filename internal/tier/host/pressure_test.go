package host

import (
	"testing"
	"time"

	"hopscope/internal/tier"
)

func TestOnlyASolverThatIsFarBehindHoldsAgentsBack(t *testing.T) {
	for behind, want := range map[time.Duration]float64{10 * time.Second: 0, 30 * time.Second: 0.5, time.Minute: 1} {
		h := &Host{book: new(tier.Book)}
		h.backlog.cuts = []mark{{seen: time.Now().Add(-behind)}}
		for _, id := range tier.Askable() {
			h.backlog.next[id] = 1
		}
		if h.weigh(); h.Pressure() < want || h.Pressure() > want+lightPressure {
			t.Errorf("%v behind, the pressure is %.2f", behind, h.Pressure())
		}
	}
}

func TestANodesOwnPauseIsNoOverload(t *testing.T) {
	for waited, want := range map[time.Duration]float64{0: 0, loadingWait: 1} {
		h, paused := &Host{book: new(tier.Book)}, time.Now().Add(-time.Minute)
		h.backlog.cuts, h.backlog.weighed = []mark{{seen: paused.Add(-waited)}}, paused
		if h.weigh(); h.Pressure() < want || h.Pressure() > want+0.5 {
			t.Errorf("the pressure is %.2f, and was %.0f before the pause", h.Pressure(), want)
		}
	}
}
