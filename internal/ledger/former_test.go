package ledger_test

import "testing"

func restartTogether(nodes ...*node) {
	for _, n := range nodes {
		n.stop()
	}
	for _, n := range nodes {
		n.start()
	}
}

// Every node's --peers goes on listing all four.
func TestARestartWaitsForNoRemovedVoter(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		listedFirst, voted bool
		removed            int
	}{
		"an old voter": {true, true, 2}, "the new voter": {true, true, 3}, "one that never got its vote": {true, false, 3},
		"one that came and went since the last start": {false, true, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newCluster(t, 4)
			all := nodes[3].cfg.Peers
			for _, n := range nodes[:3] {
				n.cfg.Peers = []string{nodes[0].cfg.Listen, nodes[1].cfg.Listen, nodes[2].cfg.Listen}
				n.start()
			}
			nodes[0].commit("kept")
			for _, n := range nodes[:3] {
				n.expect("kept")
				if n.cfg.Peers = all; c.listedFirst {
					restartTogether(n)
					n.expect("kept")
				}
			}
			nodes[3].start()
			add := nodes[0].AddWorker
			if c.voted {
				add = nodes[0].AddVoter
			}
			check(t, add(t.Context(), "", nodes[3].cfg.Listen))
			nodes[3].expect("kept")
			check(t, nodes[0].Remove(t.Context(), "", nodes[c.removed].cfg.Listen))
			nodes[c.removed].stop()
			for range 2 {
				restartTogether(nodes[0], nodes[1], nodes[5-c.removed])
				nodes[0].expect("kept")
			}
		})
	}
}
