package agent

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/emu"
)

// One link has the same cost as a way of six. It is there from the start, or comes up later.
func TestKnownWaysOfVeryDifferentLengthsMakeLoss(t *testing.T) {
	t.Parallel()
	for _, from := range []float64{0, 30} {
		knownbug.Shows(t, `\d+ of \d+ probes are lost`, firstWrong(0, 5, func(seed uint64) error {
			w, a := watch(t, targetsAt(seed, "j3", 0), from)
			sc := targetsAt(seed, "j3", 0)
			connect(sc, "j0", "j3")
			short := findLink(sc, "j0-j3")
			short.CostAB, short.CostBA = 6*short.CostAB, 6*short.CostBA
			w.net = emu.New(sc, epoch)
			w.walker = w.net.Walker()
			w.runUntil(90)
			if sent, lost := a.tally(30, 90); lost > 0 {
				return fmt.Errorf("%d of %d probes are lost", lost, sent)
			}
			return nil
		}))
	}
}

func TestKnownALoopBesideTargetsThatAnswerHasNoSteadyVerdict(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, `a verdict was open for only`, firstWrong(4, 80, func(seed uint64) error {
		w := newWorld(t, threeSites(seed))
		cluster, link := w.reportToEngine(3, 200), findLink(w.sc, "b0.0-j1")
		cluster.runUntil(45)
		for _, a := range w.agents {
			toHost := a.flows.list[slices.IndexFunc(a.flows.list, func(f *flow) bool { return w.byAddr[f.key.Dst] == nil })]
			w.turnBack(a, slices.Index(w.truePath(toHost.key, w.now), link.BAddr)+1, link.AAddr, func(path []netip.Addr) bool {
				host := path[len(path)-1]
				return w.byAddr[host] == nil && host.As4()[2]%2 == 0
			})
		}
		cluster.runUntil(90)
		before := cluster.alarmed
		if cluster.runUntil(180); cluster.alarmed-before < 90*time.Second {
			return fmt.Errorf("a verdict was open for only %v of the last 90 s", cluster.alarmed-before)
		}
		return nil
	}))
}
