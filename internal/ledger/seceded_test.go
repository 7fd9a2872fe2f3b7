package ledger_test

import (
	"strings"
	"testing"
)

func TestRecoverRevivesNoClusterBesideItsForcedSurvivor(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	forced := nodes[0]
	forced.commit("a")
	for _, n := range nodes {
		n.expect("a")
	}
	for _, n := range nodes {
		n.stop()
	}
	forced.cfg.ForceAlone = true
	forced.start()
	forced.expect("a")
	nodes[1].start()
	nodes[2].start()
	if err := nodes[1].ForceRecover(t.Context(), ""); err == nil || !strings.Contains(err.Error(), forced.cfg.Listen) {
		t.Fatalf("an order to recover beside the new cluster gave %v", err)
	}
	for _, n := range nodes[1:] {
		if leader := n.Status().Leader; leader != "" {
			t.Fatalf("%s leads a second cluster", leader)
		}
	}
	forced.stop()
	eventually(t, "a recovery once the new cluster is stopped", func() bool { return nodes[1].ForceRecover(t.Context(), "") == nil })
	nodes[2].expect("a")
}
