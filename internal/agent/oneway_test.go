package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestJitterPutsNoLossInTheWrongDirection(t *testing.T) {
	t.Parallel()
	for _, jitter := range []time.Duration{8, 30, 60, 100} {
		for _, from := range []string{"j1", "b1.0"} {
			w, sender, _ := pair(t, scenario.Event{AtS: 30, Kind: scenario.LinkLoss, Link: "j1-b1.0", From: from, Loss: 0.3})
			rng, far := rand.New(rand.NewPCG(uint64(jitter), 1)), w.sc.Sites[1].Agents[0].As4()
			w.tamper = func(at clock.Time, b []byte, deliver emu.Deliver) {
				if [4]byte(b[16:]) == far {
					at = at.Add(time.Duration(rng.Int64N(int64(jitter * time.Millisecond))))
				}
				deliver(at, b)
			}
			w.runUntil(30)
			w.order(sender, plan.Order{Flow: 0, Rate: 50}, plan.Order{Flow: 1, Rate: 50})
			w.runUntil(90)
			var right, wrong int
			for _, p := range sender.records {
				if p.OneWay {
					right, wrong = right+int(p.Sent-p.Arrived), wrong+int(p.Arrived)-len(p.RTTs)
				}
			}
			if from != "j1" {
				right, wrong = wrong, right
			}
			if wrong > 0 || right < 200 {
				t.Errorf("with %d ms of jitter and loss from %s, %d losses have the right direction and %d the wrong one", jitter, from, right, wrong)
			}
		}
	}
}
