package agent

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/evidence"
)

// startAgain replaces the world's only agent with one that has its flows.
func (w *world) startAgain(cfg Config) *testAgent {
	saved := w.agents[0].Save()
	w.agents = nil
	a := w.add(NewCore(cfg, w.now))
	a.Restore(saved)
	return a
}

func TestARaisedFullShareIsObeyedByKeptFlows(t *testing.T) {
	t.Parallel()
	for _, before := range []float64{NoPadding, 0.01} {
		w := newWorld(t, chain(3, 16, 8))
		cfg := w.config(0)
		cfg.Kinds.FullShare = before
		w.add(NewCore(cfg, w.now))
		w.runUntil(30)
		a := w.startAgain(w.config(0))
		w.runUntil(70)
		requireClean(t, w, a)
		for _, l := range w.sc.Links {
			if sent, _ := a.tallyOf(60, 70, func(f *evidence.Flow) bool { return f.Size != 0 && w.crosses(*f, l.ID) }); sent == 0 {
				t.Errorf("after a share of %v, no large probe crosses %s", before, l.ID)
			}
		}
		all, _ := a.tally(60, 70)
		if large, _ := a.tallyOf(60, 70, evidence.Large.Has); large < all/10 || large > all*2/5 {
			t.Errorf("after a share of %v, %d of %d probes are large", before, large, all)
		}
	}
}

func TestARouteThatWasLostBeforeARestartIsMissed(t *testing.T) {
	t.Parallel()
	sc := fourBranches(1)
	p := &sc.Prefixes[0]
	p.Prefix, p.Target = netip.PrefixFrom(twin(p.Target), 120).Masked(), twin(p.Target)
	w := newWorld(t, sc)
	cfg := w.config(0)
	sources := [2]netip.Addr(cfg.Addrs)
	cfg.Source = func(dst netip.Addr) netip.Addr { return sources[version(dst)] }
	a := w.add(NewCore(cfg, w.now))
	w.runUntil(20)
	sources[0] = netip.Addr{}
	for _, until := range []float64{40, 60} {
		a = w.startAgain(cfg)
		if w.runUntil(until); a.Impaired() != evidence.NoIPv4Route {
			t.Errorf("at %v s it says %q", until, a.Impaired())
		}
	}
	sources[0] = cfg.Addrs[0]
	if w.runUntil(120); a.Impaired() != 0 {
		t.Errorf("with its route back, it says %q", a.Impaired())
	}
}
