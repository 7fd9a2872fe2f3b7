package agent

import (
	"net/netip"
	"testing"

	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

func TestAHostThatWentSilentIsLeftAloneOnceForbidden(t *testing.T) {
	w := newWorld(t, small(5))
	cfg := w.config(0)
	host := cfg.Targets[0].Addr
	cfg.Targets = []plan.Target{{Prefix: cfg.Targets[0].Prefix, Weight: 1}}
	a := w.add(NewCore(cfg, w.now))
	log := a.log()
	w.runUntil(30)
	w.tamper = func(clock.Time, []byte, emu.Deliver) {}
	w.runUntil(130)
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Forbidden: []netip.Prefix{netip.PrefixFrom(host, 32)}}})
	w.runUntil(160)
	to := func(p sentPacket) bool { return p.flow.Dst == host }
	if before, after := count(log, 120, 130, to), count(log, 130.01, 160, to); before == 0 || after > 0 {
		t.Errorf("%d packets before it was forbidden, and %d after", before, after)
	}
}

func TestAStartProbesNothingThatTheClusterForbids(t *testing.T) {
	for _, away := range []bool{false, true} {
		w := newWorld(t, small(5))
		cfg := w.config(0)
		list := []netip.Prefix{cfg.Targets[0].Prefix}
		if cfg.AwaitPlan = true; away {
			cfg.Recalled = list
		}
		a := w.add(NewCore(cfg, w.now))
		a.cutOff = away
		log := a.log()
		if w.runUntil(8); !away {
			a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Forbidden: list}})
		}
		w.runUntil(12)
		for i, t2 := range cfg.Targets[:2] {
			if sent := count(log, 0, 12, func(p sentPacket) bool { return p.flow.Dst == t2.Addr }); (sent > 0) != (i == 1) {
				t.Errorf("with the cluster away: %v; target %d got %d packets", away, i, sent)
			}
		}
	}
}
