package ledger_test

import (
	"sync/atomic"
	"testing"
	"time"
)

// A node judges outputs under a lock that its shards and readers share, so that may wait for a while.
func TestALeaderThatIsSlowToJudgeAProposalKeepsTheLead(t *testing.T) {
	nodes := newCluster(t, 3)
	var judged atomic.Bool
	for _, n := range nodes {
		n.cfg.Admit = func(_ uint64, entry []byte) bool {
			if string(entry) == "slow" && !judged.Swap(true) {
				time.Sleep(2 * time.Second)
			}
			return true
		}
		n.start()
	}
	for _, n := range nodes {
		n.expect()
	}
	leaderFirst(t, nodes)
	nodes[0].commit("quick")
	term := nodes[0].Status().Term
	nodes[0].commit("slow")
	for _, n := range nodes {
		if now := n.Status().Term; now != term {
			t.Errorf("the term went from %d to %d", term, now)
		}
	}
}
