package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// askRouter has a trial of 3% loss ask the router b for 20 s. It returns the last pace, and the replies that count.
func askRouter(refused func(at time.Duration, sent float64) float64) (rate float64, replies count) {
	v, flows := viewOf(map[string]float64{"abc": 20})
	w, began := flows["abc"], clock.FromSeconds(1000)
	v.odds, v.p, v.Live, v.Opened, v.active = newOdds(0.001), 0.03, true, began, map[int64]bool{}
	v.gauges.Fleet = largeFleet
	v.byID = map[seam.FlowID]*witness{w.Flow.ID: w}
	v.Paces = []pace{{Router: hopAddr('b'), Rate: v.HopRate, Generous: true}}
	a := w.arm(2)
	for at := time.Duration(0); at < 20*time.Second; at += slotLength {
		v.now, w.hops = began.Add(at), nil
		v.sumHop(w, a)
		rate = v.adapt(hopAddr('b'), []armKey{{w.member, 2}})
		sent := rate * slotLength.Seconds()
		a.Slots = append(a.Slots, slot{At: slotOf(v.now), Both: count{sent, refused(at, sent)}})
		v.active[slotOf(v.now)] = true
	}
	return rate, w.hopAt(2)
}

func TestBurstsOfOthersTracesDoNotEndATrialsQuestions(t *testing.T) {
	rate, replies := askRouter(func(at time.Duration, sent float64) float64 {
		return 0.8 * sent * oneIf(at%(5*time.Second) < time.Second)
	})
	if rate < leastPace || replies.N < 300 || replies.K > 0 {
		t.Errorf("it asks %.0f a second, and counts %.0f lost of %.0f", rate, replies.K, replies.N)
	}
}

func TestATrialSlowsDownToWhatARouterGives(t *testing.T) {
	const limit = 10
	rate, _ := askRouter(func(_ time.Duration, sent float64) float64 { return max(0, sent-limit*slotLength.Seconds()) })
	if rate > 1.2*limit || rate < limit/2 {
		t.Errorf("it asks %.0f a second", rate)
	}
}
