package ledger_test

import "testing"

func TestASurvivorsDiskIsForcedAloneAtANewAddress(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[0].commit("a")
	// Like a release's directory, it now has no record of a start without the flag.
	nodes[0].stop()
	nodes[0].cfg.ForceAlone, nodes[0].cfg.Dir = true, t.TempDir()
	nodes[0].start()
	nodes[0].commit("b")
	for _, n := range nodes {
		n.stop()
	}
	moved := newNode(t)
	moved.cfg.Dir, moved.cfg.ForceAlone = nodes[0].cfg.Dir, true
	moved.start()
	moved.expect("a", "b")
}
