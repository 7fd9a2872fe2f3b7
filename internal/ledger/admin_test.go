package ledger_test

import (
	"strings"
	"testing"
)

func TestAVoterLeavesOnlyIfTheRestHaveAQuorumNow(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	ready := func() error { return nil }
	if err := nodes[0].Leave(t.Context(), func() error { nodes[1].stop(); return nil }); err == nil {
		t.Error("it left just after another had stopped")
	}
	nodes[1].start()
	nodes[1].expect()
	eventually(t, "leave to go", func() bool { return nodes[2].Leave(t.Context(), ready) == nil })
	if err := nodes[1].Leave(t.Context(), ready); err == nil || !strings.Contains(err.Error(), "only 1 of 3") {
		t.Errorf("a second voter's leaving gave %v", err)
	}
}

func TestAWorkerIsReplacedOnlyByARunningNodeWithoutAVote(t *testing.T) {
	t.Parallel()
	nodes, worker := startCluster(t, 3), newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
	worker.start()
	worker.expect()
	for _, replacement := range []*node{nodes[1], newNode(t)} {
		if nodes[0].Replace(briefly(t), "", worker.cfg.Listen, replacement.cfg.Listen) == nil {
			t.Errorf("%s took the worker's place", replacement.cfg.Listen)
		}
	}
}

func TestAnEmptyNodeJoinsALoneSurvivorThoughOldWorkersGreetIt(t *testing.T) {
	t.Parallel()
	nodes, worker := startCluster(t, 3), newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
	worker.start()
	worker.commit("a")
	survivor, empty := nodes[0], nodes[1]
	survivor.expect("a")
	for _, n := range nodes {
		n.stop()
	}
	empty.wipe()
	empty.start()
	eventually(t, "the worker's greeting", func() bool { return empty.Status().Cluster == worker.Status().Cluster })
	survivor.cfg.ForceAlone = true
	survivor.start()
	survivor.expect("a")
	eventually(t, "the survivor's word", func() bool { return empty.Status().Cluster == survivor.Status().Cluster })
	check(t, survivor.AddVoter(t.Context(), "", empty.cfg.Listen))
	empty.expect("a")

	// The flag was for one outage.
	survivor.stop()
	survivor.expectRefusal("also given at the last start")
}

func TestAClusterOfOneGrowsOnlyOnceItsCommandNamesTheOthers(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 2)
	founder, second := nodes[0], nodes[1]
	founder.cfg.Peers = nil
	founder.start()
	founder.commit("a")
	if err := founder.AddVoter(briefly(t), "", second.cfg.Listen); err == nil || !strings.Contains(err.Error(), "--peers") {
		t.Fatalf("growing gave %v", err)
	}
	founder.cfg.Peers = second.cfg.Peers
	for range 2 { // A disk from any time before the growth may come back after it.
		founder.stop()
		founder.start()
		founder.expectNoQuorum("waiting for " + second.cfg.Listen)
	}
	second.start()
	founder.expect("a")
	check(t, founder.AddVoter(t.Context(), "", second.cfg.Listen))
	second.expect("a")
}
