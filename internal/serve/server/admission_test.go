package server

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/tier/host"
)

type offered struct {
	agent   string
	backlog bool
	// every is the number of milliseconds between batches.
	every int
}

// overload offers batches for a minute to a node that solves capacity of them a
// second. It returns the share of each offer taken in the second half, and the peak pressure.
func overload(offers []offered, capacity float64) (taken []float64, peak float64) {
	var a admission
	var queued float64
	taken = make([]float64, len(offers))
	const end = 60_000
	for ms := range end {
		queued = max(0, queued-capacity/1000)
		for i, o := range offers {
			pressure := queued / capacity / host.FullWait.Seconds()
			peak = max(peak, pressure)
			now := clock.Time(time.Hour).Add(time.Duration(ms) * time.Millisecond)
			if (ms+i*7)%o.every != 0 || a.admit(offer{agent: o.agent, size: 2000, backlog: o.backlog, pressure: pressure}, now) != nil {
				continue
			}
			a.leave(o.agent, o.backlog)
			if queued++; ms >= end/2 {
				taken[i] += float64(o.every) / (end / 2)
			}
		}
	}
	return taken, peak
}

func fleet(agents, every int) (offers []offered) {
	for i := range agents {
		offers = append(offers, offered{agent: fmt.Sprint(i), every: every})
	}
	return offers
}

func TestNoisyAgentAndBacklogCannotStarveTheRest(t *testing.T) {
	for _, heavy := range []offered{{"noisy", false, 1}, {"0", true, 1}} {
		taken, _ := overload(append(fleet(20, 250), heavy), 200)
		for i, share := range taken[:20] {
			if share < 0.99 {
				t.Errorf("beside %+v, agent %d got %.2f of its batches in", heavy, i, share)
			}
		}
		if got := 1000 * taken[20]; got < 110 {
			t.Errorf("%+v got %.0f batches a second of the 120 to spare", heavy, got)
		}
	}
}

func TestFiveTimesTheCapacityIsSharedEvenly(t *testing.T) {
	taken, peak := overload(fleet(50, 50), 200)
	for i, share := range taken {
		if share < 0.17 || share > 0.23 {
			t.Errorf("agent %d got %.2f of its batches in", i, share)
		}
	}
	if peak > fullPressure {
		t.Errorf("the pressure reached %.2f", peak)
	}
}

func TestABacklogCostsNoFreshBatchItsShare(t *testing.T) {
	var a admission
	send := func(agent string, backlog bool, pressure float64) error {
		err := a.admit(offer{agent: agent, size: 2000, backlog: backlog, pressure: pressure}, clock.Time(time.Hour))
		if err == nil {
			a.leave(agent, backlog)
		}
		return err
	}
	for _, o := range fleet(20, 0) {
		must(0, send(o.agent, false, 0))
	}
	for range 100 {
		must(0, send("0", true, 0))
	}
	if err := send("0", false, 0.5); err != nil {
		t.Error(err)
	}
	if err := send("1", true, 0.5); err == nil {
		t.Error("a busy node took a backlog")
	}
}
