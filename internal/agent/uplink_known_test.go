package agent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// The flows between agents cross the uplink unharmed, and so clear it.
func TestKnownAnUplinkThatDropsOnlyPacketsToTargetsHasNoName(t *testing.T) {
	t.Parallel()
	var wrong error
	for seed := uint64(0); seed < 20 && wrong == nil; seed++ {
		sc := fourBranches(seed)
		sc.Sites = nil
		for _, gateway := range []string{"s0", "s1", "s2"} {
			sc.Routers = append(sc.Routers, scenario.NewRouter(gateway))
			connect(sc, gateway, "j0")
			addSite(sc, gateway, 1)
		}
		w, rng := newWorld(t, sc), rand.New(rand.NewPCG(seed, 1))
		cluster := w.reportToEngine(3, 400)
		send := w.agents[0].send
		w.agents[0].send = func(at clock.Time, b []byte) bool {
			var p packet.Packet
			toTarget := p.Parse(b) == nil && p.TTL > 1 && w.byAddr[p.Flow.Dst] == nil
			return at > second(40) && toTarget && rng.IntN(10) == 0 || send(at, b)
		}
		cluster.runUntil(90)
		open := cluster.open()
		named := slices.IndexFunc(open, func(v verdict.Verdict) bool { return v.State == verdict.Named })
		switch {
		case len(open) == 0, named >= 0 && !suspects(&open[named], findLink(sc, "s0-j0").BAddr):
			t.Fatalf("seed %d: %+v", seed, open)
		case named < 0:
			wrong = fmt.Errorf("on seed %d the verdict is undetermined after 50 s", seed)
		}
	}
	knownbug.Shows(t, `on seed \d+ the verdict is undetermined`, wrong)
}
