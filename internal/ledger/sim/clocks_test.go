package sim

import (
	"testing"
	"time"
)

func TestAPauseNeverPutsAVotersClockAhead(t *testing.T) {
	err := NewWorld(1, 3, 0, nil).Play(func(w *World) {
		w.run(3 * time.Second)
		for range 30 {
			paused := w.pick()
			paused.life.paused = true
			w.run(300 * time.Millisecond)
			paused.life.resume()
			w.run(w.between(10*time.Millisecond, 300*time.Millisecond))
			for _, n := range w.nodes {
				for _, m := range n.life.core.Status().Members {
					if wrong := m.ClockOffset - w.node(m.Addr).clockError; m.ClockKnown && (wrong > 0 || wrong < -5*time.Millisecond) {
						w.failf("%s has the clock of %s wrong by %v", n.addr, m.Addr, wrong)
					}
				}
			}
		}
	})
	if err != nil {
		t.Error(err)
	}
}
