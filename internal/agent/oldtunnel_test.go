package agent

import (
	"testing"

	"hopscope/internal/model/evidence"
)

func TestAnOldTunnelExcusesNoHoleOnItsRoutersOtherLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		sc := fourBranches(seed)
		dropLarge(sc, 75)
		sc.Events[0].Link = "j0-b0.2"
		w, a := watch(t, sc, 30)
		w.pin(a, func(f *evidence.Flow) bool { return w.crosses(*f, "j0-b0.1") })
		w.narrow(a, tunnel{far: findLink(sc, "j0-b0.1").BAddr, from: 30, until: 999})
		w.runUntil(110)
		if _, lost := a.tallyOf(95, 110, fullSized); lost == 0 {
			t.Errorf("seed %d: the hole shows no loss", seed)
		}
	}
}
