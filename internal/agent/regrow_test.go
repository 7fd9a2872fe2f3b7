package agent

import (
	"testing"
	"time"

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
		if _, lost := a.tallyOf(0, 700, evidence.Large.Has); (lost > 0) != (saysUntil < 700) {
			t.Errorf("it says so until %v s: %d large probes were lost", saysUntil, lost)
		}
	}
}

func TestAHoleAfterATunnelGetsAVerdict(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		sc := fourBranches(4 + seed)
		dropLarge(sc, 30)
		w := newWorld(t, sc)
		cluster := w.reportToEngine(1, 100)
		a, far := w.agents[0], findLink(sc, "b0.2-j1").BAddr
		w.narrow(a, tunnel{far: far, from: 30, until: 50})
		w.narrow(a, tunnel{far: far, from: 740, until: 999})
		cluster.runUntil(740)
		if open := cluster.open(); len(open) != 1 || open[0].Only != evidence.Large || !suspects(&open[0], far) {
			t.Errorf("seed %d: the hole has the verdicts %+v", seed, open)
		}
		if cluster.runUntil(820); len(cluster.open()) > 0 {
			t.Errorf("seed %d: the router says it again, but %+v", seed, cluster.open())
		}
	}
}
