package steer

import (
	"fmt"
	"testing"
)

// Each event lasts long enough to be answered, and the faults are large enough for a second's probes to show.
func TestNoPrefixIsLongWorseOffOnRandomDays(t *testing.T) {
	const events = 40
	for seed := range 3 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			config := toEach()
			config.MaxPrefixes, config.MaxShare = 10+int(seed%3)*10, []float64{0.5, 1}[seed%2]
			w := newWorld(t, seed, config, 12)
			nest(w)
			w.lose("a", 0.3)
			w.until(20, "a move", func() bool { return len(w.routes) > 0 })
			worseFor := map[*truth]int{}
			for range events {
				event := w.disturb()
				for range 15 + w.dice.IntN(60) {
					w.step()
					w.checkPromises(event, worseFor)
				}
			}
		})
	}
}

func (w *world) checkPromises(event string, worseFor map[*truth]int) {
	const promised = 10
	for _, p := range w.prefixes {
		worseFor[p]++
		if w.trafficLoss(p, p.row.InUse) <= w.trafficLoss(p, w.ownChoice) {
			worseFor[p] = 0
		}
		if worseFor[p] > promised {
			w.t.Fatalf("at second %d, after %s, %v takes %s, with losses %v and %v", w.second, event, p.row.Prefix, p.row.InUse, p.loss, w.dropsTraffic)
		}
	}
	if caps := w.controller.config; len(w.routes) > caps.MaxPrefixes || w.movedShare() > caps.MaxShare+1e-6 {
		w.t.Fatalf("at second %d, %d routes move a share of %v", w.second, len(w.routes), w.movedShare())
	}
}

// disturb changes one thing, and says what.
func (w *world) disturb() string {
	egress, spare := egresses[w.dice.IntN(3)], egresses[1+w.dice.IntN(2)]
	loss, one := []float64{0, 0, 0.3, 1}[w.dice.IntN(4)], w.prefixes[w.dice.IntN(all)]
	w.refused = false
	switch w.dice.IntN(8) {
	case 0:
		w.refused = true
		return "an outage of the cluster"
	case 1:
		w.lose(spare, 1, one)
		return fmt.Sprint(spare, " lost its route to ", one.row.Prefix)
	case 2:
		w.dropsTraffic[spare] = float64(w.dice.IntN(2))
		return "a change to the filters of " + spare
	case 3:
		w.weigh(one)
		return "new weights"
	}
	w.lose(egress, loss)
	return fmt.Sprint("a loss of ", loss, " on ", egress)
}
