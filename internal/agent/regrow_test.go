package agent

import (
	"errors"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/evidence"
)

func TestOnlyANewTooBigShrinksAFlowAgain(t *testing.T) {
	t.Parallel()
	for _, saysUntil := range []float64{50, 999} {
		sc := fourBranches(4)
		dropLarge(sc, 30)
		w := newWorld(t, sc)
		cfg := w.config(0)
		cfg.Rate = 100
		a := w.add(NewCore(cfg, w.now))
		w.narrow(a, tunnel{far: findLink(sc, "b0.2-j1").BAddr, from: 30, until: saysUntil, ration: 2 * time.Second})
		w.runUntil(700)
		if _, lost := a.tallyOf(0, 700, fullSized); (lost > 0) != (saysUntil < 700) {
			t.Errorf("it says so until %v s: %d large probes were lost", saysUntil, lost)
		}
	}
}

// The cluster takes no evidence from a flow that was never answered, and one that has grown again is a new flow.
func TestKnownAHoleAfterATunnelHurtsOnlyFlowsWithNoPast(t *testing.T) {
	t.Parallel()
	sc := fourBranches(4)
	dropLarge(sc, 30)
	w, a := watch(t, sc, 30)
	w.narrow(a, tunnel{far: findLink(sc, "b0.2-j1").BAddr, from: 30, until: 50})
	w.runUntil(700)
	if _, lost := a.tallyOf(600, 700, fullSized); lost == 0 {
		t.Fatal("the hole shows no loss")
	}
	worked, wrong := map[evidence.Ref]bool{}, errors.New("no flow that loses was ever answered")
	for _, p := range a.records {
		if p.TTL == 0 && len(p.RTTs) > 0 {
			worked[p.Flow] = true
		} else if p.TTL == 0 && p.Time > second(600) && worked[p.Flow] {
			wrong = nil
		}
	}
	knownbug.Shows(t, `no flow that loses was ever answered`, wrong)
}
