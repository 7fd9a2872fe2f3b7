package agent

import (
	"testing"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestAnEgressTracesAPinPastThreeSilentRouters(t *testing.T) {
	sc := chain(1, 1, 1, 1, 1)
	for _, id := range []string{"b0.0", "j1", "b1.0"} {
		findRouter(sc, id).Silent = true
	}
	w := newWorld(t, sc)
	cfg := w.config(0)
	pin := evidence.Flow{Src: cfg.Addrs[0], Dst: cfg.Targets[0].First(), SrcPort: FirstPort, DstPort: 443, Proto: evidence.TCP}
	cfg.Name, cfg.Targets = evidence.Vantage(cfg.Name, "b"), nil
	a := w.add(NewCore(cfg, w.now))
	a.Apply(w.now, plan.Update{Focus: &plan.Focus{Version: 1, Pins: []plan.Pin{{Flow: pin, Listed: true}}}})
	w.timeUntil(func() bool { return len(a.orders.pinned[pin].path) > 0 })
	if !a.orders.pinned[pin].path.Reached() {
		t.Error("its first trace stops short")
	}
}
